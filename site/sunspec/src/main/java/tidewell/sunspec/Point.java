package tidewell.sunspec;

import java.util.Map;
import java.util.Set;

/** The points that are used, under their names in the SunSpec models. An offset counts from the model's id. */
enum Point {
    /** Models 102 and 103 have these two at the same places, and 112 and 113 the next two. */
    AC_W(101, 14, Type.INT16, 15),
    ST(101, 38, Type.UINT16),
    FLOAT_AC_W(111, 22, Type.FLOAT32),
    FLOAT_ST(111, 48, Type.UINT16),

    W_RTG(120, 3, Type.UINT16, 4),
    MAX_CHA_RTE(120, 23, Type.UINT16, 24),
    MAX_DIS_CHA_RTE(120, 25, Type.UINT16, 26),

    /** These three have the names of points of the 700 series. */
    OLD_W_MAX(121, 2, Type.UINT16, 22),
    ECP_CONN(122, 4, Type.UINT16),
    OLD_W_MAX_LIM_PCT(123, 5, Type.UINT16, 23),
    OLD_W_MAX_LIM_ENA(123, 9, Type.UINT16),

    W_CHA_MAX(124, 2, Type.UINT16, 18),
    STOR_CTL_MOD(124, 5, Type.UINT16),
    MIN_RSV_PCT(124, 7, Type.UINT16, 21),
    CHA_STATE(124, 8, Type.UINT16, 22),
    CHA_ST(124, 11, Type.UINT16),
    OUT_W_RTE(124, 12, Type.INT16, 25),
    IN_W_RTE(124, 13, Type.INT16, 25),
    IN_OUT_W_RTE_WIN_TMS(124, 14, Type.UINT16),
    IN_OUT_W_RTE_RVRT_TMS(124, 15, Type.UINT16),
    IN_OUT_W_RTE_RMP_TMS(124, 16, Type.UINT16),
    CHA_GRI_SET(124, 17, Type.UINT16),

    /** These two are the first module's. Of its name, only four letters are read. */
    MODULE_ID_STR(160, 11, Type.UINT32),
    MODULE_DCW(160, 21, Type.UINT16, 4),

    /** Models 202 to 204 have these three at the same places. */
    METER_W(201, 18, Type.INT16, 22),
    METER_WH_EXP(201, 38, Type.ACC32, 54),
    METER_WH_IMP(201, 46, Type.ACC32, 54),

    /** And models 212 to 214 these, which are the same points. */
    FLOAT_W(211, 28, Type.FLOAT32),
    FLOAT_WH_EXP(211, 60, Type.FLOAT32),
    FLOAT_WH_IMP(211, 68, Type.FLOAT32),

    CONN_ST(701, 5, Type.UINT16),
    W(701, 10, Type.INT16, 116),
    TOT_WH_INJ(701, 19, Type.UINT64, 120),
    TOT_WH_ABS(701, 23, Type.UINT64, 120),

    W_MAX_RTG(702, 2, Type.UINT16, 45),
    W_CHA_RTE_MAX_RTG(702, 10, Type.UINT16, 45),
    W_DIS_CHA_RTE_MAX_RTG(702, 11, Type.UINT16, 45),
    W_MAX(702, 26, Type.UINT16, 45),
    W_CHA_RTE_MAX(702, 34, Type.UINT16, 45),
    W_DIS_CHA_RTE_MAX(702, 35, Type.UINT16, 45),

    W_MAX_LIM_PCT_ENA(704, 14, Type.UINT16),
    W_MAX_LIM_PCT(704, 15, Type.UINT16, 54),
    W_SET_ENA(704, 22, Type.UINT16),
    W_SET_MOD(704, 23, Type.UINT16),
    W_SET(704, 24, Type.INT32, 55),
    W_SET_PCT(704, 28, Type.INT16, 56),
    W_SET_ENA_RVRT(704, 30, Type.UINT16),
    W_SET_RVRT_TMS(704, 31, Type.UINT32),
    W_SET_RVRT_REM(704, 33, Type.UINT32),

    SOC(713, 4, Type.UINT16, 8),

    /** These two are the first DC port's. */
    PRT_TYP(714, 20, Type.UINT16),
    PRT_DCW(714, 32, Type.INT16, 17),

    LOC_REM_CTL(715, 2, Type.UINT16),

    /** {@code W} of the battery's own model. */
    BANK_W(802, 47, Type.INT16, 63);

    /** The part of a model that is there once for each DC port or module. */
    record Group(int offset, int registers) {}

    static final Map<Integer, Group> GROUPS = Map.of(714, new Group(20, 25), 160, new Group(10, 20));

    private static final Set<Integer> FAMILIES = Set.of(101, 111, 201, 211);

    static final int UNSCALED = 0;

    /** Each has one value that means "not implemented". */
    enum Type {
        INT16(1, Short.MIN_VALUE),
        UINT16(1, 0xFFFF),
        INT32(2, Integer.MIN_VALUE),
        UINT32(2, 0xFFFF_FFFFL),
        ACC32(2, 0),
        UINT64(4, -1),
        FLOAT32(2, 0x7FC0_0000);

        final int registers;
        final long absent;

        Type(int registers, long absent) {
            this.registers = registers;
            this.absent = absent;
        }

        /** NaN if it is not implemented. */
        double decode(int[] block, int at) {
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
        int[] encode(long value) {
            long fitted = absent < 0 ? Math.clamp(value, absent + 1, -absent - 1) : Math.clamp(value, 0, absent - 1);
            int low = (int) fitted & 0xFFFF;
            return registers == 1 ? new int[] {low} : new int[] {(int) (fitted >> Short.SIZE) & 0xFFFF, low};
        }
    }

    final int model;
    final int offset;
    final Type type;

    /** Of its scale factor, a power of ten. */
    final int scaleOffset;

    Point(int model, int offset, Type type) {
        this(model, offset, type, UNSCALED);
    }

    Point(int model, int offset, Type type, int scaleOffset) {
        this.model = model;
        this.offset = offset;
        this.type = type;
        this.scaleOffset = scaleOffset;
    }

    /** The model under which the points of this one are listed here. */
    static int familyOf(int model) {
        int first = model - model % 10 + 1;
        return FAMILIES.contains(first) && model >= first && model < first + 4 ? first : model;
    }

    /** How many of the model's registers must be read to have it. */
    int end() {
        return Math.max(offset + type.registers, scaleOffset + 1);
    }
}
