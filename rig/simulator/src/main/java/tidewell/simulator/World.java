package tidewell.simulator;

import java.util.random.RandomGenerator;

/**
 * What a fleet's parts share. Only the delays of what the dispatcher sends are drawn from {@code downlinkRandom}, so
 * two dispatchers that run the same seed meet the same drops, baselines and noise.
 */
record World(long seed, Timeline timeline, Network network, History history, RandomGenerator downlinkRandom) {}
