package tidewell.verification.node;

import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import tidewell.protocol.Prequalifications;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Check;
import tools.jackson.databind.JsonNode;

/**
 * Prequalifies a group of a pool's units while all else goes on, and holds the verdict against their true power. That power
 * is kept out of the pool's books, so every other checker sees to it that the pool does without them.
 */
final class Tester {
    private static final long SECOND = 1_000_000;
    private static final long WATTS = 9_000;
    private static final int PHASE_SECONDS = 25;
    private static final int ARRIVE_SECONDS = 10;
    static final String PROFILE = """
            title: a short test
            tolerances: {react_s: 8, arrive_s: %d, band_pct: 5, in_band_pct: 90, limit_pct: 10}
            phases: [{name: up, seconds: %d, pct: 100}, {name: down, seconds: %d, pct: -100}]
            """.formatted(ARRIVE_SECONDS, PHASE_SECONDS, PHASE_SECONDS);

    private final Town town;
    private final Books pool;
    private final Books group;
    private final List<Home> homes;
    private final Set<Integer> slots = new HashSet<>();
    private final Person person;
    private final String command;
    private final CompletableFuture<Person.Result> result = new CompletableFuture<>();
    private long fromMicros;
    /** It stays so while no node runs that could tell. */
    private boolean endedByARestore;

    Tester(Town town) {
        this.town = town;
        pool = town.books(town.anyPool());
        group = new Books(town, pool.name);
        homes = town.homes.stream()
                .filter(home -> home.pool().equals(pool.name))
                .limit(3)
                .toList();
        person = new Person(town, "the tester");
        command = "prequalify --pool %s --group new --kw %d --profile %s --out "
                .formatted(pool.name, WATTS / 1_000, person.save("profile.yaml", PROFILE));
    }

    /** In a calm, so that the pool's logs all know of it in time. */
    void begin(Person boss) {
        String table = homes.stream().map(home -> home.name + ",new\n").collect(Collectors.joining());
        boss.insist("units apply " + boss.save("group.csv", "unit,group\n" + table));
        long begunMicros = town.timeline.nowMicros();
        person.program.thread(() -> result.complete(person.ask(command + town.folder.resolve("report"))));
        String path = "/v1/pools/" + pool.name;
        JsonNode test =
                boss.insist(() -> boss.getJson(town.nodes.any(), path + "/test").filter(json -> json.has("from_s")));
        boss.insist(() -> boss.getJson(town.nodes.any(), path + "/units?group=new"))
                .path("units")
                .forEach(unit -> slots.add(unit.path("slot").asInt()));
        fromMicros = micros(test, "from_s");
        homes.forEach(home -> home.troubles.add(new Spell(begunMicros, micros(test, "back_s") + SECOND)));
        pool.tester = this;
        town.count("tests of a group");
        boss.sleep(3_000);
        if (town.timeline.chance(0.5)) {
            town.did("tests whose command was killed", "the tester's command is killed");
            person.program.die();
            result.complete(new Person.Result(false, false, true, "killed"));
        }
    }

    private static long micros(JsonNode test, String field) {
        return test.path(field).asLong() * SECOND - Network.START_MICROS;
    }

    /** Whose a command is that this slot applies now. */
    Books steering(int slot) {
        long sinceMicros = town.timeline.nowMicros() - fromMicros + Prequalifications.AT_ZERO_SECONDS * SECOND;
        long lengthMicros = (2L * PHASE_SECONDS + 3 * Prequalifications.AT_ZERO_SECONDS) * SECOND;
        return slots.contains(slot) && sinceMicros >= 0 && sinceMicros < lengthMicros && !mayBeEndedByARestore()
                ? group
                : pool;
    }

    /** From then on the group's power is the pool's, whose checkers would find a load of the test. */
    private boolean mayBeEndedByARestore() {
        endedByARestore |= !pool.losses.isEmpty()
                && town.nodes.anyKnowsOfAStoppedTest(pool.name)
                && pool.losses.getFirst().meets(0, fromMicros + 2 * PHASE_SECONDS * SECOND);
        return endedByARestore;
    }

    private boolean isStopped(Person boss) {
        return boss.insist(() -> boss.getJson(town.nodes.any(), "/v1/pools/" + pool.name + "/test"))
                .path("stopped")
                .asBoolean();
    }

    /** Once the faults are over. A command that was killed, or lost its node, is run again. */
    void check(Person boss) {
        if (!isVerdict(result.join()) && mayBeEndedByARestore() && isStopped(boss)) {
            town.count("tests that a restore ended");
        } else {
            checkVerdict(boss);
        }
        LongSummaryStatistics after = group.power(fromMicros + 4 * PHASE_SECONDS * SECOND, Books.NEVER);
        town.timeline.require(
                after.getMax() == 0 && after.getMin() == 0, Check.FLEET, "a test's load outlasted it: %s", after);
    }

    private static boolean isVerdict(Person.Result result) {
        return result.text().matches(".*(PASSED|FAILED): see.*");
    }

    private void checkVerdict(Person boss) {
        Person.Result last = result.join();
        for (int run = 0; !isVerdict(last); run++) {
            boss.sleep(1_000);
            last = boss.ask(command + town.folder.resolve("report-" + run));
            town.timeline.require(
                    !last.text().startsWith("Testing"), Check.FLEET, "a test began anew: %s", last.text());
        }
        if (last.text().contains("PASSED")) {
            town.count("tests passed");
            requireHeld(0, WATTS);
            requireHeld(1, -WATTS);
        } else {
            town.count("tests failed");
            town.timeline.require(
                    !(isHeldThroughout(0, WATTS) && isHeldThroughout(1, -WATTS) && wasUndisturbed()),
                    Check.RECORDED,
                    "a group that followed its test did not pass: %s",
                    last.text());
        }
    }

    /** Nothing kept the pool from hearing the group. */
    private boolean wasUndisturbed() {
        long toMicros = fromMicros + 3 * PHASE_SECONDS * SECOND;
        return town.wasCalm(fromMicros, toMicros)
                && pool.losses.isEmpty()
                && homes.stream()
                        .allMatch(home -> home.troubles.stream()
                                        .filter(spell -> spell.meets(0, toMicros))
                                        .count()
                                == 1);
    }

    private boolean isHeldThroughout(int phase, long watts) {
        long startMicros = fromMicros + (long) phase * PHASE_SECONDS * SECOND;
        LongSummaryStatistics power = group.power(startMicros + 4 * SECOND, startMicros + (PHASE_SECONDS - 1) * SECOND);
        return Math.max(power.getMax() - watts, watts - power.getMin()) <= WATTS / 50;
    }

    /** The figures are samples, and trail the power by some seconds. So a shorter lapse, or one at the very end, can pass. */
    private void requireHeld(int phase, long watts) {
        for (int second = ARRIVE_SECONDS; second < PHASE_SECONDS - 8; second++) {
            long startMicros = fromMicros + ((long) phase * PHASE_SECONDS + second) * SECOND;
            LongSummaryStatistics power = group.power(startMicros, startMicros + 5 * SECOND);
            town.timeline.require(
                    Math.abs(Math.clamp(watts, power.getMin(), power.getMax()) - watts) <= WATTS * 15 / 100,
                    Check.RECORDED,
                    "a test passed, and %d s into its phase %d the power was %s",
                    second,
                    phase,
                    power);
        }
    }
}
