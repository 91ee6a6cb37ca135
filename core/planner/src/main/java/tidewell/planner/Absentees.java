package tidewell.planner;

/** The units that a survey found out of reach, being silent or deaf, and what they are taken to deliver. */
final class Absentees {
    /** A unit that has been silent this long, with nothing in force, has come to rest. */
    private static final double AT_REST_SECONDS = 30;

    /** After this long a silent unit's charge, and our reading of its clock, are too old to command it by. */
    private static final double LONGEST_BLIND_SECONDS = 300;

    final Slots all = new Slots();

    /** Those that are steered as if they heard. */
    final Slots steeredBlind = new Slots();

    /** Those that may hear, and that are deaf or whose newest command is not what they are presumed to do. */
    final Slots astray = new Slots();

    private final Substitution substitution;
    private final Sheet sheet;
    private final Silences silences = new Silences();
    private final Blindness blindness = new Blindness();
    private final Presumption presumption = new Presumption();

    private double nowSeconds;
    private double listenedSeconds;
    private double upWatts;
    private double downWatts;
    private double idleUpWatts;
    private double idleDownWatts;
    private double swingIfHearingWatts;
    private double heldWatts;
    private double deafWatts;

    Absentees(Substitution substitution, Sheet sheet) {
        this.substitution = substitution;
        this.sheet = sheet;
    }

    void clear(double nowSeconds, double listenedSeconds) {
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
        all.clear();
        steeredBlind.clear();
        astray.clear();
        silences.clear(nowSeconds);
        upWatts = downWatts = idleUpWatts = idleDownWatts = swingIfHearingWatts = heldWatts = deafWatts = 0;
    }

    void add(int slot) {
        all.add(slot);
        upWatts += sheet.value(slot, Sheet.UP_WATTS);
        downWatts += sheet.value(slot, Sheet.DOWN_WATTS);
        swingIfHearingWatts += swingIfHearingWatts(slot);
        if (!isAnswering(slot)) {
            silences.add(sheet.seconds(slot, Sheet.HEARD));
        }
    }

    /**
     * Once all are added, decides which are steered blind, and adds the power of the others to a forecast: the doubtful
     * one if their silence is unexplained, and so may be a trip.
     */
    void presume(double swingWithinReachWatts, double heardSeconds, Forecast certain, Forecast doubtful) {
        blindness.judge(swingWithinReachWatts, swingIfHearingWatts, heardSeconds, nowSeconds);
        // A unit that was lost before the rest stays lost, unless there is little else to steer.
        boolean olderLossesToo = isBlind() && swingOfOlderLossesWatts() > swingIfHearingWatts / 2;
        for (int i = 0; i < all.count(); i++) {
            int slot = all.get(i);
            boolean atRest = sheet.seconds(slot, Sheet.REPORTED) < nowSeconds - AT_REST_SECONDS;
            if (isBlind() && mayHear(slot) && (olderLossesToo || !isOlderLoss(slot))) {
                steeredBlind.add(slot);
                boolean lasts = sheet.seconds(slot, Sheet.HELD_UNTIL) > nowSeconds + Survey.TAKES_EFFECT_SECONDS;
                hold(slot, lasts ? sheet.value(slot, Sheet.HELD_WATTS) : 0);
            } else if (!atRest || mayHear(slot)) {
                presume(sheet.unit(slot), atRest, certain, doubtful);
            }
        }
    }

    private void presume(TrackedUnit unit, boolean atRest, Forecast certain, Forecast doubtful) {
        Link link = unit.link;
        boolean answering = isAnswering(unit.slot);
        if (atRest || !link.isDatable()) {
            unit.cutSeconds = Double.NEGATIVE_INFINITY;
        } else if (silences.isRecent(link.heardSeconds()) || unit.cutSeconds < link.heardSeconds()) {
            unit.cutSeconds = link.cutSeconds(silences.beganSeconds(link.heardSeconds()));
        }
        if (!unit.presumedTripped && !answering && !isBlind() && seemsTripped(unit)) {
            unit.presumedTripped = true;
            sheet.changed(unit, nowSeconds);
        }
        presumption.of(unit, nowSeconds);
        if (!atRest && !unit.presumedTripped) {
            boolean explained = answering || link.isClosed() || unit.maker.isCloudDown();
            (explained ? certain : doubtful)
                    .add(unit.response, presumption.stretch, unit.watts(), link.reportSeconds());
            hold(unit.slot, presumption.heldWatts());
        }
        if (mayHear(unit.slot)) {
            if (answering || !presumption.isOrdered()) {
                astray.add(unit.slot);
            }
            if (presumption.heldWatts() == 0) {
                idleUpWatts += sheet.value(unit.slot, Sheet.UP_WATTS);
                idleDownWatts += sheet.value(unit.slot, Sheet.DOWN_WATTS);
            }
        }
    }

    private void hold(int slot, double setpointWatts) {
        if (isAnswering(slot)) {
            deafWatts += setpointWatts;
        } else {
            heldWatts += setpointWatts;
        }
    }

    private boolean seemsTripped(TrackedUnit unit) {
        return switch (substitution) {
            case AT_ONCE -> true;
            case AT_HOLD_END -> false;
            case BY_EVIDENCE -> !unit.link.isClosed() && unit.maker.hasLostItsUnits();
        };
    }

    private double swingOfOlderLossesWatts() {
        double watts = 0;
        for (int i = 0; i < all.count(); i++) {
            watts += isOlderLoss(all.get(i)) ? swingIfHearingWatts(all.get(i)) : 0;
        }
        return watts;
    }

    private boolean isOlderLoss(int slot) {
        return blindness.isOlderLoss(sheet.seconds(slot, Sheet.HEARD));
    }

    private double swingIfHearingWatts(int slot) {
        return mayHear(slot) ? sheet.value(slot, Sheet.UP_WATTS) + sheet.value(slot, Sheet.DOWN_WATTS) : 0;
    }

    boolean mayHear(int slot) {
        return !sheet.is(slot, Sheet.CLOSED)
                && sheet.seconds(slot, Sheet.REPORTED) > nowSeconds - LONGEST_BLIND_SECONDS;
    }

    boolean isAnswering(int slot) {
        return sheet.isAnswering(slot, listenedSeconds);
    }

    /** Whether all the units that fell silent together with this one have been noticed by now. */
    boolean isDated(TrackedUnit unit) {
        return unit.maker.isQuiet()
                || listenedSeconds
                        > unit.link.heardSeconds() + unit.link.patienceSeconds() + Link.REPORT_PERIOD_SECONDS;
    }

    boolean isBlind() {
        return blindness.isBlind();
    }

    /** The sum of the setpoints that silent units are thought still to follow. */
    double heldWatts() {
        return heldWatts;
    }

    /** The same for deaf units. */
    double deafWatts() {
        return deafWatts;
    }

    /** What they could deliver in the direction of the sign, if they were within reach. */
    double usableWatts(int sign) {
        return sign > 0 ? upWatts : downWatts;
    }

    /** The part of that on units which may hear, and are presumed to have no setpoint. */
    double idleWatts(int sign) {
        return sign > 0 ? idleUpWatts : idleDownWatts;
    }
}
