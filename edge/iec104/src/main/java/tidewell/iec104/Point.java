package tidewell.iec104;

import tidewell.dispatch.status.Condition;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.AnnouncedBaseline;
import tidewell.protocol.log.PoolSettings;

/** The information objects of a pool. Their addresses and units here are the standard ones, which a point table may replace. */
enum Point {
    SETPOINT(1, Kind.COMMAND, "kW", "The pool's target"),
    DELIVERY(101, Kind.SIGNED, "kW", "Metered power less the baseline"),
    POWER(102, Kind.SIGNED, "kW", "Metered power"),
    BASELINE(103, Kind.SIGNED, "kW", "What the units would do anyway, and the energy schedule"),
    ECHO(104, Kind.SIGNED, "kW", "The last accepted setpoint"),
    SHORTFALL(105, Kind.SIGNED, "kW", "The part of the setpoint that will not be met"),
    BASELINE_AHEAD(106, Kind.SIGNED, "kW", "The baseline that is declared for baseline_lead_s from now"),
    AVAILABLE_UP(111, Kind.PLAIN, "kW", "Usable power upward"),
    AVAILABLE_DOWN(112, Kind.PLAIN, "kW", "Usable power downward"),
    FIRM_UP(113, Kind.PLAIN, "kW", "Power upward after losing the worst failure domain"),
    FIRM_DOWN(114, Kind.PLAIN, "kW", "Power downward after losing the worst failure domain"),
    ENERGY_UP(115, Kind.PLAIN, "kWh", "Energy that can be given"),
    ENERGY_DOWN(116, Kind.PLAIN, "kWh", "Energy that can be taken"),
    GRADIENT_UP(117, Kind.PLAIN, "kW/min", "How fast the pool can rise from rest, over its deadline"),
    GRADIENT_DOWN(118, Kind.PLAIN, "kW/min", "How fast it can fall"),
    UNITS_ANSWERING(121, Kind.PLAIN, "", "Units that are reporting"),
    HEARTBEAT(122, Kind.PLAIN, "s", "Counts seconds from 0 to 59 while the pool is read"),
    READY(201, Kind.STATUS, "", "This node can take the pool's setpoints"),
    SHORT(202, Kind.STATUS, "", "A recent setpoint will not be met"),
    UNCONFIRMED(203, Kind.STATUS, "", "A recent setpoint cannot be shown to be met"),
    OPERATOR_SILENT(204, Kind.STATUS, "", "Setpoints have stopped and the pool is ramping to zero"),
    COVER_LOST(205, Kind.STATUS, "", "The reserve would not cover the worst failure domain"),
    AWAITING_METERS(206, Kind.STATUS, "", "Delivery is not known yet: late readings are awaited"),
    ALARM(207, Kind.STATUS, "", "The pool has an alarm"),
    CRITICAL(208, Kind.STATUS, "", "That alarm is critical"),
    STOPPED(209, Kind.STATUS, "", "The control room has stopped the pool"),
    MANUAL(210, Kind.STATUS, "", "The control room steers the pool by hand");

    enum Kind {
        COMMAND,
        /** A power in the pool's sign convention. */
        SIGNED,
        PLAIN,
        STATUS
    }

    final int address;
    final Kind kind;
    final String unit;
    final String meaning;

    Point(int address, Kind kind, String unit, String meaning) {
        this.address = address;
        this.kind = kind;
        this.unit = unit;
        this.meaning = meaning;
    }

    /** In the point's unit, positive for upward regulation. A status is 0 or 1. */
    double in(Feed feed, PoolSettings pool, long readMillis) {
        double deadlineMinutes = pool.getDeadlineMs() / 60e3;
        var figures = feed.figures();
        return switch (this) {
            case SETPOINT, ECHO -> feed.targetWatts() / 1e3;
            case DELIVERY -> figures.deliveredWatts() / 1e3;
            case POWER -> (figures.deliveredWatts() + figures.baselineWatts()) / 1e3;
            case BASELINE -> figures.baselineWatts() / 1e3;
            case BASELINE_AHEAD ->
                figures.announced().map(AnnouncedBaseline::watts).orElse(0L) / 1e3;
            case SHORTFALL -> feed.shortWatts() / 1e3;
            case AVAILABLE_UP -> figures.up().usableWatts() / 1e3;
            case AVAILABLE_DOWN -> figures.down().usableWatts() / 1e3;
            case FIRM_UP -> Math.max(0, figures.up().firmWatts()) / 1e3;
            case FIRM_DOWN -> Math.max(0, figures.down().firmWatts()) / 1e3;
            case ENERGY_UP -> figures.up().energyWattHours() / 1e3;
            case ENERGY_DOWN -> figures.down().energyWattHours() / 1e3;
            case GRADIENT_UP -> figures.up().inTimeWatts() / 1e3 / deadlineMinutes;
            case GRADIENT_DOWN -> figures.down().inTimeWatts() / 1e3 / deadlineMinutes;
            case UNITS_ANSWERING -> figures.answering();
            case HEARTBEAT -> Math.floorMod(Math.floorDiv(readMillis, 1_000), 60);
            case READY -> bit(feed.ready());
            case SHORT -> bit(feed.conditions().contains(Condition.SHORT));
            case UNCONFIRMED -> bit(feed.conditions().contains(Condition.UNCONFIRMED) || feed.awaitingMeters());
            case AWAITING_METERS -> bit(feed.awaitingMeters());
            case ALARM -> bit(feed.alarm().isPresent());
            case CRITICAL ->
                bit(feed.alarm().filter(Alarm.Severity.CRITICAL::equals).isPresent());
            case OPERATOR_SILENT -> bit(feed.conditions().contains(Condition.OPERATOR_SILENT));
            case STOPPED -> bit(feed.conditions().contains(Condition.STOPPED));
            case MANUAL -> bit(feed.conditions().contains(Condition.MANUAL));
            case COVER_LOST ->
                bit(feed.conditions().contains(Condition.UNCOVERED)
                        || feed.conditions().contains(Condition.UNTESTED));
        };
    }

    private static int bit(boolean on) {
        return on ? 1 : 0;
    }
}
