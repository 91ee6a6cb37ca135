package tidewell.modbus.sunspec;

import static tidewell.modbus.driver.RegisterType.ACC32;
import static tidewell.modbus.driver.RegisterType.FLOAT32;
import static tidewell.modbus.driver.RegisterType.INT16;
import static tidewell.modbus.driver.RegisterType.INT32;
import static tidewell.modbus.driver.RegisterType.UINT16;
import static tidewell.modbus.driver.RegisterType.UINT32;
import static tidewell.modbus.driver.RegisterType.UINT64;

import java.util.Map;
import java.util.Set;
import tidewell.modbus.driver.RegisterType;

/** The points that are used, under their names in the SunSpec models. An offset counts from the model's id. */
enum Point {
    /** Models 102 and 103 have these two at the same places, and 112 and 113 the next two. */
    AC_W(101, 14, INT16, 15),
    ST(101, 38, UINT16),
    FLOAT_AC_W(111, 22, FLOAT32),
    FLOAT_ST(111, 48, UINT16),

    W_RTG(120, 3, UINT16, 4),
    MAX_CHA_RTE(120, 23, UINT16, 24),
    MAX_DIS_CHA_RTE(120, 25, UINT16, 26),

    /** These three have the names of points of the 700 series. */
    OLD_W_MAX(121, 2, UINT16, 22),
    ECP_CONN(122, 4, UINT16),
    OLD_W_MAX_LIM_PCT(123, 5, UINT16, 23),
    OLD_W_MAX_LIM_ENA(123, 9, UINT16),

    W_CHA_MAX(124, 2, UINT16, 18),
    STOR_CTL_MOD(124, 5, UINT16),
    MIN_RSV_PCT(124, 7, UINT16, 21),
    CHA_STATE(124, 8, UINT16, 22),
    CHA_ST(124, 11, UINT16),
    OUT_W_RTE(124, 12, INT16, 25),
    IN_W_RTE(124, 13, INT16, 25),
    IN_OUT_W_RTE_WIN_TMS(124, 14, UINT16),
    IN_OUT_W_RTE_RVRT_TMS(124, 15, UINT16),
    IN_OUT_W_RTE_RMP_TMS(124, 16, UINT16),
    CHA_GRI_SET(124, 17, UINT16),

    /** These two are the first module's. Of its name, only four letters are read. */
    MODULE_ID_STR(160, 11, UINT32),
    MODULE_DCW(160, 21, UINT16, 4),

    /** Models 202 to 204 have these three at the same places. */
    METER_W(201, 18, INT16, 22),
    METER_WH_EXP(201, 38, ACC32, 54),
    METER_WH_IMP(201, 46, ACC32, 54),

    /** And models 212 to 214 these, which are the same points. */
    FLOAT_W(211, 28, FLOAT32),
    FLOAT_WH_EXP(211, 60, FLOAT32),
    FLOAT_WH_IMP(211, 68, FLOAT32),

    CONN_ST(701, 5, UINT16),
    W(701, 10, INT16, 116),
    TOT_WH_INJ(701, 19, UINT64, 120),
    TOT_WH_ABS(701, 23, UINT64, 120),

    W_MAX_RTG(702, 2, UINT16, 45),
    W_CHA_RTE_MAX_RTG(702, 10, UINT16, 45),
    W_DIS_CHA_RTE_MAX_RTG(702, 11, UINT16, 45),
    W_MAX(702, 26, UINT16, 45),
    W_CHA_RTE_MAX(702, 34, UINT16, 45),
    W_DIS_CHA_RTE_MAX(702, 35, UINT16, 45),

    W_MAX_LIM_PCT_ENA(704, 14, UINT16),
    W_MAX_LIM_PCT(704, 15, UINT16, 54),
    W_SET_ENA(704, 22, UINT16),
    W_SET_MOD(704, 23, UINT16),
    W_SET(704, 24, INT32, 55),
    W_SET_PCT(704, 28, INT16, 56),
    W_SET_ENA_RVRT(704, 30, UINT16),
    W_SET_RVRT_TMS(704, 31, UINT32),
    W_SET_RVRT_REM(704, 33, UINT32),

    SOC(713, 4, UINT16, 8),

    /** These two are the first DC port's. */
    PRT_TYP(714, 20, UINT16),
    PRT_DCW(714, 32, INT16, 17),

    LOC_REM_CTL(715, 2, UINT16),

    /** {@code W} of the battery's own model. */
    BANK_W(802, 47, INT16, 63);

    /** The part of a model that is there once for each DC port or module. */
    record Group(int offset, int registers) {}

    static final Map<Integer, Group> GROUPS = Map.of(714, new Group(20, 25), 160, new Group(10, 20));

    private static final Set<Integer> FAMILIES = Set.of(101, 111, 201, 211);

    static final int UNSCALED = 0;

    final int model;
    final int offset;
    final RegisterType type;

    /** Of its scale factor, a power of ten. */
    final int scaleOffset;

    Point(int model, int offset, RegisterType type) {
        this(model, offset, type, UNSCALED);
    }

    Point(int model, int offset, RegisterType type, int scaleOffset) {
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
