package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.Links;
import tidewell.node.pool.Switchboard;
import tidewell.protocol.unit.Hello;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** In a pool with shards they wait for a thread of their own. */
@Timeout(120)
@Tag("slow")
class LargeHellosTest extends SwitchboardFixture {
    private static final ByteString HELLO = Hello.newBuilder()
            .addAllUnits(Collections.nCopies(4_096, "unknown"))
            .build()
            .toByteString();

    private final List<String> answered = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> allWait = new CompletableFuture<>();

    @Test
    void oneMakersFloodOverManyLinksDelaysAnotherByATurn() throws Exception {
        withSwitchboard(this::flood);

        assertThat(answered.indexOf("modest")).isBetween(0, 3);
    }

    private void flood(Switchboard switchboard) throws Exception {
        for (int link = 0; link < 50; link++) {
            switchboard.hello(linkOf("greedy"), HELLO);
        }
        switchboard.hello(linkOf("modest"), HELLO);
        allWait.complete(true);
        Eventually.holds("all are answered", () -> answered.size() == 51);
    }

    private ClientLink linkOf(String maker) {
        return Links.of(new Identity(Role.MAKER, maker, Set.of()), () -> {
            allWait.join();
            answered.add(maker);
        });
    }
}
