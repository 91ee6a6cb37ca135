package tidewell.sunspec;

import java.io.IOException;

/** A device's holding registers, each from 0 to 65,535. No call is tried twice, and each ends within a timeout. */
interface Bus {
    /** The device answered with a Modbus exception, so it is there, and has not acted. */
    final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        Refusal(String message) {
            super(message);
        }
    }

    /** Any failure but a {@link Refusal} ends the connection, so that no late answer is taken for the next. */
    boolean connected();

    void connect() throws IOException;

    int[] read(int address, int count) throws IOException;

    void write(int address, int... values) throws IOException;
}
