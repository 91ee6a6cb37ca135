package tidewell.catalog.edit;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.protocol.saved.SavedFleet;

/** A catalog in memory, which judges a restore's requests by the cluster's own rules before the cluster is given any. */
public final class RestorePreview {
    private static final NodeCensus NOTHING_HEARD = new NodeCensus(0, Map.of(), Map.of(), Map.of(), List.of());

    private final long nowMicros;
    private CatalogContents contents;

    /** @param nodes how many can hold a replica */
    public RestorePreview(int nodes, SavedFleet running) {
        nowMicros = running.getSavedUs();
        contents = CatalogContents.founding(IntStream.range(0, nodes)
                .mapToObj(id -> new NodeAddress(id, "", 0, 0, 0))
                .toList());
        apply(CatalogRequest.newBuilder().setRestore(running));
    }

    /** Throws the refusal that the catalog would give. */
    public void apply(CatalogRequest.Builder request) {
        if (!request.hasRestore()) {
            request.getSignatureBuilder().setAskedUs(nowMicros);
        }
        var draft = new CatalogDraft(contents);
        var _ = RequestHandler.judge(request.build(), draft, NOTHING_HEARD, 1);
        draft.delta().ifPresent(delta -> contents = contents.with(delta));
    }
}
