package tidewell.desk.record.http;

/**
 * What a restore must know of a log before it writes to it.
 *
 * @param lost it is blank, and should not be
 * @param restoredFrom the hash of the segment that it carried on from, or empty
 * @param whole the replica that answers holds every sealed segment
 * @param segments how many it has sealed or carried on from
 */
public record LogState(boolean blank, boolean lost, String restoredFrom, boolean whole, long segments) {}
