package tidewell.protocol;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;

/** How many shards a pool has, what they are called, and which slots each owns. */
public final class Shards {
    /** The number that stands for a pool's own log, where a shard's is expected. */
    public static final int NONE = -1;

    /** One log saves a commit and a hop for every target, and is kept for as long as it can carry units of real hardware. */
    public static final int MAX_UNITS_IN_ONE_LOG = 50_000;

    /** Enough for the largest pool, and their addresses fit the 2 KiB that a unit allows for a Welcome. */
    public static final int MAX_AT_ONCE = 47;

    /** Whichever log or node refuses a unit, it says the same, so that the answer tells a stranger nothing. */
    public static final String NOT_ENROLLED = "not enrolled in this pool, or not this client's unit";

    /** The load of a shard is shifted to it, or away from it, over this time. */
    public static final int SHIFTING_MILLIS = 10_000;

    /** With this many, each is a failure domain of the reserve. A pool that is split by its size has at least as many. */
    public static final int LEAST_TO_SPARE_ONE = 5;

    private static final int UNITS_PER_NEW_SHARD = 43_000;

    /** No pool's name has it, and it is safe in a folder's name and in a URL. */
    private static final char SEPARATOR = '~';

    private static final Shard ALL_SLOTS = Shard.newBuilder().setModulus(1).build();

    private static final List<Shard.Stage> STAGES = List.of(
            Shard.Stage.WAITING, Shard.Stage.DRAINING, Shard.Stage.RELEASED, Shard.Stage.CLOSED, Shard.Stage.OWNING);

    private Shards() {}

    /** The part of the pool's slots that a log has, and has not closed for an heir. */
    public static double ownedShare(PoolSettings log) {
        double handedShare = heirsOf(log).stream()
                .filter(Shards::isClosed)
                .mapToDouble(heir -> 1.0 / heir.getModulus())
                .sum();
        return Math.max(0, 1.0 / slotsOf(log).getModulus() - handedShare);
    }

    /** The shards that a pool of this size should have. It is 1 for a pool that needs none beside its own log. */
    public static int countFor(int units) {
        return units <= MAX_UNITS_IN_ONE_LOG
                ? 1
                : Math.min(
                        MAX_AT_ONCE, primeFrom(Math.max(LEAST_TO_SPARE_ONE, Math.ceilDiv(units, UNITS_PER_NEW_SHARD))));
    }

    /** Fleets are often listed maker by maker in turn, and only a prime count gives every shard all of them. */
    private static int primeFrom(int least) {
        return BigInteger.valueOf(least - 1L).nextProbablePrime().intValueExact();
    }

    /** The name of a shard's Raft group, folders and chain. For {@link #NONE} it is the pool's. */
    public static String group(String pool, int number) {
        return number == NONE ? pool : pool + SEPARATOR + number;
    }

    public static boolean isShard(String group) {
        return group.indexOf(SEPARATOR) >= 0;
    }

    public static String poolOf(String group) {
        int at = group.indexOf(SEPARATOR);
        return at < 0 ? group : group.substring(0, at);
    }

    public static int numberOf(String group) {
        int at = group.indexOf(SEPARATOR);
        return at < 0 ? NONE : Integer.parseInt(group, at + 1, group.length(), 10);
    }

    /** The slots that the log with these settings numbers from 0. */
    public static Shard slotsOf(PoolSettings settings) {
        return settings.hasShard() ? settings.getShard() : ALL_SLOTS;
    }

    /** The shards that the log with these settings has been split into. */
    public static List<Shard> heirsOf(PoolSettings settings) {
        return settings.hasShard() || settings.getShardsCount() == 0
                ? settings.getHeirsList()
                : settings.getShardsList().stream()
                        .filter(shard -> shard.getParent() == NONE)
                        .toList();
    }

    /** Whether any of the pool's shards has yet to take its units over. */
    public static boolean isBeingSplit(PoolSettings pool) {
        return pool.getShardsList().stream().anyMatch(shard -> shard.getStage() != Shard.Stage.OWNING);
    }

    /** Whether they are one shard, at any stages. */
    public static boolean areSame(Shard one, Shard other) {
        return one.getNumber() == other.getNumber()
                && one.getModulus() == other.getModulus()
                && one.getResidue() == other.getResidue()
                && one.getInheritedSlots() == other.getInheritedSlots();
    }

    /** Whether the one has come further in its handover. */
    public static boolean isFurther(Shard one, Shard other) {
        return STAGES.indexOf(one.getStage()) > STAGES.indexOf(other.getStage());
    }

    /** Whether the epoch is set that parts its record from its parent's. */
    public static boolean isClosed(Shard shard) {
        return shard.getStage() == Shard.Stage.CLOSED || shard.getStage() == Shard.Stage.OWNING;
    }

    /** Every shard that a log's settings speak of. */
    public static Stream<Shard> knownTo(PoolSettings log) {
        return log.hasShard()
                ? Stream.concat(Stream.of(log.getShard()), log.getHeirsList().stream())
                : log.getShardsList().stream();
    }

    /** What a log's settings say of this shard. */
    public static Optional<Shard> entryOf(Shard shard, PoolSettings log) {
        return knownTo(log).filter(known -> areSame(known, shard)).findAny();
    }

    public static boolean owns(Shard shard, int poolSlot) {
        return poolSlot % shard.getModulus() == shard.getResidue();
    }

    public static int localSlot(Shard shard, int poolSlot) {
        return poolSlot / shard.getModulus();
    }

    public static int poolSlot(Shard shard, int localSlot) {
        return localSlot * shard.getModulus() + shard.getResidue();
    }

    /** How many of a pool's first slots are the shard's. */
    public static int slotsAmong(Shard shard, int poolSlots) {
        return Math.ceilDiv(poolSlots - shard.getResidue(), shard.getModulus());
    }
}
