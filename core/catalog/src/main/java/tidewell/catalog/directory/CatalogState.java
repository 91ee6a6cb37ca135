package tidewell.catalog.directory;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.catalog.wire.ChangePart;
import tidewell.catalog.wire.Delta;
import tidewell.protocol.StateMachine;

/**
 * The catalog's replicated state. The log holds finished rows and never requests, so replicas need not agree on how
 * to judge a request or where to place a pool.
 */
public final class CatalogState implements StateMachine {
    /** Hears of each applied entry, and whether it completed a change. A snapshot counts as an empty entry. */
    public interface Listener {
        void applied(ByteString entry, boolean changed);
    }

    /** An entry that changes nothing, in any release: it follows on from no version. */
    public static final ByteString TRACE =
            entries(Delta.newBuilder().setSince(-1).build()).getFirst();

    private final CatalogContents founding;
    private final Listener listener;
    /** The entries of a change whose last part has not come. The first part of the next change discards them. */
    private final List<ByteString> staged = new ArrayList<>();

    private CatalogContents contents;
    private long steps;

    public CatalogState(CatalogContents founding, Listener listener) {
        this.founding = founding;
        this.contents = founding;
        this.listener = listener;
    }

    /** The entries that make this change. They must be proposed in order, in one term, with no others between. */
    public static List<ByteString> entries(Delta delta) {
        var parts = CatalogCodec.split(delta.toByteString());
        return IntStream.range(0, parts.size())
                .mapToObj(index -> ChangePart.newBuilder()
                        .setFormat(CatalogCodec.FORMAT)
                        .setIndex(index)
                        .setLast(index == parts.size() - 1)
                        .setDelta(parts.get(index))
                        .build()
                        .toByteString())
                .toList();
    }

    public CatalogContents contents() {
        return contents;
    }

    /** Rises with each entry and snapshot that is applied. */
    public long steps() {
        return steps;
    }

    @Override
    public void appended(long term, ByteString entry) {}

    @Override
    public void apply(long term, ByteString entry) {
        long before = contents.directory().version();
        take(entry);
        steps++;
        listener.applied(entry, contents.directory().version() > before);
    }

    @Override
    public List<ByteString> snapshot() {
        var chunks = new ArrayList<>(entries(contents.all()));
        chunks.addAll(staged);
        return chunks;
    }

    @Override
    public void restore(List<ByteString> chunks) {
        contents = founding;
        chunks.forEach(this::take);
        steps++;
        listener.applied(ByteString.EMPTY, true);
    }

    private void take(ByteString entry) {
        var part = part(entry);
        if (part.getIndex() == 0) {
            staged.clear();
        }
        if (part.getIndex() != staged.size()) {
            return;
        }
        staged.add(entry);
        if (part.getLast()) {
            var pieces = staged.stream().map(each -> part(each).getDelta()).toList();
            staged.clear();
            var delta = CatalogCodec.decode(Delta.parser(), ByteString.copyFrom(pieces));
            // A change that was worked out from any other version is void.
            if (delta.getSince() == contents.directory().version()) {
                contents = contents.with(delta);
            }
        }
    }

    private static ChangePart part(ByteString entry) {
        var part = CatalogCodec.decode(ChangePart.parser(), entry);
        if (!CatalogCodec.isReadable(part.getFormat())) {
            throw new IllegalStateException("The catalog's log has format %d, and this node reads up to %d: upgrade it"
                    .formatted(part.getFormat(), CatalogCodec.FORMAT));
        }
        return part;
    }
}
