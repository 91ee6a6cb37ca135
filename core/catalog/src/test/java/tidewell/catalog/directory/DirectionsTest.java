package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Layout;
import tidewell.protocol.log.PoolSettings;

class DirectionsTest {
    @Test
    void afterARestoreARedirectOutranksTheLayoutThatAUnitLastHeard() {
        var restored = PoolSettings.newBuilder().setLeap(8_640_000).build();
        var before = new Layout(1, List.of(new Layout.Holder(0, "old:7300")));
        var moved = new Layout(2, List.of(new Layout.Holder(1, "new:7300")));

        assertThat(new Placement(restored, moved, List.of(0), List.of(1), List.of(0))
                        .directions()
                        .getLayoutVersion())
                .isGreaterThan(before.welcome(restored.getLeap()).getLayoutVersion());
    }
}
