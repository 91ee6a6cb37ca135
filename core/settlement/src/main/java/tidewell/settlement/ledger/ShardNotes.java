package tidewell.settlement.ledger;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.protocol.Shards;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.ShardHeads;

/** The heads of a pool's shards, as its own chain notes them. One goes back only with a shard that was restored. */
public final class ShardNotes {
    private ShardNotes() {}

    /** What to ask of the coordinator. The shards must have answered after the notes were read. */
    public static ShardHeads request(List<ShardHead> noted, List<ShardHead> answers) {
        var request = ShardHeads.newBuilder();
        for (ShardHead answer : answers) {
            request.addShards(answer.toBuilder().clearRestored());
            noted.stream()
                    .filter(head -> answer.getRestored()
                            && head.getName().equals(answer.getName())
                            && head.getSegments() >= answer.getSegments()
                            && !head.getHead().equals(answer.getHead()))
                    .forEach(request::addLost);
        }
        return request.build();
    }

    /** One request that does for both. */
    static ShardHeads joined(ShardHeads earlier, ShardHeads later) {
        List<String> wentBack =
                later.getLostList().stream().map(ShardHead::getName).toList();
        Predicate<ShardHead> outdated = head -> wentBack.contains(head.getName());
        return ShardHeads.newBuilder()
                .addAllShards(latest(without(earlier.getShardsList(), outdated), later.getShardsList()))
                .addAllLost(latest(without(earlier.getLostList(), outdated), later.getLostList()))
                .build();
    }

    /** The notes once the request is met. */
    static List<ShardHead> after(List<ShardHead> noted, ShardHeads request) {
        return latest(without(noted, request.getLostList()::contains), request.getShardsList());
    }

    private static List<ShardHead> without(List<ShardHead> heads, Predicate<ShardHead> unwanted) {
        return heads.stream().filter(unwanted.negate()).toList();
    }

    public static boolean meet(List<ShardHead> noted, ShardHeads request) {
        return after(noted, request).equals(noted);
    }

    /** The later head of each shard in either list, by the shards' numbers. */
    private static List<ShardHead> latest(List<ShardHead> noted, List<ShardHead> others) {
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
