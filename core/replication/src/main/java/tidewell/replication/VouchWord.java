package tidewell.replication;

import java.util.List;

/**
 * What a person says to end a replica's wait. Every word says that the disk was neither replaced nor restored.
 *
 * @param gone these nodes will never bring their logs back
 * @param acceptsDamage a log that is known to have lost entries may go on without them
 */
public record VouchWord(List<Integer> gone, boolean acceptsDamage) {
    public static final VouchWord FOR_THE_DISK = new VouchWord(List.of(), false);
}
