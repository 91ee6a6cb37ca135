package tidewell.settlement.ledger;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.protocol.Shards;
import tidewell.settlement.wire.ShardHead;

/** The heads of a pool's shards, as its own chain notes them. None ever goes back. */
public final class ShardNotes {
    private ShardNotes() {}

    /** The later head of each shard in either list, by the shards' numbers. */
    public static List<ShardHead> latest(List<ShardHead> noted, List<ShardHead> others) {
        var byNumber = new TreeMap<Integer, ShardHead>();
        Stream.concat(noted.stream(), others.stream())
                .forEach(head -> byNumber.merge(
                        Shards.numberOf(head.getName()),
                        head,
                        (first, second) -> second.getSegments() > first.getSegments() ? second : first));
        return List.copyOf(byNumber.values());
    }

    public static boolean cover(List<ShardHead> noted, List<ShardHead> wanted) {
        return latest(noted, wanted).equals(noted);
    }
}
