package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.common.Folders;
import tidewell.protocol.Reverts;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;

/**
 * Two pools share an area, and are loaded to their bounds. The agents of six units die, and one or two transitions are aimed at
 * the load that their inverters keep. Each seed takes the next pair of a {@link Kind} and a {@link Transition}.
 */
public final class TransitionWorld {
    /** Of the units that die. */
    public enum Kind {
        QUICK,
        SLOW,
        QUICK_WITH_NO_TIMER,
        SLOW_WITH_NO_TIMER;

        boolean hasTimer() {
            return this == QUICK || this == SLOW;
        }

        /** Slow units get only a part of it, by their number. */
        int unfencedKw() {
            return isSlow() ? 140 : 40;
        }

        boolean isSlow() {
            return this == SLOW || this == SLOW_WITH_NO_TIMER;
        }
    }

    public enum Transition {
        FAILOVER,
        RESTART_OF_ALL,
        SPLIT,
        MOVE,
        NEW_SLOT,
        SUSPENSION,
        ENROLMENT_BESIDE,
        TEST_OF_THE_GROUP,
        RESTORE_OF_THE_POOL,
        RESTORE_OF_THE_CLUSTER
    }

    private static final int TIMER_MILLIS = 150_000;
    private static final long RECOVERY_MILLIS = 600_000;
    private static final long LONGEST_RUN_MILLIS = 1_500_000;

    private static final int LIMIT_KW = 60;

    /** Large against the band, so that no checker can overlook it. */
    private static final long LEAST_KEPT_WATTS = 15_000;

    /** The operators ask in turn for what the pools can give, and for more than the bounds allow. */
    private static final long TURN_MILLIS = 24_000;

    private static final long PRESSING_WATTS = 200_000;

    private static final String PROFILE = """
            title: Rehearsal
            tolerances: {react_s: 10, arrive_s: 15, band_pct: 5, in_band_pct: 95, limit_pct: 10}
            phases: [{name: up, seconds: 40, pct: 100}]
            """;

    private final Town town;
    private final Timeline timeline;
    private final Person boss;
    private final Archivist archivist;
    private final Kind kind;
    private final List<Transition> transitions = new ArrayList<>();
    private final int sign;
    private final boolean timesAreEnrolled;

    private final List<Home> dying = new ArrayList<>();
    private final List<Home> inArea = new ArrayList<>();
    private final List<Home> ofTheKind = new ArrayList<>();
    private boolean pressing = true;
    private String stage = "the founding";

    private TransitionWorld(long seed, Path folder) {
        town = new Town(seed, folder);
        timeline = town.timeline;
        boss = new Person(town, "the boss");
        archivist = new Archivist(town);
        kind = Kind.values()[(int) (seed % Kind.values().length)];
        transitions.add(Transition.values()[(int) (seed / Kind.values().length % Transition.values().length)]);
        if (timeline.chance(0.5)) {
            transitions.add(timeline.anyOf(List.of(Transition.values())));
        }
        sign = timeline.chance(0.7) ? 1 : -1;
        timesAreEnrolled = timeline.chance(0.5);
    }

    public static String pair(Kind kind, Transition transition) {
        return transition + " under the load of " + kind;
    }

    /** Only on classes that {@link NodeSeeds} has loaded. */
    public static Run run(long seed) {
        try {
            Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "tidewell-world");
            try {
                return new TransitionWorld(seed, folder).run(seed, Thread.currentThread());
            } finally {
                Folders.delete(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Run run(long seed, Thread thread) {
        var over = new CompletableFuture<Boolean>();
        thread.setUncaughtExceptionHandler((_, thrown) -> timeline.threw(thrown));
        timeline.at(
                0,
                () -> boss.program.thread(() -> {
                    try {
                        play();
                    } finally {
                        over.complete(true);
                    }
                }));
        timeline.require(timeline.runUntil(over::isDone, LONGEST_RUN_MILLIS), Check.RECOVERS, "%s never ended", stage);
        thread.setUncaughtExceptionHandler(null);
        return new Run(seed, timeline, town.counts);
    }

    private void play() {
        timeline.tell("%s meets %s. Times are enrolled: %s".formatted(transitions, kind, timesAreEnrolled));
        town.nodes.ids().forEach(town.nodes::start);
        found();
        load();
        dying.forEach(Home::loseAgent);
        town.did("agents that died", "the agents of " + names(dying) + " die, under " + keptWatts() + " W");
        town.homes.forEach(home -> home.line.mend());
        var checker = new LastingLoadChecker(town, sign);
        checker.holdTo("the area", inArea, LIMIT_KW * 1_000L);
        checker.holdTo("the units with no timer", kind.hasTimer() ? List.of() : ofTheKind, kind.unfencedKw() * 1_000L);
        long diedMillis = timeline.nowMillis();
        for (Transition transition : transitions) {
            boss.sleep(timeline.spread(500, 20_000));
            stage = transition.toString();
            town.did(keptWatts() >= LEAST_KEPT_WATTS ? pair(kind, transition) : "transitions with no load", stage);
            make(transition);
        }
        boss.sleep(Math.max(60_000, diedMillis + TIMER_MILLIS - timeline.nowMillis()));
        recover();
        checker.checkVerdicts();
    }

    /** The dying units have every other slot, so that a split into two gives them to one shard. */
    private void found() {
        var ears = new Ears(town);
        for (String pool : List.of("p0", "p1")) {
            var books = new Books(town, pool);
            town.pools.put(pool, books);
            long usualWatts = pool.equals("p0") ? 70_000 : 30_000;
            new Operator(town, books, ears)
                    .follow(() -> sign
                            * (pressing && timeline.nowMillis() / TURN_MILLIS % 2 == 0 ? PRESSING_WATTS : usualWatts));
        }
        boolean neighboursAreAlike = timeline.chance(0.5);
        for (int pair = 0; pair < 6; pair++) {
            dying.add(build("p0", true, true));
            var _ = build("p0", true, neighboursAreAlike);
        }
        IntStream.range(0, 8).forEach(_ -> build("p0", false, false));
        IntStream.range(0, 8).forEach(n -> build("p1", n < 4, false));
        order("pools apply " + boss.save("pools.csv", poolsTable()));
        town.pools.values().forEach(books -> books.definedMicros = timeline.nowMicros());
        order("units apply " + boss.save("units.csv", unitsTable(town.homes)));
    }

    private Home build(String pool, boolean isInArea, boolean isOfTheKind) {
        var home = new Home(town, pool);
        if (isInArea) {
            inArea.add(home);
        }
        if (isOfTheKind) {
            ofTheKind.add(home);
            home.battery.revertAfter(kind.hasTimer() ? TIMER_MILLIS : Reverts.NEVER);
        }
        return home;
    }

    private String poolsTable() {
        return town.pools.values().stream()
                .map(books -> "%s,100,%d,%d,%s,%d\n"
                        .formatted(
                                books.name,
                                books.periodMillis,
                                books.deadlineMillis,
                                books.offtakePositive,
                                kind.unfencedKw()))
                .collect(Collectors.joining(
                        "", "pool,sold_kw,period_ms,deadline_ms,offtake_positive,unfenced_kw\n", ""));
    }

    private String unitsTable(List<Home> homes) {
        String time = !timesAreEnrolled ? "0" : kind.hasTimer() ? "" + TIMER_MILLIS : "never";
        return homes.stream()
                .map(home -> String.join(
                        ",",
                        home.name,
                        home.pool(),
                        home.maker(),
                        home.isDirect() ? "direct" : "cloud",
                        "10,10,20,active",
                        inArea.contains(home) ? "east" : "",
                        dying.contains(home) ? "first" : "",
                        ofTheKind.contains(home) ? time : "0",
                        ofTheKind.contains(home) && kind.isSlow() ? "2000" : "0"))
                .collect(Collectors.joining(
                        "\n",
                        "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,standing,area,group,revert_ms,writes_per_day\n",
                        "\n"));
    }

    /** The pool's other units are away meanwhile, so those that will die get all that they may have. */
    private void load() {
        stage = "the loading";
        order("limits apply "
                + boss.save("limits.csv", "area,max_up_kw,max_down_kw\neast,%1$d.0,%1$d.0\n".formatted(LIMIT_KW)));
        town.homes.stream()
                .filter(home -> home.pool().equals("p0") && !dying.contains(home))
                .forEach(home -> home.line.heard = home.line.hears = false);
        boolean loaded = boss.waitUntil(() -> keptWatts() >= LEAST_KEPT_WATTS, 120_000);
        timeline.require(loaded, Check.RECOVERS, "the units that were to die got no load");
        boss.sleep(timeline.spread(10_000, 30_000));
        boss.waitUntil(() -> keptWatts() >= LEAST_KEPT_WATTS, 60_000);
    }

    private long keptWatts() {
        return sign * dying.stream().mapToLong(Home::watts).sum();
    }

    private static String names(List<Home> homes) {
        return homes.stream().map(home -> home.name).collect(Collectors.joining(" "));
    }

    private void order(String command) {
        Person.Result result = boss.insist(command);
        timeline.require(result.done(), Check.FLEET, "`%s` was refused: %s", command, result.text());
    }

    private void make(Transition transition) {
        switch (transition) {
            case FAILOVER -> town.nodes.ids().forEach(node -> restart(List.of(node), 5_000));
            case RESTART_OF_ALL -> restart(town.nodes.ids(), timeline.spread(100, 20_000));
            // A pool under test refuses it.
            case SPLIT -> boss.insist("pools set p0 shards=2");
            case MOVE -> order("units move " + names(dying) + " --to p1");
            case NEW_SLOT -> {
                if (!kind.hasTimer()) {
                    timeline.tell("the inverters are released by hand");
                    dying.forEach(home -> home.battery.trip());
                }
                order("units retire " + names(dying));
                order("units apply " + boss.save("again.csv", unitsTable(dying)));
            }
            case SUSPENSION -> order("units suspend " + names(dying));
            case ENROLMENT_BESIDE -> {
                List<Home> added = IntStream.range(0, 6)
                        .mapToObj(n -> build(n < 3 ? "p1" : "p0", true, false))
                        .toList();
                order("units apply " + boss.save("added.csv", unitsTable(added)));
            }
            case TEST_OF_THE_GROUP -> {
                var tester = new Person(town, "the tester");
                String command = "prequalify --pool p0 --group first --kw 10 --profile %s --out %s"
                        .formatted(
                                boss.save("profile.yaml", PROFILE),
                                town.folder.resolve("report" + timeline.nowMillis()));
                tester.program.thread(() -> tester.ask(command));
                boss.sleep(5_000);
                tester.program.die();
            }
            case RESTORE_OF_THE_POOL -> restore(List.of(town.books("p0")), () -> town.nodes.loseLogs("p0(~.*)?"));
            case RESTORE_OF_THE_CLUSTER -> restore(List.copyOf(town.pools.values()), town.nodes::loseAll);
        }
    }

    private void restart(List<Integer> nodes, long downMillis) {
        long fromMicros = timeline.nowMicros();
        nodes.forEach(town.nodes::crash);
        boss.sleep(downMillis);
        nodes.forEach(town.nodes::start);
        boss.waitUntil(() -> nodes.stream().allMatch(town.nodes::isWhole), RECOVERY_MILLIS);
        town.troubles.add(new Spell(fromMicros, timeline.nowMicros()));
    }

    private void restore(List<Books> lost, Runnable loss) {
        boolean saved = boss.waitUntil(() -> archivist.backUp(boss), RECOVERY_MILLIS);
        timeline.require(saved, Check.BACKED_UP, "no backup succeeded");
        long savedMicros = archivist.wholeSinceMicros().orElseThrow();
        String command = "restore " + archivist.folder();
        archivist.beginAnew();
        loss.run();
        lost.forEach(books -> books.definedMicros = Books.NEVER);
        town.homes.forEach(Home::hangUp);
        town.clouds.values().forEach(cloud -> cloud.links.hangUp());
        boss.sleep(7_000);
        lost.forEach(books -> books.losses.add(new Spell(savedMicros, timeline.nowMicros())));
        town.nodes.ids().forEach(town.nodes::start);
        boolean restored = boss.waitUntil(
                () -> {
                    Person.Result result = boss.ask(command);
                    return result.done() || (lost.size() == 1 && result.text().matches(".*pool p0: \\d+ segments.*"));
                },
                RECOVERY_MILLIS);
        timeline.require(restored, Check.BACKED_UP, "the restore did not end");
        lost.forEach(books -> books.definedMicros = timeline.nowMicros());
        town.troubles.add(new Spell(savedMicros, timeline.nowMicros()));
    }

    /** Once the agents are back, every wait ends. */
    private void recover() {
        stage = "the wait for moves, splits and targets";
        pressing = false;
        dying.forEach(home -> home.line.mend());
        dying.forEach(Home::boot);
        long fromMicros = timeline.nowMicros();
        boolean ended = boss.waitUntil(
                () -> town.pools.values().stream().allMatch(books -> isAtRest(books, fromMicros)), RECOVERY_MILLIS);
        timeline.require(
                ended,
                Check.RECOVERS,
                "%s did not end: %s",
                stage,
                ended ? "" : boss.ask("status").text());
    }

    private boolean isAtRest(Books books, long sinceMicros) {
        Books.Asked target = books.targets.get(books.targets.size() - 4);
        int node = town.nodes.any();
        return target.dueMicros > sinceMicros + TURN_MILLIS * 1_000
                && books.touches(target, 0, target.dueMicros, timeline.nowMicros())
                && town.nodes.hasNoJobUnderWay(node, books.name);
    }
}
