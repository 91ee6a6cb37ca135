package tidewell.modbus.driver;

/** A number in neighbouring registers, with the high word first. Each type has one value that means "not implemented". */
public enum RegisterType {
    INT16(1, Short.MIN_VALUE),
    UINT16(1, 0xFFFF),
    INT32(2, Integer.MIN_VALUE),
    UINT32(2, 0xFFFF_FFFFL),
    /** A counter of SunSpec's. */
    ACC32(2, 0),
    UINT64(4, -1),
    FLOAT32(2, 0x7FC0_0000);

    public final int registers;
    private final long absent;

    RegisterType(int registers, long absent) {
        this.registers = registers;
        this.absent = absent;
    }

    /** NaN if it is not implemented. */
    public double decode(int[] block, int at) {
        long bits = 0;
        for (int register = 0; register < registers; register++) {
            bits = bits << Short.SIZE | block[at + register];
        }
        long value = this == INT16 ? (short) bits : this == INT32 ? (int) bits : bits;
        if (value == absent) {
            return Double.NaN;
        }
        return this == FLOAT32 ? Float.intBitsToFloat((int) bits) : (double) value;
    }

    /** What does not fit becomes the nearest that does. */
    public int[] encode(long value) {
        long bits = this == FLOAT32
                ? Float.floatToIntBits((float) value)
                : absent < 0 ? Math.clamp(value, absent + 1, -absent - 1) : Math.clamp(value, 0, absent - 1);
        int low = (int) bits & 0xFFFF;
        return registers == 1 ? new int[] {low} : new int[] {(int) (bits >> Short.SIZE) & 0xFFFF, low};
    }
}
