package tidewell.catalog.edit;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.HeapRoom;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.Poll;

/** Refuses a change that gives a node more units or logs than its heap has room for. A node that is away looks after itself. */
final class HeapCheck {
    private HeapCheck() {}

    static void check(CatalogDraft draft, NodeCensus census) {
        Map<Integer, HeapRoom> before = HeapRoom.byNode(draft.base().directory());
        new TreeMap<>(HeapRoom.byNode(draft.directory())).forEach((node, room) -> {
            long heapBytes =
                    census.polls().getOrDefault(node, Poll.getDefaultInstance()).getHeapBytes();
            if (heapBytes > 0
                    && room.neededBytes()
                            > Math.max(
                                    heapBytes,
                                    before.getOrDefault(node, HeapRoom.NONE).neededBytes())) {
                throw RequestTally.refusal(
                        0,
                        String.format(
                                Locale.ROOT,
                                "node %d would hold %s, for which its heap of %,d MB has no room. %s, or spread the pools and their shards over more nodes.",
                                node,
                                room.contents(),
                                heapBytes >> 20,
                                room.remedy()));
            }
        });
    }
}
