package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.FairShare;
import tidewell.node.mqtt.Links;
import tidewell.protocol.Loop;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

class InboxTest implements Loop {
    private static final ByteString MEGABYTE = ByteString.copyFrom(new byte[1 << 20]);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Inbox.Item> taken = new ArrayList<>();
    private final Inbox inbox = new Inbox(this, taken::add);
    private final ClientLink link = Links.unconnected();

    @Override
    public void schedule(Runnable task, long delayMillis) {
        tasks.add(task);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Test
    void lessThanASliceWaitsForTheTickAndKeepsItsOrder() {
        var sent = new ArrayList<Inbox.Item>();
        for (int i = 0; i < 500; i++) {
            sent.add(new Inbox.Reported(link, ByteString.EMPTY, i));
            inbox.offer(sent.getLast());
        }
        assertThat(tasks).isEmpty();
        inbox.drain();
        assertThat(taken).isEqualTo(sent);
        assertThat(tasks).isEmpty();
    }

    @Test
    void aPoolThatIsSetAsideKeepsNoReportsButLearnsOfClosedLinks() {
        inbox.dropReportsWhile(() -> true);
        inbox.offer(new Inbox.Reported(link, MEGABYTE, 0));
        inbox.offer(new Inbox.Closed(link));
        inbox.drain();

        assertThat(taken).containsExactly(new Inbox.Closed(link));
    }

    @Test
    void aBacklogYieldsThePoolsThreadBetweenSlices() {
        fill(link);
        tasks.remove().run();
        assertThat(taken).hasSize(1);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        assertThat(taken).hasSize(Inbox.MAX_LINK_BYTES >> 20);
        assertThat(link.inboxBytes()).hasValue(0);
    }

    @Test
    void aStaleBacklogGoesInOneTurn() {
        inbox.passFreelyIf(_ -> true);
        int sent = fill(link);
        tasks.remove().run();

        assertThat(taken).hasSize(sent);
    }

    @Test
    void aFloodingLinkCrowdsOutOnlyItselfAndAClosingAlwaysGetsIn() {
        int accepted = fill(link);
        assertThat(inbox.offer(new Inbox.Reported(Links.unconnected(), ByteString.EMPTY, 0)))
                .isTrue();
        for (int others = 0; others < 20; others++) {
            accepted += fill(Links.unconnected());
        }
        assertThat(accepted).isEqualTo(Inbox.MAX_BYTES >> 20);
        assertThat(inbox.offer(new Inbox.Closed(link))).isTrue();
        inbox.discard();
        assertThat(link.inboxBytes()).hasValue(0);
    }

    @Test
    void aQuietLinkIsNotKeptWaitingOrOutByFloods() {
        for (int floods = 0; floods < 5; floods++) {
            fill(Links.unconnected());
        }
        var quiet = new Inbox.Reported(link, ByteString.EMPTY, 0);
        assertThat(inbox.offer(quiet)).isTrue();
        for (int slices = 0; slices < 6; slices++) {
            inbox.drain();
        }
        assertThat(taken).contains(quiet);
    }

    @Test
    void anIdentityHasOneTurnAndOneShareHoweverManyLinksItHas() {
        var flooder = new Identity(Role.MAKER, "flooder", Set.of());
        for (int links = 0; links < 400; links++) {
            fill(Links.of(flooder));
        }
        ClientLink honest = Links.of(new Identity(Role.MAKER, "honest", Set.of()));
        assertThat(fill(honest)).isGreaterThanOrEqualTo(5);
        inbox.drain();
        inbox.drain();
        assertThat(taken.getLast().link()).isSameAs(honest);
    }

    @Test
    void allPoolsOfANodeShareOneLimit() {
        var inboxes = new FairShare(4 << 20);
        for (int pools = 0; pools < 10; pools++) {
            new Inbox(this, taken::add).offer(new Inbox.Reported(Links.unconnected(inboxes), MEGABYTE, 0));
        }
        assertThat(inboxes.bytes() >> 20).isEqualTo(4);
    }

    private int fill(ClientLink from) {
        int accepted = 0;
        while (inbox.offer(new Inbox.Reported(from, MEGABYTE, 0))) {
            accepted++;
        }
        return accepted;
    }
}
