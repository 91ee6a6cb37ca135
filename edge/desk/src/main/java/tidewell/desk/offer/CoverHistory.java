package tidewell.desk.offer;

import java.io.Reader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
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
    private record Quarter(Covered up, Covered down, int minutes) {
        Quarter with(Quarter other) {
            return new Quarter(up.atMost(other.up), down.atMost(other.down), minutes | other.minutes);
        }

        Covered toward(Way way) {
            return way == Way.UP ? up : down;
        }
    }

    private final NavigableMap<Long, Quarter> quarters;

    // Of all rows that were read.
    private final Map<Way, Covered> leastHeld = new EnumMap<>(Way.class);
    private final Map<Way, Covered> newestInTime = new EnumMap<>(Way.class);
    private long newestSecond = Long.MIN_VALUE;

    private final Map<Way, PastFleet> fleet = new EnumMap<>(Way.class);

    /** For a series whose conditions are not known. */
    public CoverHistory() {
        this(PastConditions.NONE, Map.of());
    }

    /** @param ratedKw today's active units' */
    public CoverHistory(PastConditions conditions, Map<Way, Double> ratedKw) {
        this(new TreeMap<>());
        for (Way way : Way.values()) {
            fleet.put(way, new PastFleet(conditions, way, ratedKw.getOrDefault(way, 0.0)));
        }
    }

    private CoverHistory(NavigableMap<Long, Quarter> quarters) {
        this.quarters = quarters;
    }

    /** Adds a series of any step. Rows without figures are passed over, and so are those of a pool that lacked its units. */
    public void read(String source, Reader series) {
        Table.read(source, series, COLUMNS, row -> {
            if (row.has("firm_up_kw")) {
                long second = Moments.read(row, "time", Optional.empty()).getEpochSecond();
                if (fleet.values().stream().noneMatch(past -> past.wasAway(second))) {
                    add(row, second);
                }
            }
        });
    }

    private void add(Table row, long second) {
        int within = Math.floorMod(second, Award.QUARTER_SECONDS);
        quarters.merge(
                second - within,
                new Quarter(covered(row, Way.UP, second), covered(row, Way.DOWN, second), 1 << (within / 60)),
                Quarter::with);
        for (Way way : Way.values()) {
            leastHeld.merge(way, dated(held(row, way), way, second), Covered::atMost);
            if (second >= newestSecond) {
                newestInTime.put(way, dated(inTime(row, way), way, second));
            }
        }
        newestSecond = Math.max(newestSecond, second);
    }

    private Covered covered(Table row, Way way, long second) {
        return dated(held(row, way).atMost(inTime(row, way)), way, second);
    }

    private Covered dated(Power had, Way way, long second) {
        PastFleet past = Objects.requireNonNull(fleet.get(way));
        return new Covered(had, past.withoutThoseThatLeft(had, second), past.allowedShare(second));
    }

    private static Power held(Table row, Way way) {
        double firmKw = kw(row, "firm", way);
        double lastingKw = kw(row, "lasting", way);
        return new Power(
                Math.min(firmKw, lastingKw), lastingKw < SAME_SHARE * firmKw ? Power.Cause.CHARGE : Power.Cause.POWER);
    }

    private static Power inTime(Table row, Way way) {
        return new Power(kw(row, "in_time", way), Power.Cause.SPEED);
    }

    private static double kw(Table row, String figure, Way way) {
        return row.number(figure + "_" + Words.of(way) + "_kw");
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

    /** When its last quarter-hour with figures began. */
    public Optional<Instant> newest() {
        return Optional.ofNullable(quarters.lastEntry()).map(last -> Instant.ofEpochSecond(last.getKey()));
    }

    /** The least at any time. Speed is taken as it is now, since a new pool has yet to show its own. */
    Optional<Power> lowest(Way way, double allowedShare) {
        return Stream.of(leastHeld, newestInTime)
                .flatMap(byWay -> Stream.ofNullable(byWay.get(way)))
                .map(covered -> covered.todayUnder(allowedShare))
                .reduce(Power::atMost);
    }

    /** Empty unless all of the block is known. */
    Optional<Power> in(Block block, Way way) {
        return in(block, way, Covered::power);
    }

    /** The same without the units that have left, had the grid allowed the pool no more than this share of its ratings. */
    Optional<Power> forToday(Block block, Way way, double allowedShare) {
        return in(block, way, covered -> covered.todayUnder(allowedShare));
    }

    private Optional<Power> in(Block block, Way way, Function<Covered, Power> figure) {
        var known = new ArrayList<Power>();
        for (long second : block.quarters().toArray()) {
            Quarter quarter = quarters.get(second);
            if (quarter == null || Integer.bitCount(quarter.minutes) < LEAST_MINUTES) {
                return Optional.empty();
            }
            known.add(figure.apply(quarter.toward(way)));
        }
        return known.stream().reduce(Power::atMost);
    }
}
