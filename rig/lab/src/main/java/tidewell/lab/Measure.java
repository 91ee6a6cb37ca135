package tidewell.lab;

/** What the gate measures in each run of a family. Its name is its column in a baseline. */
enum Measure {
    DELIVERED_PCT(-1, 0.5, 0.1),
    OVERSHOOT_PCT(1, 1, 0.2),
    UNASKED_PCT(1, 0.5, 0.1),
    STRAY_PCT(1, 0.5, 0.1),
    FALSE_ALARMS_PCT(1, 2, 0.5),
    MET_PCT(-1, 3, 1),
    THROUGHPUT(1, 0.03, 0.01),
    TRAVEL(1, 0.15, 0.05),
    COMMANDS(1, 0.03, 0.01),
    UNALARMED_MISSES(1, 0.1, 0.01),
    SHORT_UNSAID(1, 0.5, 0.05);

    /** The sign of a change for the worse. */
    final int worse;

    /** The least change of a mean that counts, in one family and over all of them. */
    final double familyFloor;

    final double overallFloor;

    Measure(int worse, double familyFloor, double overallFloor) {
        this.worse = worse;
        this.familyFloor = familyFloor;
        this.overallFloor = overallFloor;
    }

    /** Rounded as a baseline keeps it. */
    double of(ScoreTally tally) {
        double value = switch (this) {
            case DELIVERED_PCT -> tally.deliveredPercent();
            case OVERSHOOT_PCT -> tally.overshootPercent();
            case UNASKED_PCT -> tally.unaskedPercent();
            case STRAY_PCT -> tally.strayPercent();
            case FALSE_ALARMS_PCT -> tally.falseAlarmPercent();
            case MET_PCT -> tally.metPercent();
            case THROUGHPUT -> tally.throughput();
            case TRAVEL -> tally.travel();
            case COMMANDS -> tally.commandsPerUnitSecond();
            case UNALARMED_MISSES -> tally.unalarmedMisses();
            case SHORT_UNSAID -> tally.impossibleWithoutShort();
        };
        return Math.rint(value * 1000) / 1000;
    }
}
