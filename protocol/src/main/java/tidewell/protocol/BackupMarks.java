package tidewell.protocol;

import tidewell.protocol.saved.BackupMark;

/** Tells whether a backup's fleet is newer than the one that a restore gave a cluster. */
public final class BackupMarks {
    private BackupMarks() {}

    /**
     * One that was taken since that restore has its leap, and knows nothing that the cluster lacks. Of two that differ
     * and bear the same time, as those of 0.4.0 can, either may be the newer.
     */
    public static boolean mayKnowMore(BackupMark backup, BackupMark filledFrom) {
        return backup.getLeap() < filledFrom.getLeap()
                && backup.getSavedUs() >= filledFrom.getSavedUs()
                && (backup.getSavedUs() > filledFrom.getSavedUs()
                        || !backup.getFleetHash().equals(filledFrom.getFleetHash()));
    }
}
