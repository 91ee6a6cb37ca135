package tidewell.catalog.directory;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.PageRows;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/** The whole catalog at one version. Immutable, so that long work can read it away from the loop. */
public record CatalogContents(Directory directory, Map<PageKey, Page> pages) {
    public static final int PAGE_SLOTS = 1024;

    public record PageKey(String pool, int index) {}

    public static CatalogContents founding(List<NodeAddress> founders) {
        return new CatalogContents(Directory.founding(founders), Map.of());
    }

    public Optional<Page> page(String pool, int index) {
        return Optional.ofNullable(pages.get(new PageKey(pool, index)));
    }

    /** The pool's units by rising slot, decoded a page at a time. */
    public Stream<FoundUnit> units(PoolRow pool, int fromSlot) {
        String name = pool.getSettings().getName();
        return IntStream.range(fromSlot / PAGE_SLOTS, pool.getPageVersionsCount())
                .mapToObj(index -> page(name, index).orElseThrow())
                .flatMap(CatalogContents::rows)
                .filter(row -> row.getUnit().getSlot() >= fromSlot)
                .map(row -> FoundUnit.newBuilder().setPool(name).setRow(row).build());
    }

    public Stream<FoundUnit> units() {
        return directory.poolRows().stream().flatMap(pool -> units(pool, 0));
    }

    /** The page with only a shard's rows, under that shard's name. */
    public static Page partOf(Page page, Shard shard) {
        List<ByteString> rows = encodedRows(page);
        var part = PageRows.newBuilder();
        IntStream.range(0, rows.size())
                .filter(row -> Shards.owns(shard, page.getIndex() * PAGE_SLOTS + row))
                .forEach(row -> part.addRows(rows.get(row)));
        return page.toBuilder()
                .setPool(Shards.group(page.getPool(), shard.getNumber()))
                .setRows(part.build().toByteString())
                .build();
    }

    public static Stream<UnitRow> rows(Page page) {
        return encodedRows(page).stream().map(bytes -> CatalogCodec.decode(UnitRow.parser(), bytes));
    }

    public static List<ByteString> encodedRows(Page page) {
        return CatalogCodec.decode(PageRows.parser(), page.getRows()).getRowsList();
    }

    public CatalogContents with(Delta delta) {
        var newPages = new HashMap<>(pages);
        delta.getPagesList().forEach(page -> newPages.put(new PageKey(page.getPool(), page.getIndex()), page));
        return new CatalogContents(directory.with(delta), newPages);
    }

    /** Everything, in an order that is the same on every replica. */
    Delta all() {
        var delta = directory.since(0).toBuilder();
        for (var pool : directory.poolRows()) {
            for (int index = 0; index < pool.getPageVersionsCount(); index++) {
                delta.addPages(page(pool.getSettings().getName(), index).orElseThrow());
            }
        }
        return delta.build();
    }
}
