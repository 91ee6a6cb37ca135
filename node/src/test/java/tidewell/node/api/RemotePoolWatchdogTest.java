package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tidewell.catalog.directory.Placement;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.testkit.VirtualTime;

/** The pool's replicas are on nodes 0 to 2, a round trip of a second away. */
class RemotePoolWatchdogTest {
    private static final List<Integer> REPLICAS = List.of(0, 1, 2);
    /** While they are at work, they warn this often. */
    private static final long REPEAT_MILLIS = 3_650;

    private static final Placement POOL = new Placement(
            Pools.defaults("north", 100_000),
            new Layout(
                    1,
                    REPLICAS.stream()
                            .map(node -> new Layout.Holder(node, "host:1883"))
                            .toList()),
            REPLICAS,
            REPLICAS,
            List.of());

    private final VirtualTime time = new VirtualTime(0);
    private final Set<Integer> up = new HashSet<>(REPLICAS);
    private final List<Notice> told = new ArrayList<>();
    private Placement pool = POOL;
    private boolean runsHere;
    private boolean atWork;
    private int wayMillis = 1;
    private final List<Integer> asked = new ArrayList<>();
    private long assuredHereUntilMillis;

    @Test
    void aNodeWithoutAReplicaWarnsInEachDeadlineWhileNoneAnswers() {
        atWork = true;
        lookFrom(4);
        time.pass(10_000);
        up.removeAll(List.of(0, 1));
        time.pass(10_000);
        assertThat(told).isEmpty();

        up.clear();
        time.pass(1_000);
        assertThatItWarnsInEachDeadline();

        up.add(1);
        time.pass(2_000);
        told.clear();
        time.pass(10_000);
        assertThat(told).isEmpty();
    }

    @Test
    void soDoesOneWhoseOwnReplicaIsStuckOrDown() {
        runsHere = true;
        lookFrom(0);
        time.pass(10_000);
        assertThat(told).isEmpty();

        runsHere = false;
        assertThatItWarnsInEachDeadline();
    }

    @Test
    void replicasThatAnswerAreAskedInTurnWhileThereIsTime() {
        atWork = true;
        lookFrom(4);
        time.pass(10 * REPEAT_MILLIS + 900);
        asked.clear();
        time.pass(1_500);
        assertThat(asked).containsExactlyInAnyOrderElementsOf(REPLICAS);

        up.clear();
        time.pass(500);
        asked.clear();
        time.pass(500);
        assertThat(asked).containsAll(REPLICAS);
    }

    @Test
    void itsOwnPauseDrawsNoWarning() {
        atWork = true;
        lookFrom(4);
        time.pass(10_000);
        time.skip(60_000);
        time.pass(10_000);
        assertThat(told).isEmpty();
    }

    /** Their nodes answer throughout, as they do while a replica is stuck or starts again. */
    @Test
    void itStepsInByTheDeadlineWheneverTheReplicasStop() {
        lookFrom(4);
        for (int round = 0; round < 50; round++) {
            atWork = true;
            time.pass(3 * REPEAT_MILLIS - time.nowMillis() % REPEAT_MILLIS + round * 73L);
            assertThat(told).isEmpty();

            atWork = false;
            time.pass(4_000 - time.nowMillis() % REPEAT_MILLIS);
            assertThat(told).as("round %d", round).isNotEmpty();
            told.clear();
        }
    }

    /** The replicas have just warned of an older target, which assures a whole deadline. */
    @Test
    void andByTheDeadlineOfATargetThatWasOldWhenItWasAccepted() {
        atWork = true;
        RemotePoolWatchdog watchdog = lookFrom(4);
        time.pass(3 * REPEAT_MILLIS + 600);

        watchdog.accepted("north", 2_000);
        atWork = false;
        time.pass(2_000);

        assertThat(told).isNotEmpty();
    }

    @Test
    void butNotWhileTheReplicasGoOn() {
        atWork = true;
        RemotePoolWatchdog watchdog = lookFrom(4);
        for (int round = 0; round < 50; round++) {
            time.pass(2_073);
            watchdog.accepted("north", 1_000 + round * 60L);
        }

        assertThat(told).isEmpty();
    }

    /** Each replica that starts has some seconds in which it says nothing. */
    @Test
    void andIfNoneHasSpokenSinceItsOwnStart() {
        lookFrom(4);
        assertThatItWarnsInEachDeadline();
    }

    @Test
    void alsoAfterTheDeadlineWasLowered() {
        var slow = POOL.settings().toBuilder().setDeadlineMs(900_000).build();
        pool = new Placement(slow, POOL.layout(), REPLICAS, REPLICAS, List.of());
        up.clear();
        lookFrom(4);
        time.pass(5_000);
        up.addAll(REPLICAS);
        assuredHereUntilMillis = 900_000;
        time.pass(5_000);

        pool = POOL;
        assuredHereUntilMillis = 0;
        told.clear();
        time.pass(100);
        assertThatItWarnsInEachDeadline();
    }

    @Test
    void butNotForReplicasThatAreOnlyFarAway() {
        wayMillis = 500;
        atWork = true;
        lookFrom(4);
        time.pass(120_000);
        assertThat(told).isEmpty();
    }

    /** Its links have been closed meanwhile. */
    @Test
    void norJustAfterItsOwnPause() {
        atWork = true;
        lookFrom(4);
        time.pass(REPEAT_MILLIS - 40);
        time.skip(4_000);
        up.clear();
        time.pass(1_000);
        up.addAll(REPLICAS);
        time.pass(10_000);
        assertThat(told).isEmpty();
    }

    /** One that has just started knows only an old proof. */
    @Test
    void norWhenItsOwnReplicaKnowsLessThanTheOthers() {
        atWork = true;
        runsHere = true;
        wayMillis = 200;
        assuredHereUntilMillis = REPEAT_MILLIS + 1_000;
        lookFrom(0);
        time.pass(20_000);
        assertThat(told).isEmpty();
    }

    private Map<String, Long> assuredHere(List<String> pools) {
        long leftMillis = assuredHereUntilMillis - time.nowMillis();
        return leftMillis > 0 ? Map.of(pools.getFirst(), leftMillis) : Map.of();
    }

    @Test
    void theThreadThatStartsItTakesNoLookBesideTheLoops() {
        var looks = new AtomicInteger();
        Supplier<List<Placement>> pools = () -> {
            looks.incrementAndGet();
            return List.of(pool);
        };
        var view = new RemotePoolWatchdog.View(4, pools, _ -> false, this::ping, this::assuredHere, this::assured);

        new RemotePoolWatchdog(view, time, (_, notice) -> told.add(notice)).keepLooking(time);

        assertThat(looks).hasValue(0);
        time.pass(150);
        assertThat(looks).hasValue(2);
    }

    private CompletableFuture<Map<String, Long>> assured(int node, List<String> pools) {
        asked.add(node);
        var answer = new CompletableFuture<Map<String, Long>>();
        if (up.contains(node)) {
            time.schedule(
                    () -> {
                        Map<String, Long> left =
                                atWork ? Map.of(pools.getFirst(), 4_000 - time.nowMillis() % REPEAT_MILLIS) : Map.of();
                        time.schedule(() -> answer.complete(left), wayMillis);
                    },
                    wayMillis);
        }
        return answer;
    }

    private void assertThatItWarnsInEachDeadline() {
        for (int deadline = 0; deadline < 10; deadline++) {
            int before = told.size();
            time.pass(4_000);
            assertThat(told).hasSizeGreaterThan(before);
        }
        assertThat(told).allMatch(notice -> notice.getKind() == Notice.Kind.UNCONFIRMED && notice.getEpoch() == 0);
        assertThat(told).extracting(Notice::getRepeat).doesNotHaveDuplicates();
    }

    private RemotePoolWatchdog lookFrom(int self) {
        var view = new RemotePoolWatchdog.View(
                self, () -> List.of(pool), _ -> runsHere, this::ping, this::assuredHere, this::assured);
        var watchdog = new RemotePoolWatchdog(view, time, (_, notice) -> told.add(notice));
        watchdog.keepLooking(time);
        return watchdog;
    }

    private CompletableFuture<?> ping(int node) {
        var answer = new CompletableFuture<Boolean>();
        if (up.contains(node)) {
            time.schedule(() -> answer.complete(true), 1_000);
        }
        return answer;
    }
}
