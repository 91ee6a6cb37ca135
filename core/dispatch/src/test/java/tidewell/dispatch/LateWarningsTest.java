package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.notices.Outlet;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.testkit.ExpectedToFail;
import tidewell.testkit.VirtualTime;

/** The warnings that a node kept while it was cut off, on their way into the log. */
class LateWarningsTest {
    private static Notice.Builder warning(long epoch, int repeat) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRepeat(repeat);
    }

    @Test
    @ExpectedToFail("N70")
    void theMostThatANodeKeepsAreDoneWithOnceTheyAreLogged() {
        var outlet = new Outlet(0, new VirtualTime(0), _ -> {});
        List<Notice> kept = IntStream.range(0, 4_096)
                .mapToObj(repeat -> warning(1, repeat).build())
                .toList();
        outlet.log(kept);
        kept.forEach(notice -> outlet.logged(notice, true));

        outlet.logged(warning(2, 0).build(), true);

        assertThat(outlet.log(kept)).isTrue();
    }

    @Test
    @ExpectedToFail("N72")
    void oneOfATargetThatWasNeverAcceptedIsNotRecordedUnderAnotherEpoch() {
        var bench = new Bench();
        bench.answer(0, 1, 50_000);
        bench.node(0).replica.order(Order.newBuilder().setKind(Order.Kind.STOP).build(), _ -> {});
        bench.run(1_000);

        bench.node(1).replica.log(List.of(warning(2, 7).setSeq(2).build()));
        bench.run(3_000);

        assertThat(bench.log()).map(Entry::getNotice).noneMatch(notice -> notice.getSeq() == 2);
    }
}
