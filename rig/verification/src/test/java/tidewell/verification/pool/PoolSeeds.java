package tidewell.verification.pool;

import tidewell.verification.Seeds;

/** The runs that the tests of all five promises share. */
final class PoolSeeds {
    static final Seeds RUNS = Seeds.run("pool", PoolWorld::run, 300);

    private PoolSeeds() {}
}
