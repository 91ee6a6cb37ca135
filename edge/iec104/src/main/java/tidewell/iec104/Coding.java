package tidewell.iec104;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** How a value travels. Each way has one type identification without a time tag, and one with. */
enum Coding {
    NORMALISED_SETPOINT(Use.COMMAND, 48, 61),
    SCALED_SETPOINT(Use.COMMAND, 49, 62),
    FLOAT_SETPOINT(Use.COMMAND, Asdu.SETPOINT, Asdu.TIMED_SETPOINT),
    // Status comes before measurements, since it is the more urgent.
    SINGLE_POINT(Use.STATUS, Asdu.SINGLE_POINT, Asdu.TIMED_SINGLE_POINT),
    DOUBLE_POINT(Use.STATUS, 3, 31),
    NORMALISED(Use.MEASUREMENT, 9, 34),
    SCALED(Use.MEASUREMENT, 11, 35),
    FLOAT(Use.MEASUREMENT, Asdu.MEASUREMENT, Asdu.TIMED_MEASUREMENT);

    enum Use {
        COMMAND,
        STATUS,
        MEASUREMENT
    }

    /** A normalised value is a fraction of this. */
    private static final double ONE = 1 << 15;

    private static final int OVERFLOW = 0x01;

    final Use use;
    final int type;
    final int timedType;

    Coding(Use use, int type, int timedType) {
        this.use = use;
        this.type = type;
        this.timedType = timedType;
    }

    static Optional<Coding> of(int type) {
        return Arrays.stream(values())
                .filter(coding -> coding.type == type || coding.timedType == type)
                .findFirst();
    }

    boolean normalised() {
        return this == NORMALISED || this == NORMALISED_SETPOINT;
    }

    private boolean floating() {
        return this == FLOAT || this == FLOAT_SETPOINT;
    }

    /** Of the value with its quality or qualifier. */
    int bytes() {
        return use == Use.STATUS ? 1 : (floating() ? Float.BYTES : Short.BYTES) + 1;
    }

    /** A float is taken as the shortest decimal that it stands for: 240.1 MW is otherwise 6 W off. */
    double read(ByteBuffer in) {
        return floating()
                ? Double.parseDouble(Float.toString(in.getFloat()))
                : in.getShort() / (normalised() ? ONE : 1);
    }

    void write(ByteBuffer out, double value, int quality) {
        if (use == Use.STATUS) {
            // A double point is 1 for off and 2 for on.
            out.put((byte) (quality | ((int) value + (this == DOUBLE_POINT ? 1 : 0))));
        } else if (floating()) {
            // Adding zero turns the minus zero of a flipped sign into zero.
            out.putFloat((float) value + 0f).put((byte) quality);
        } else {
            long counts = Math.round(value * (normalised() ? ONE : 1));
            int fitted = Math.clamp(counts, Short.MIN_VALUE, Short.MAX_VALUE);
            boolean fullScale = normalised() && value == 1;
            out.putShort((short) fitted).put((byte) (quality | (fitted == counts || fullScale ? 0 : OVERFLOW)));
        }
    }
}
