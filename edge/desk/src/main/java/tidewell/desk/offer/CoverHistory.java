package tidewell.desk.offer;

import java.io.Reader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.common.Moments;
import tidewell.common.Table;
import tidewell.common.Words;
import tidewell.protocol.Award;

/** The largest award that a pool would have covered throughout each quarter-hour, as its series shows. */
public final class CoverHistory {
    /** A quarter-hour needs figures in so many of its minutes. A failover leaves only seconds out. */
    private static final int LEAST_MINUTES = 13;

    /** Lasting power is never above firm power, and differs from it by this much for a few empty batteries. */
    private static final double SAME_SHARE = 0.98;

    private static final List<String> COLUMNS = List.of(
            "time",
            "firm_up_kw",
            "firm_down_kw",
            "in_time_up_kw",
            "in_time_down_kw",
            "lasting_up_kw",
            "lasting_down_kw");

    /** @param minutes a bit for each that has figures */
    private record Quarter(Power up, Power down, int minutes) {
        Quarter with(Quarter other) {
            return new Quarter(up.atMost(other.up), down.atMost(other.down), minutes | other.minutes);
        }

        Power toward(Way way) {
            return way == Way.UP ? up : down;
        }
    }

    private final NavigableMap<Long, Quarter> quarters;

    public CoverHistory() {
        this(new TreeMap<>());
    }

    private CoverHistory(NavigableMap<Long, Quarter> quarters) {
        this.quarters = quarters;
    }

    /** Adds a series of any step. Rows without figures are passed over. */
    public void read(String source, Reader series) {
        Table.read(source, series, COLUMNS, row -> {
            if (row.has("firm_up_kw")) {
                long second = Moments.read(row, "time", Optional.empty()).getEpochSecond();
                int within = Math.floorMod(second, Award.QUARTER_SECONDS);
                quarters.merge(
                        second - within,
                        new Quarter(covered(row, Way.UP), covered(row, Way.DOWN), 1 << (within / 60)),
                        Quarter::with);
            }
        });
    }

    private static Power covered(Table row, Way way) {
        String suffix = "_" + Words.of(way) + "_kw";
        double firmKw = row.number("firm" + suffix);
        double lastingKw = row.number("lasting" + suffix);
        return new Power(
                        Math.min(firmKw, lastingKw),
                        lastingKw < SAME_SHARE * firmKw ? Power.Cause.CHARGE : Power.Cause.POWER)
                .atMost(new Power(row.number("in_time" + suffix), Power.Cause.SPEED));
    }

    /** The quarter-hours that lie wholly in this time, which has at least one. */
    CoverHistory between(Instant from, Instant until) {
        return new CoverHistory(
                quarters.subMap(from.getEpochSecond(), true, until.getEpochSecond() - Award.QUARTER_SECONDS, true));
    }

    /** How many minutes have figures. */
    public int minutes() {
        return quarters.values().stream()
                .mapToInt(quarter -> Integer.bitCount(quarter.minutes))
                .sum();
    }

    Optional<Instant> oldest() {
        return Optional.ofNullable(quarters.firstEntry()).map(first -> Instant.ofEpochSecond(first.getKey()));
    }

    /** When its last quarter-hour with figures began. */
    public Optional<Instant> newest() {
        return Optional.ofNullable(quarters.lastEntry()).map(last -> Instant.ofEpochSecond(last.getKey()));
    }

    /** The least in any of its figures. */
    Optional<Power> lowest(Way way) {
        return quarters.values().stream().map(quarter -> quarter.toward(way)).reduce(Power::atMost);
    }

    /** Empty unless all of the block is known. */
    Optional<Power> in(Block block, Way way) {
        var known = new ArrayList<Power>();
        for (long second : block.quarters().toArray()) {
            Quarter quarter = quarters.get(second);
            if (quarter == null || Integer.bitCount(quarter.minutes) < LEAST_MINUTES) {
                return Optional.empty();
            }
            known.add(quarter.toward(way));
        }
        return known.stream().reduce(Power::atMost);
    }
}
