package tidewell.planner;

import java.util.Arrays;

/** The whole pool at one instant: who can be steered, and where power goes if nothing new is asked of them. */
final class Survey {
    /** From a plan to its commands leaving. */
    static final double COMMIT_SECONDS = 0.02;

    /** A held setpoint counts in a plan if it lasts until the plan's own commands take effect. */
    static final double TAKES_EFFECT_SECONDS = 0.4;

    final Tier[] tiers = new Tier[2 * Tier.CLASSES];
    final Absentees absentees;
    final Sheet sheet;

    private final Forecast certain = new Forecast();
    private final Forecast doubtful = new Forecast();

    private double nowSeconds = Double.NEGATIVE_INFINITY;
    private double[] watts = {};
    private double[] doubtfulWatts = {};
    private double allocatedWatts;
    private double upWatts;
    private double downWatts;
    private boolean urgent;

    Survey(Substitution substitution, Sheet sheet) {
        this.sheet = sheet;
        absentees = new Absentees(substitution, sheet);
        Arrays.setAll(tiers, tier -> new Tier(tier < Tier.CLASSES));
    }

    /** Silence is judged as of {@code listenedSeconds}, so that a stall of this process is not blamed on the units. */
    void take(double nowSeconds, double listenedSeconds, double heardSeconds) {
        this.nowSeconds = nowSeconds;
        Arrays.stream(tiers).forEach(Tier::clear);
        absentees.clear(nowSeconds, listenedSeconds);
        certain.clear(nowSeconds);
        doubtful.clear(nowSeconds);
        allocatedWatts = 0;
        urgent = false;
        for (int slot = 0; slot < sheet.rows(); slot++) {
            if (sheet.isAnswering(slot, listenedSeconds) && !sheet.is(slot, Sheet.DEAF)) {
                addSteerable(slot);
            } else {
                absentees.add(slot);
            }
        }
        upWatts = usableWatts(1);
        downWatts = usableWatts(-1);
        absentees.presume(upWatts + downWatts, heardSeconds, certain, doubtful);
        for (int i = 0; i < absentees.steeredBlind.count(); i++) {
            addSteerable(absentees.steeredBlind.get(i));
        }
        watts = certain.watts();
        doubtfulWatts = doubtful.watts();
        Arrays.setAll(watts, step -> watts[step] + doubtfulWatts[step]);
    }

    private double usableWatts(int sign) {
        return Arrays.stream(tiers)
                .mapToDouble(tier -> tier.side(sign).usableWatts)
                .sum();
    }

    private void addSteerable(int slot) {
        if (nowSeconds < sheet.seconds(slot, Sheet.ENOUGH_UNTIL)) {
            certain.add(sheet, slot);
        } else {
            TrackedUnit unit = sheet.unit(slot);
            Stretch stretch = sheet.write(unit, nowSeconds);
            certain.add(unit.response, stretch, sheet.value(slot, Sheet.START_WATTS), sheet.seconds(slot, Sheet.START));
        }
        double setpointWatts = sheet.value(slot, Sheet.SETPOINT_WATTS);
        double slackSeconds = sheet.seconds(slot, Sheet.RENEW_BY) - nowSeconds;
        double spare = Link.spareCommands(sheet.seconds(slot, Sheet.COMMANDS_PAID_UNTIL), nowSeconds);
        boolean overdue = slackSeconds < -Holds.OVERDUE_SECONDS && setpointWatts != 0 && spare >= 1;
        // A move leaves the unit enough of its budget for a renewal.
        int flags = (spare >= 2 ? Tier.MAY_MOVE : 0)
                | (slackSeconds < Holds.ROUND_SECONDS && spare >= 1 ? Tier.DUE_IN_ROUND : 0)
                | (overdue ? Tier.DUE_NOW : 0);
        int standing = nowSeconds >= sheet.seconds(slot, Sheet.TRUSTED_FROM) ? 0 : Tier.CLASSES;
        tiers[standing + sheet.lagClass(slot)].add(sheet, slot, flags);
        allocatedWatts += setpointWatts;
        urgent |= overdue;
    }

    double nowSeconds() {
        return nowSeconds;
    }

    /** The pool's power at each step of the forecast, if the steerable units' setpoints are only renewed. */
    double[] watts() {
        return watts;
    }

    /** The part of that which comes from units whose silence is unexplained, and so may be a trip. */
    double[] doubtfulWatts() {
        return doubtfulWatts;
    }

    /** The sum of the setpoints in force on answering units, and on those that are steered blind. */
    double allocatedWatts() {
        return absentees.isBlind() ? allocatedWatts : allocatedWatts + absentees.deafWatts();
    }

    /** The most that the pool can deliver in the direction of the sign, while what is held lasts. */
    double availableWatts(int sign) {
        return sign * (absentees.heldWatts() + absentees.deafWatts()) + (sign > 0 ? upWatts : downWatts);
    }

    /** Some unit cannot wait for the next round of renewals. */
    boolean isUrgent() {
        return urgent;
    }
}
