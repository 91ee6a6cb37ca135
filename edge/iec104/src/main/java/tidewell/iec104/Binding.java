package tidewell.iec104;

/**
 * A point at the address, and in the form, in which a master expects it.
 *
 * @param unit the point's own, or that with another prefix
 * @param scale how many of that unit a value of 1 on the wire stands for
 * @param hold of a setpoint: it stays in force for as long as the master's link lives
 */
record Binding(Point point, int address, Coding coding, String unit, double scale, boolean hold) {
    static Binding standard(Point point) {
        Coding coding = switch (point.kind) {
            case COMMAND -> Coding.FLOAT_SETPOINT;
            case STATUS -> Coding.SINGLE_POINT;
            case SIGNED, PLAIN -> Coding.FLOAT;
        };
        return new Binding(point, point.address, coding, point.unit, 1, false);
    }

    /** How many of the point's own unit a value of 1 on the wire stands for. */
    double step() {
        return scale * (unit.startsWith("MW") ? 1e3 : unit.startsWith("W") ? 1e-3 : 1);
    }
}
