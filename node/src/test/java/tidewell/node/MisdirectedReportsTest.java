package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.Links;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A broker's bridge sends every report to every node, and copies every answer to every device. */
@Timeout(120)
@Tag("slow")
class MisdirectedReportsTest extends SwitchboardFixture {
    @Test
    void eachLinkIsDirectedAtOnceAndThenOnceASecond() throws Exception {
        var answers = new AtomicInteger();
        var maker = new Identity(Role.MAKER, "acme", Set.of());
        withSwitchboard(switchboard -> {
            ClientLink link = Links.of(maker, answers::incrementAndGet);
            for (long millis = 0; millis < 2_500; millis++) {
                switchboard.reports(link, ByteString.EMPTY, millis);
            }
            assertThat(answers).hasValue(3);

            switchboard.reports(Links.of(maker, answers::incrementAndGet), ByteString.EMPTY, 2_500);
            assertThat(answers).hasValue(4);
        });
    }
}
