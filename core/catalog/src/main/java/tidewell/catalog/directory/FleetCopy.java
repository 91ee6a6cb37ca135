package tidewell.catalog.directory;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;

/** Reads the whole fleet at one version of the catalog, a few pages at a time. Pages that change meanwhile are read again. */
public final class FleetCopy {
    private static final int MAX_ROUNDS = 20;

    /** The catalog, as one node reaches it. */
    public interface Source {
        /** With every change that was confirmed before the call. */
        Directory current() throws InterruptedException;

        /** At least a page, unless the pool ends before. */
        List<FoundUnit> units(String pool, int fromSlot) throws InterruptedException;
    }

    /** Rows that were read when the page had this version or a later one. */
    private record Rows(long version, List<ByteString> encoded) {}

    private final Source source;
    private final Map<CatalogContents.PageKey, Rows> pages = new HashMap<>();

    private FleetCopy(Source source) {
        this.source = source;
    }

    /** Empty if the units never stopped changing for long enough. */
    public static Optional<SavedFleet.Builder> read(Source source) throws InterruptedException {
        var copy = new FleetCopy(source);
        for (int round = 0; round < MAX_ROUNDS; round++) {
            Directory directory = source.current();
            List<PoolRow> pools =
                    directory.poolRows().stream().filter(Directory::isPool).toList();
            boolean stale = false;
            for (PoolRow pool : pools) {
                stale |= copy.refresh(pool);
            }
            if (!stale) {
                var fleet = SavedFleet.newBuilder()
                        .setVersion(directory.version())
                        .addAllPools(pools.stream().map(copy::saved).toList());
                pools.stream()
                        .filter(PoolRow::hasFilledFrom)
                        .forEach(pool -> fleet.putFilledFrom(pool.getSettings().getName(), pool.getFilledFrom()));
                return Optional.of(fleet);
            }
        }
        return Optional.empty();
    }

    /** Says whether there was anything to read. */
    private boolean refresh(PoolRow pool) throws InterruptedException {
        boolean stale = false;
        for (int first = 0; first < pool.getPageVersionsCount(); first++) {
            Rows held = pages.get(key(pool, first));
            if (held == null || held.version() != pool.getPageVersions(first)) {
                stale = true;
                keep(pool, first, source.units(pool.getSettings().getName(), first * CatalogContents.PAGE_SLOTS));
            }
        }
        return stale;
    }

    private void keep(PoolRow pool, int first, List<FoundUnit> units) {
        for (int index = first; index < pool.getPageVersionsCount(); index++) {
            int from = (index - first) * CatalogContents.PAGE_SLOTS;
            int to = from + Math.min(CatalogContents.PAGE_SLOTS, pool.getSlots() - index * CatalogContents.PAGE_SLOTS);
            if (to > units.size()) {
                return;
            }
            pages.put(
                    key(pool, index),
                    new Rows(
                            pool.getPageVersions(index),
                            units.subList(from, to).stream()
                                    .map(unit -> unit.getRow().toByteString())
                                    .toList()));
        }
    }

    private SavedPool saved(PoolRow pool) {
        var saved = SavedPool.newBuilder()
                .setSettings(pool.getSettings())
                .setReplicas(pool.getWantedReplicas())
                .setCommonAddress(pool.getCommonAddress())
                .setWantedShards(pool.getWantedShards());
        pool.getSettingChangesList().stream()
                .filter(setting -> setting.getChange().getFromUs() > 0)
                .forEach(setting -> saved.putSinceUs(
                        setting.getColumn(), setting.getChange().getFromUs()));
        for (int index = 0; index < pool.getPageVersionsCount(); index++) {
            saved.addAllSlots(
                    Objects.requireNonNull(pages.get(key(pool, index))).encoded());
        }
        return saved.build();
    }

    private static CatalogContents.PageKey key(PoolRow pool, int index) {
        return new CatalogContents.PageKey(pool.getSettings().getName(), index);
    }
}
