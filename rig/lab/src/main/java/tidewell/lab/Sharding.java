package tidewell.lab;

/**
 * How a pool of the lab is laid out.
 *
 * @param shards 0 for one log
 * @param splitAtSeconds when one log is split into them, or negative if it has them from the start
 * @param crowded its nodes have hundreds of other pools, so its ticks are 400 ms long and its leader holds all its links
 */
record Sharding(int shards, int machines, double splitAtSeconds, boolean crowded) {
    static final Sharding ONE_LOG = new Sharding(0, Group.REPLICAS, -1, false);
    static final Sharding CROWDED = new Sharding(0, Group.REPLICAS, -1, true);

    static Sharding of(int shards, int machines, double splitAtSeconds) {
        return shards <= 1 ? ONE_LOG : new Sharding(shards, Math.max(Group.REPLICAS, machines), splitAtSeconds, false);
    }
}
