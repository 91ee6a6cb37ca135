package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.status.Condition;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Report;

/** Whole replicas of twelve pools on three nodes, whose commits take the longer the more pools have a target. */
class SharedProcessorTest {
    private static final int STEP_MILLIS = 100;
    private static final int REPORT_MILLIS = 500;
    private static final int PERIOD_MILLIS = 2_000;
    private static final int MILLIS_FOR_EACH_TARGET = 400;

    private final List<TickLength> nodes =
            Stream.generate(TickLength::new).limit(3).toList();
    private final List<Pool> pools =
            IntStream.range(10, 22).mapToObj(number -> new Pool("p" + number)).toList();
    private int sinceCommitMillis;

    private final class Pool {
        final String name;
        final Bench bench;
        final TestLink link;
        final List<List<Answer>> answers = new ArrayList<>();

        Pool(String name) {
            this.name = name;
            bench = new Bench(Bench.POOL.toBuilder().setName(name).build());
            bench.nodes.forEach(node -> node.replica.tickBy(nodes.get(node.id)));
            link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        }

        boolean isServed() {
            return !nodes.getFirst().triage().refuses(name);
        }
    }

    private void period(long seq) {
        pools.forEach(pool -> pool.answers.add(pool.bench.node(0).offer(seq, 1_000 * seq, 0)));
        long workMillis =
                MILLIS_FOR_EACH_TARGET * pools.stream().filter(Pool::isServed).count();
        for (int millis = 0; millis < PERIOD_MILLIS; millis += STEP_MILLIS) {
            sinceCommitMillis += STEP_MILLIS;
            boolean commits = Math.max(millis, sinceCommitMillis) >= workMillis;
            sinceCommitMillis = commits ? 0 : sinceCommitMillis;
            for (Pool pool : pools) {
                if (millis % REPORT_MILLIS == 0) {
                    pool.link.send(Report.newBuilder());
                }
                pool.bench.committing = commits;
                pool.bench.run(STEP_MILLIS);
                pool.bench.nodes.forEach(
                        node -> nodes.get(node.id).strain().ticked(node.nowMillis() - 200, node.nowMillis(), 1));
            }
        }
    }

    @Test
    void theFirstPoolsGetEveryTargetToTheirUnitsAndTheLastAreRefused() {
        IntStream.range(1, 30).forEach(this::period);
        pools.forEach(pool -> pool.answers.clear());
        pools.forEach(pool -> pool.link.sent.clear());

        IntStream.range(30, 50).forEach(this::period);

        assertThat(pools.subList(0, 2)).allSatisfy(pool -> {
            assertThat(pool.answers.subList(0, 19)).allMatch(its -> its.getFirst() instanceof Answer.Accepted);
            assertThat(pool.link.commands().stream().map(Commands::getEpoch))
                    .containsAll(pool.answers.subList(0, 19).stream()
                            .map(its -> ((Answer.Accepted) its.getFirst()).epoch())
                            .toList());
        });
        assertThat(pools)
                .allSatisfy(pool -> assertThat(pool.answers.subList(0, 18)).allMatch(its -> its.size() == 1));
        assertThat(pools.subList(6, 12)).allSatisfy(pool -> {
            assertThat(pool.answers).allMatch(its -> its.getFirst() instanceof Answer.Refused);
            assertThat(pool.bench.node(1).status().conditions()).doesNotContain(Condition.OPERATOR_SILENT);
        });
    }
}
