package tidewell.planner;

/** Works out a unit's row of the {@link Sheet} from all that is believed of the unit. */
final class Scribe {
    /** A setpoint this share of nameplate beyond usable power is taken back at once: the limit may lift again. */
    private static final double OVERCOMMITTED = 0.03;

    /** An idle unit is sent a zero this often, to learn whether and how fast commands get through. */
    private static final double IDLE_CHECK_SECONDS = 15;

    /** A unit that can keep up its full power this long is loaded in full before the emptier ones are. */
    private static final double AMPLE_SECONDS = 1.5 * 3600;

    /** A large unit is a failure domain by itself. Up to this share of the sold power, losing it stays in the band. */
    private static final double LARGEST_SHARE = 0.015;

    private final Sheet sheet;
    private final Stretch stretch = new Stretch();
    private double largestWatts;

    Scribe(Sheet sheet) {
        this.sheet = sheet;
    }

    void sold(long watts) {
        largestWatts = LARGEST_SHARE * (double) watts;
    }

    Stretch write(TrackedUnit unit, double nowSeconds) {
        Link link = unit.link;
        Schedule schedule = stretch.schedule;
        double wayThereSeconds = Survey.COMMIT_SECONDS + link.latencySeconds();
        double endSeconds = unit.orders.write(schedule, Double.POSITIVE_INFINITY, nowSeconds + wayThereSeconds);
        unit.limit(stretch);
        int reported = schedule.stepAt(link.reportSeconds() - unit.response.deadSeconds());
        boolean enough = writePath(unit, reported, nowSeconds);
        writeBounds(unit, reported);
        writeAbilities(unit);
        writeLink(unit);
        double lapsesSeconds = schedule.lastWatts() == 0 ? Double.POSITIVE_INFINITY : endSeconds - wayThereSeconds;
        sheet.putSeconds(unit.slot, Sheet.ENOUGH_UNTIL, enough ? lapsesSeconds : Double.NEGATIVE_INFINITY);
        sheet.putSeconds(unit.slot, Sheet.RENEW_BY, renewBySeconds(unit, schedule.lastWatts(), endSeconds));
        return stretch;
    }

    /** A row has room for one change of setpoint. Says whether no more than that are still to take effect. */
    private boolean writePath(TrackedUnit unit, int reportedStep, double nowSeconds) {
        Response response = unit.response;
        Schedule schedule = stretch.schedule;
        int last = schedule.steps() - 1;
        int first = reportedStep;
        double startSeconds = unit.link.reportSeconds();
        double startWatts = unit.watts();
        if (last - first > 1 && nowSeconds > startSeconds) {
            // A silent unit is reckoned on from where the last reckoning got to.
            if (sheet.seconds(unit.slot, Sheet.REPORTED) == startSeconds
                    && sheet.seconds(unit.slot, Sheet.START) > startSeconds) {
                startSeconds = sheet.seconds(unit.slot, Sheet.START);
                startWatts = sheet.value(unit.slot, Sheet.START_WATTS);
            }
            stretch.span(startWatts, startSeconds, nowSeconds);
            startWatts = response.follow(stretch);
            startSeconds = nowSeconds;
            first = schedule.stepAt(startSeconds - response.deadSeconds());
        }
        sheet.put(unit.slot, Sheet.METERED_WATTS, unit.watts());
        sheet.put(unit.slot, Sheet.START_WATTS, startWatts);
        sheet.put(unit.slot, Sheet.FIRST_GOAL_WATTS, stretch.goalWatts(first, response.gain()));
        sheet.put(unit.slot, Sheet.GOAL_WATTS, stretch.goalWatts(last, response.gain()));
        sheet.put(unit.slot, Sheet.SETPOINT_WATTS, schedule.lastWatts());
        sheet.putSeconds(unit.slot, Sheet.START, startSeconds);
        sheet.putSeconds(unit.slot, Sheet.TURNS_TO_GOAL, schedule.untilSeconds(first) + response.deadSeconds());
        return last - first <= 1;
    }

    /** Until its next report a unit may trip, or be anywhere on the way to any of its setpoints. */
    private void writeBounds(TrackedUnit unit, int reportedStep) {
        double leastWatts = Math.min(0, unit.leastWatts());
        double mostWatts = Math.max(0, unit.mostWatts());
        for (int step = reportedStep; step < stretch.schedule.steps(); step++) {
            leastWatts = Math.min(leastWatts, stretch.schedule.watts(step));
            mostWatts = Math.max(mostWatts, stretch.schedule.watts(step));
        }
        sheet.put(unit.slot, Sheet.LEAST_WATTS, leastWatts);
        sheet.put(unit.slot, Sheet.MOST_WATTS, mostWatts);
    }

    private void writeAbilities(TrackedUnit unit) {
        Response response = unit.response;
        double upWatts = unit.usableWatts(1);
        double downWatts = unit.usableWatts(-1);
        sheet.put(unit.slot, Sheet.UP_WATTS, upWatts);
        sheet.put(unit.slot, Sheet.DOWN_WATTS, downWatts);
        sheet.put(unit.slot, Sheet.UP_PREFERRED_WATTS, preferredWatts(upWatts, unit.charge.joules(1)));
        sheet.put(unit.slot, Sheet.DOWN_PREFERRED_WATTS, preferredWatts(downWatts, unit.charge.joules(-1)));
        sheet.put(unit.slot, Sheet.NAMEPLATE_WATTS, unit.nameplateWatts);
        sheet.put(unit.slot, Sheet.GAIN, response.gain());
        sheet.put(unit.slot, Sheet.DELAY_SECONDS, unit.link.latencySeconds() + response.deadSeconds());
        sheet.put(unit.slot, Sheet.TAU_SECONDS, response.tauSeconds());
        sheet.put(unit.slot, Sheet.RAMP_WATTS_PER_SECOND, response.rampWattsPerSecond());
    }

    /** The part of its usable power that a unit's energy makes it fair to use, so that all run empty together. */
    private double preferredWatts(double usableWatts, double joules) {
        return Math.min(Math.min(usableWatts, largestWatts), joules * (1 / AMPLE_SECONDS));
    }

    private void writeLink(TrackedUnit unit) {
        Link link = unit.link;
        int flags = (link.isDeaf() ? Sheet.DEAF : 0)
                | (link.isClosed() ? Sheet.CLOSED : 0)
                | (link.isTimed() ? Sheet.TIMED : 0);
        int held = unit.orders.lastAppliedBefore(link.cutSeconds(Silences.beganAloneSeconds(link.heardSeconds())));
        sheet.putTraits(unit.slot, flags, Tier.classOf(unit), unit.response.tauClass());
        sheet.put(unit.slot, Sheet.MAKER, unit.maker.number);
        sheet.put(unit.slot, Sheet.HELD_WATTS, unit.presumedTripped ? 0 : unit.orders.watts(held));
        sheet.putSeconds(unit.slot, Sheet.HELD_UNTIL, unit.orders.endSeconds(held));
        sheet.putSeconds(unit.slot, Sheet.REPORTED, link.reportSeconds());
        sheet.putSeconds(unit.slot, Sheet.HEARD, link.heardSeconds());
        sheet.putSeconds(unit.slot, Sheet.ANSWERS_UNTIL, link.answersUntilSeconds());
        sheet.putSeconds(unit.slot, Sheet.COMMANDS_PAID_UNTIL, link.paidUntilSeconds());
        sheet.putSeconds(unit.slot, Sheet.TRUSTED_FROM, link.trustedFromSeconds());
    }

    private double renewBySeconds(TrackedUnit unit, double setpointWatts, double holdEndSeconds) {
        if (setpointWatts == 0) {
            return unit.isActive()
                    ? unit.link.sentSeconds() + IDLE_CHECK_SECONDS * (1 + Holds.phase(unit.slot))
                    : Double.POSITIVE_INFINITY;
        }
        double usableWatts = sheet.value(unit.slot, setpointWatts > 0 ? Sheet.UP_WATTS : Sheet.DOWN_WATTS);
        double excessWatts = Math.abs(setpointWatts) * unit.response.gain() - usableWatts;
        return excessWatts > OVERCOMMITTED * unit.nameplateWatts
                ? Double.NEGATIVE_INFINITY
                : Holds.renewBySeconds(unit.link, holdEndSeconds);
    }
}
