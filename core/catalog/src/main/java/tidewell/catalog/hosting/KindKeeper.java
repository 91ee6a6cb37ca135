package tidewell.catalog.hosting;

import java.util.List;
import java.util.TreeMap;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;

/** On the catalog's leader: stores what the nodes' polls say that their pools have newly measured of the hardware. */
public final class KindKeeper {
    /** Each change is synced on every node, and nothing waits for this one. */
    public static final long GAP_MILLIS = 60_000;

    private long dueMillis;

    public KindKeeper(long nowMillis) {
        dueMillis = nowMillis + GAP_MILLIS;
    }

    static List<KindFinding> storedIn(Directory directory) {
        return directory.originRow().map(NodeRow::getKindsList).orElse(List.of());
    }

    public void step(CatalogDraft draft, NodeCensus census) {
        Directory directory = draft.base().directory();
        if (census.nowMillis() < dueMillis || directory.originRow().isEmpty()) {
            return;
        }
        List<KindFinding> news = new TreeMap<>(census.polls())
                .values().stream().flatMap(poll -> poll.getKindsList().stream()).toList();
        if (news.isEmpty()) {
            return;
        }
        dueMillis = census.nowMillis() + GAP_MILLIS;
        List<KindFinding> next = Findings.of(storedIn(directory)).with(news).all();
        if (!next.equals(storedIn(directory))) {
            draft.node(directory.originRow().orElseThrow().getId()).clearKinds().addAllKinds(next);
        }
    }
}
