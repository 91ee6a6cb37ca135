package tidewell.modbus.driver;

import java.io.IOException;

/** A device's registers, each from 0 to 65,535. No call is tried twice, and each ends within a timeout. */
public interface Bus {
    /** The device answered with a Modbus exception, so it is there, and has not acted. */
    final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        private static final int ILLEGAL_FUNCTION = 1;
        private static final int ILLEGAL_ADDRESS = 2;
        private static final int ILLEGAL_VALUE = 3;

        private final int code;

        public Refusal(String message, int code) {
            super(message);
            this.code = code;
        }

        /** Any other exception, such as "busy", says nothing of what registers it has. */
        public boolean isNoSuchRegister() {
            return code == ILLEGAL_ADDRESS || code == ILLEGAL_VALUE;
        }
    }

    /** Any failure but a {@link Refusal} ends the connection, so that no late answer is taken for the next. */
    boolean connected();

    void connect() throws IOException;

    /** Holding registers. */
    int[] read(int address, int count) throws IOException;

    default int[] readInputs(int address, int count) throws IOException {
        throw new Refusal("it has no input registers", Refusal.ILLEGAL_FUNCTION);
    }

    /** With function 6, where {@link #write} uses 16. */
    default void writeOne(int address, int value) throws IOException {
        write(address, value);
    }

    void write(int address, int... values) throws IOException;
}
