package tidewell.sunspec;

import java.io.IOException;

/** A device's holding registers, each from 0 to 65,535. No call is tried twice, and each ends within a timeout. */
interface Bus {
    /** The device answered with a Modbus exception, so it is there, and has not acted. */
    final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        private static final int ILLEGAL_ADDRESS = 2;
        private static final int ILLEGAL_VALUE = 3;

        private final int code;

        Refusal(String message, int code) {
            super(message);
            this.code = code;
        }

        /** Any other exception, such as "busy", says nothing of what registers it has. */
        boolean isNoSuchRegister() {
            return code == ILLEGAL_ADDRESS || code == ILLEGAL_VALUE;
        }
    }

    /** Any failure but a {@link Refusal} ends the connection, so that no late answer is taken for the next. */
    boolean connected();

    void connect() throws IOException;

    int[] read(int address, int count) throws IOException;

    void write(int address, int... values) throws IOException;
}
