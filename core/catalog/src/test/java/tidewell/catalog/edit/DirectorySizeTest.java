package tidewell.catalog.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.common.InputException;
import tidewell.protocol.Pools;

@Tag("slow")
class DirectorySizeTest {
    private static final int POOLS = 9_000;
    private static final int POOLS_IN_A_TABLE = 100;
    private static final int STEPS = 900;

    private CatalogContents contents = CatalogContents.founding(List.of(Cluster.address(0)));

    @Test
    void schedulesAreRefusedBeforeTheDirectoryOutgrowsAMessageAndUnitsCanStillBeChanged() {
        var founding = new CatalogDraft(contents);
        for (int pool = 0; pool < POOLS; pool++) {
            founding.pool("p" + pool)
                    .setSettings(Pools.defaults("p" + pool, 100_000_000))
                    .setWantedReplicas(1)
                    .addFounders(0)
                    .addReplicas(0);
        }
        contents = contents.with(founding.delta().orElseThrow());

        assertThatExceptionOfType(InputException.class)
                .isThrownBy(() -> {
                    for (int first = 0; first < POOLS; first += POOLS_IN_A_TABLE) {
                        make(awards(first));
                    }
                })
                .withMessageContaining("more than 48 MiB");

        make(Edits.fleet(100, 1));
        assertThat(contents.directory().since(0).getSerializedSize()).isBetween(40 << 20, 64 << 20);
    }

    private static CatalogRequest.Builder awards(int firstPool) {
        var request = CatalogRequest.newBuilder();
        for (int pool = firstPool; pool < firstPool + POOLS_IN_A_TABLE; pool++) {
            for (long step = 0; step < STEPS; step++) {
                long fromSecond = 1_800_000_000 + 900 * step;
                request.getScheduleBuilder()
                        .setNowS(1_800_000_000)
                        .addEditsBuilder()
                        .setPool("p" + pool)
                        .setFromS(fromSecond)
                        .setUntilS(fromSecond + 900)
                        .setUpW(50_000_000 + step)
                        .setDownW(50_000_000);
            }
        }
        return request;
    }

    private void make(CatalogRequest.Builder request) {
        var draft = new CatalogDraft(contents);
        RequestHandler.judge(request.build(), draft, new NodeCensus(0, Map.of(), Map.of(), Map.of(), List.of()), 1);
        contents = contents.with(draft.delta().orElseThrow());
    }
}
