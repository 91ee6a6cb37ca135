package tidewell.planner.estimate;

/** Whether the reports under one unit's name come from one device with one clock. If not, no command is safe with it. It also remembers other faults of the agent. */
public final class DeviceIdentity {
    /** Stragglers from before a reboot can bring an old boot id back once or twice. */
    private static final int TELLING_RETURNS = 4;

    private static final double REMEMBERED_SECONDS = 45;

    private long formerBootId;
    private long earlierBootId;
    private int returns;
    private double returnedSeconds = Double.NEGATIVE_INFINITY;
    private double wentBackSeconds = Double.NEGATIVE_INFINITY;
    private double misreportedSeconds = Double.NEGATIVE_INFINITY;
    private double brokeSeconds = Double.NEGATIVE_INFINITY;
    private double keptRecordsSeconds = Double.NEGATIVE_INFINITY;

    void bootChanged(long fromBootId, long toBootId, double atSeconds) {
        if (toBootId == formerBootId || toBootId == earlierBootId) {
            returns = atSeconds < returnedSeconds + REMEMBERED_SECONDS ? Math.min(returns + 1, TELLING_RETURNS) : 1;
            returnedSeconds = atSeconds;
        }
        earlierBootId = formerBootId;
        formerBootId = fromBootId;
    }

    void clockWentBack(double atSeconds) {
        wentBackSeconds = atSeconds;
    }

    /** A report said what cannot be true. */
    public void misreported(double atSeconds) {
        misreportedSeconds = atSeconds;
    }

    public boolean hasMisreported(double nowSeconds) {
        return nowSeconds < misreportedSeconds + REMEMBERED_SECONDS;
    }

    /** The planner failed on a report, which is no fault of the unit's. */
    public void brokePlanner(double atSeconds) {
        brokeSeconds = atSeconds;
    }

    /** What is believed of the unit may be wrong. */
    boolean isInDoubt(double nowSeconds) {
        return isShared(nowSeconds) || hasMisreported(nowSeconds) || nowSeconds < brokeSeconds + REMEMBERED_SECONDS;
    }

    /** A report listed records that were stored long ago. */
    public void keptRecords(double atSeconds) {
        keptRecordsSeconds = atSeconds;
    }

    public boolean keepsRecords(double nowSeconds) {
        return nowSeconds < keptRecordsSeconds + REMEMBERED_SECONDS;
    }

    /** Two or three devices take turns under this name. */
    public boolean isShared(double nowSeconds) {
        return returns == TELLING_RETURNS && nowSeconds < returnedSeconds + REMEMBERED_SECONDS;
    }

    /** Reports have lately come with a clock that started again under the same boot id. */
    public boolean hasWrapped(double nowSeconds) {
        return nowSeconds < wentBackSeconds + REMEMBERED_SECONDS;
    }

    double touch() {
        return returnedSeconds + keptRecordsSeconds;
    }

    void recall(Lesson lesson) {
        if (lesson.flag(returns > 0)) {
            returns = lesson.count(returns);
            returnedSeconds = lesson.time(returnedSeconds);
        }
        if (lesson.flag(Math.max(wentBackSeconds, Math.max(misreportedSeconds, keptRecordsSeconds))
                > Double.NEGATIVE_INFINITY)) {
            wentBackSeconds = lesson.time(wentBackSeconds);
            misreportedSeconds = lesson.time(misreportedSeconds);
            keptRecordsSeconds = lesson.time(keptRecordsSeconds);
        }
    }
}
