package tidewell.dispatch.shares;

/** Tells a share that falls with its pool's target from one whose load has gone to other shards. */
final class ShareMoves {
    private long shareWatts;
    private long poolWatts;

    /** Takes the next share, and says how much of the last one is now another shard's. */
    double movedWatts(long nextShareWatts, long nextPoolWatts) {
        int sign = Long.signum(shareWatts);
        double keptPart = poolWatts == 0 ? 1 : Math.min(1, (double) nextPoolWatts / (double) poolWatts);
        double watts = keptPart <= 0 ? 0 : sign * (keptPart * (double) shareWatts - (double) nextShareWatts);
        shareWatts = nextShareWatts;
        poolWatts = nextPoolWatts;
        return Math.max(0, watts);
    }
}
