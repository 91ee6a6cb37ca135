package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tidewell.common.Folders;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;

/** A cluster of whole nodes in virtual time, with its units, its operators, the people who run it, and faults. */
public final class NodeWorld {
    private static final long LONGEST_RUN_MILLIS = 1_500_000;
    private static final long RECOVERY_MILLIS = 300_000;
    private static final Pattern FAILED_POOL = Pattern.compile("FAILED pool (\\w+): (its record is not all here)?");

    private final Town town;
    private final Timeline timeline;
    private final Faults faults;
    private final HomeFaults homeFaults;
    private final FleetDesk fleet;
    private final GridDesk grid;
    private final ClusterDesk cluster;
    private final Archivist archivist;
    private final Person boss;
    private final Map<String, Operator> operators = new TreeMap<>();
    private final List<Person> staff = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> shifts = new ArrayList<>();
    private final Set<String> givenUp = new HashSet<>();
    private final long faultGapMillis;
    private boolean busy;
    private boolean audited;
    /** Of the series, which has a row for each second of an outage too. */
    private String period = "";

    private String stage = "the founding";

    private NodeWorld(long seed, Path folder, boolean inMarkets) {
        town = new Town(seed, folder);
        town.inMarkets = inMarkets;
        timeline = town.timeline;
        faults = new Faults(town);
        homeFaults = new HomeFaults(town);
        var ears = new Ears(town);
        fleet = new FleetDesk(town, homeFaults, books -> operators.put(books.name, new Operator(town, books, ears)));
        grid = new GridDesk(town);
        cluster = new ClusterDesk(town, faults);
        archivist = new Archivist(town);
        boss = new Person(town, "the boss");
        faultGapMillis = timeline.chance(0.15) ? LONGEST_RUN_MILLIS : timeline.spread(2_000, 20_000);
    }

    /** Only on classes that {@link NodeSeeds} has loaded. */
    public static Run run(long seed, boolean inMarkets) {
        try {
            // A sync costs nothing there.
            Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "tidewell-world");
            try {
                return new NodeWorld(seed, folder, inMarkets).run(seed, Thread.currentThread());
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
        boolean ended = timeline.runUntil(over::isDone, LONGEST_RUN_MILLIS);
        timeline.require(ended, Check.RECOVERS, "%s never ended", stage);
        thread.setUncaughtExceptionHandler(null);
        town.counts.put("virtual seconds", timeline.nowMillis() / 1_000);
        return new Run(seed, timeline, town.counts);
    }

    private void play() {
        town.nodes.ids().forEach(town.nodes::start);
        fleet.found(boss);
        grid.open(boss);
        if (timeline.cramped && timeline.chance(0.3)) {
            var script = new Person(town, "a script");
            var _ = script.keepDoing(1, () -> !audited, () -> fleet.tag(script));
        }
        var onCall = new Person(town, "the one on call");
        var _ = onCall.keepDoing(10_000, () -> true, () -> new OnCall(town, faults).doAChore(onCall));
        boss.sleep(5_000);
        Optional<Tester> tester = timeline.chance(0.25) ? Optional.of(new Tester(town)) : Optional.empty();
        tester.ifPresent(it -> it.begin(boss));
        // A group of three hardly ever passes among the usual faults of units.
        homeFaults.begin(timeline.spread(2_000, 30_000) * (tester.isPresent() && timeline.chance(0.5) ? 20 : 1));
        work(timeline.chance(0.05) ? faults.killForLong() + 20_000 : timeline.spread(50_000, 150_000));
        if (timeline.chance(0.6) && archivist.wholeSinceMicros().isPresent()) {
            if (!((timeline.chance(0.6) || !faults.lostForGood().isEmpty())
                    ? loseAllAndRestore()
                    : loseAPoolAndRestore())) {
                return;
            }
            work(timeline.spread(10_000, 50_000));
        }
        busy = false;
        homeFaults.end();
        if (recovers()) {
            stage = "the verdict on a test";
            tester.ifPresent(it -> it.check(boss));
            audit();
            if (timeline.cramped && timeline.chance(0.5)) {
                passDays();
            } else if (timeline.chance(0.4)) {
                override();
            }
        }
    }

    /** The cluster is off for days, and then works through a midnight. */
    private void passDays() {
        LocalDate day = town.days.getLast().plusDays(timeline.spread(1, 40));
        town.days.addAll(List.of(day, day.plusDays(1)));
        town.nodes.ids().forEach(town.nodes::cutPower);
        town.did("outages of days", "the cluster is off until the end of " + day);
        long offMicros = timeline.nowMicros();
        // Nothing runs in the time that is skipped, so the units must be at rest by then.
        boss.sleep(30_000);
        fleet.endSchedules();
        timeline.skip(TimeUnit.DAYS.toMicros(day.toEpochDay() + 1) - 40_000_000 - Network.START_MICROS - offMicros);
        town.troubles.add(new Spell(offMicros, timeline.nowMicros()));
        period = "from=" + day + "T23:59:00Z";
        town.nodes.ids().forEach(town.nodes::start);
        followSmallTargets();
        faults.begin(Math.min(faultGapMillis, 20_000), true);
        boss.sleep(60_000);
        faults.end();
        if (recovers()) {
            audit();
        }
    }

    private void followSmallTargets() {
        operators
                .values()
                .forEach(operator -> operator.follow(() -> timeline.random().nextLong(-8_000, 8_000)));
    }

    /** It follows the audit, whose checkers hold every pool to its operator's targets. */
    private void override() {
        stage = "the control room's shift";
        var room = new ControlRoom(town, boss);
        if (timeline.chance(0.25)) {
            room.beginATest();
        }
        operators
                .values()
                .forEach(operator -> operator.follow(() -> timeline.random().nextLong(1_000, 3_000)));
        faults.begin(Math.min(faultGapMillis, 20_000), false);
        var calm = new CompletableFuture<Boolean>();
        timeline.after(timeline.spread(10_000, 40_000), () -> {
            faults.end();
            calm.complete(true);
        });
        room.takeOver();
        room.makeChanges();
        room.takeOver();
        if (!inTime(Check.RECOVERS, "the catching up", () -> calm.isDone() && allAreWhole())) {
            return;
        }
        if (timeline.chance(0.3)) {
            if (!inTime(Check.BACKED_UP, "the failing of backups", () -> archivist.backUp(boss))) {
                return;
            }
            room.expectARestore();
            if (!loseAllAndRestore()) {
                return;
            }
        }
        room.giveBack();
        room.checkChanges();
    }

    private void work(long millis) {
        busy = true;
        hire("the fleet desk", 0.9, fleet::doAChore);
        if (timeline.limited) {
            hire("the grid desk", 0.7, grid::doAChore);
        }
        hire("the cluster desk", 0.6, cluster::doAChore);
        hire("the archivist", 0.7, archivist::backUp);
        hire(
                "the reader",
                0.7,
                person -> RecordChecker.read(
                        town, person, town.books(town.anyPool()), town.nodes.any(), timeline.chance(0.4)));
        if (faultGapMillis < LONGEST_RUN_MILLIS) {
            faults.begin(faultGapMillis, true);
        }
        boss.sleep(millis);
        faults.end();
    }

    private void hire(String name, double chance, Consumer<Person> chore) {
        if (timeline.chance(chance)) {
            var person = new Person(town, name);
            staff.add(person);
            shifts.add(person.keepDoing(timeline.spread(2_000, 20_000), () -> busy, () -> chore.accept(person)));
        }
    }

    /** Whatever the staff were doing is killed with the cluster, a backup too. */
    private boolean loseAllAndRestore() {
        town.did("restores", "the cluster is lost");
        staff.forEach(person -> person.program.die());
        fleet.forgetSince(archivist.wholeSinceMicros().orElseThrow());
        grid.forgetSince(archivist.wholeSinceMicros().orElseThrow());
        faults.keepImagesAsRelics();
        town.nodes.loseAll();
        turnSigns(archivist.wholeSinceMicros().orElseThrow());
        town.pools.values().forEach(books -> books.definedMicros = Books.NEVER);
        String tables = " --pools " + boss.save("pools.csv", fleet.poolsTable()) + " --units "
                + boss.save("units.csv", fleet.unitsTable());
        Path folder = archivist.folder();
        return restore(town.pools.values(), tables, result -> result.done() || givesUpTheRest(result, folder));
    }

    /** A restore's table may turn a pool's sign, and its operator then goes by the new one. With a newer pool the table may come too late for that. */
    private void turnSigns(long savedMicros) {
        if (town.pools.values().stream().allMatch(books -> books.definedMicros < savedMicros)) {
            for (Books books : town.pools.values()) {
                if (timeline.chance(0.5)) {
                    town.did("signs turned by a restore", "the table turns the sign of " + books.name);
                    books.offtakePositive = !books.offtakePositive;
                }
            }
        }
    }

    /** A pool that is newer than the last whole backup may be in the folder without its record. The messages say what to do then. */
    private boolean givesUpTheRest(Person.Result withTables, Path folder) {
        Person.Result restore =
                withTables.text().contains("or restore without it") ? boss.ask("restore " + folder) : withTables;
        List<MatchResult> failed = FAILED_POOL.matcher(restore.text()).results().toList();
        // One that broke off names only the pools that had failed by then, and must be run again.
        return !restore.brokeOff()
                && !failed.isEmpty()
                && failed.stream().allMatch(pool -> pool.group(2) != null || isUnsaved(pool, restore))
                && failed.stream()
                        .filter(pool -> !isUnsaved(pool, restore))
                        .allMatch(pool -> givenUp.contains(pool.group(1))
                                || (boss.ask("restore --give-up " + pool.group(1))
                                                .done()
                                        && givenUp.add(pool.group(1))))
                && boss.insist("pools apply " + town.folder.resolve("pools.csv"))
                        .done()
                && boss.insist("units apply --move " + town.folder.resolve("units.csv"))
                        .done();
    }

    /** Today's table then makes it anew, like a pool that the backup does not name. */
    private static boolean isUnsaved(MatchResult failed, Person.Result restore) {
        return restore.text().contains("FAILED pool " + failed.group(1) + ": nothing of it was saved");
    }

    /** The catalog and the other pools keep all that they have. The command exits with 1, since it leaves those alone. */
    private boolean loseAPoolAndRestore() {
        busy = false;
        if (!inTime(
                        Check.RECOVERS,
                        "the staff's last chores",
                        () -> shifts.stream().allMatch(CompletableFuture::isDone))
                || !inTime(Check.RECOVERS, "the catching up", this::allAreWhole)) {
            return false;
        }
        Books books = town.books("p0");
        boolean oneShard = town.nodes.knows(town.nodes.any(), "p0~1") && timeline.chance(0.5);
        String logs = oneShard ? "p0~" + timeline.random().nextInt(2) : "p0(~.*)?";
        town.did(oneShard ? "restores of one shard" : "restores of one pool", "every replica of " + logs + " is lost");
        town.nodes.loseLogs(logs);
        return restore(List.of(books), "", result -> result.text().matches(".*pool p0: \\d+ segments.*"));
    }

    private boolean restore(Collection<Books> lost, String tables, Predicate<Person.Result> worked) {
        String command = "restore " + archivist.folder() + tables;
        long lostMicros = timeline.nowMicros();
        long savedMicros = archivist.wholeSinceMicros().orElseThrow();
        archivist.beginAnew();
        faults.forgetImages();
        boss.sleep(timeline.spread(100, 13_000));

        // Or a receipt of the lost logs could still arrive.
        town.homes.forEach(Home::hangUp);
        town.clouds.values().forEach(cloud -> cloud.links.hangUp());
        boss.sleep(7_000);
        lost.forEach(books -> books.losses.add(new Spell(savedMicros, timeline.nowMicros())));
        town.nodes.ids().forEach(town.nodes::start);
        var over = new CompletableFuture<Boolean>();
        if (timeline.chance(0.5)) {
            faults.begin(Math.min(faultGapMillis, 20_000), false);
            timeline.after(timeline.spread(5_000, 40_000), () -> over.complete(true));
        }
        var _ = over.thenRun(faults::end);
        boolean restored = inTime(Check.BACKED_UP, "the restore", () -> worked.test(boss.ask(command)));
        lost.forEach(books -> books.definedMicros = Math.min(books.definedMicros, timeline.nowMicros()));
        over.complete(true);
        town.troubles.add(new Spell(lostMicros, timeline.nowMicros()));
        return restored && inTime(Check.BACKED_UP, "the copying of what was restored", this::allAreWhole);
    }

    private boolean recovers() {
        if (!inTime(
                        Check.RECOVERS,
                        "the staff's last chores",
                        () -> shifts.stream().allMatch(CompletableFuture::isDone))
                || !inTime(Check.RECOVERS, "the catching up", this::allAreWhole)) {
            return false;
        }
        stage = "the last change of settings";
        fleet.tidyUp(boss);
        grid.close(boss);
        followSmallTargets();
        long calmMicros = timeline.nowMicros();
        if (!inTime(
                Check.RECOVERS,
                "the missing of targets",
                () -> town.pools.values().stream().allMatch(books -> follows(books, calmMicros)))) {
            return false;
        }
        if (!inTime(
                Check.RECOVERS,
                "the silence of a unit",
                () -> town.pools.values().stream().allMatch(this::hearsAll))) {
            return false;
        }
        operators.values().forEach(Operator::stop);
        boss.sleep(10_000);
        long stoppedMicros = timeline.nowMicros();
        return inTime(
                Check.RECOVERS,
                "the wait for receipts",
                () -> town.pools.values().stream().allMatch(books -> isReceipted(books, stoppedMicros)));
    }

    /** The last three targets whose deadlines have passed were accepted, and reached if the pool has the units and no schedule. */
    private boolean follows(Books books, long sinceMicros) {
        boolean able = books.scheduledMicros == Books.NEVER
                && town.homes.stream()
                                .filter(home -> home.pool().equals(books.name))
                                .count()
                        >= 4;
        long givenMicros = Math.min(books.deadlineMillis, Books.LONGEST_AWAITED_MILLIS) * 1_000L;
        return books.targets.reversed().stream()
                        .dropWhile(target -> target.dueMicros + givenMicros > timeline.nowMicros())
                        .takeWhile(target -> target.dueMicros > sinceMicros
                                && target.epoch > 0
                                && (!able
                                        || books.touches(target, 0, target.dueMicros, target.dueMicros + givenMicros)))
                        .count()
                >= 3;
    }

    private boolean hearsAll(Books books) {
        long homes = town.homes.stream()
                .filter(home -> home.pool().equals(books.name))
                .count();
        stage = "the silence of some of the " + homes + " units of " + books.name;
        return town.nodes.ids().stream()
                .flatMap(node -> boss.getJson(node, "/v1/status").stream())
                .flatMap(status -> status.path("pools").valueStream())
                .anyMatch(pool -> pool.path("pool").asString().equals(books.name)
                        && pool.path("answering").asInt() == homes);
    }

    /** After a restore, a unit may hold records for a pool that no longer knows it. */
    private boolean isReceipted(Books books, long sentBeforeMicros) {
        List<Books.Key> owed = books.commands.entrySet().stream()
                .filter(command -> command.getValue().record != null
                        && command.getValue().receiptMicros == Books.NEVER
                        && command.getValue().sentMicros < sentBeforeMicros
                        && (command.getValue().sentMicros > books.lastLossMicros()
                                || serves(command.getKey().unit(), books)))
                .map(Map.Entry::getKey)
                .toList();
        if (!owed.isEmpty()) {
            stage = "the wait for the receipt of " + books.name + " " + owed.getFirst();
        }
        return owed.isEmpty();
    }

    private boolean serves(String unit, Books books) {
        return town.homes.stream()
                .anyMatch(home -> home.name.equals(unit) && home.pool().equals(books.name));
    }

    private boolean allAreWhole() {
        List<Integer> behind = town.nodes.ids().stream()
                .filter(node -> !town.nodes.isWhole(node))
                .toList();
        stage = "the catching up of nodes " + behind;
        return behind.isEmpty();
    }

    private void audit() {
        stage = "the audit";
        audited = true;
        if (town.inMarkets) {
            boss.sleep(town.pools.values().stream()
                    .mapToInt(books -> books.deadlineMillis)
                    .max()
                    .orElseThrow());
        }
        for (Books books : town.pools.values()) {
            for (int node : town.nodes.ids()) {
                inTime(
                        Check.RECOVERS,
                        "the refusal of a record by node " + node,
                        () -> RecordChecker.read(town, boss, books, node, false).isPresent());
            }
            var reading = boss.insist(() -> RecordChecker.read(town, boss, books, town.nodes.any(), true));
            timeline.tell("the record of " + books.name + " has the hash "
                    + reading.commands().hashCode());
            String logged = boss.insist(() -> boss.get(town.nodes.any(), "/v1/pools/" + books.name + "/notices.csv"));
            new NoticeChecker(town, books, reading.firstByEpoch()).check(Rows.of(logged));
            new StandingChecker(town, books, reading.firstByEpoch()).check();
            var series = new SeriesChecker(town, books);
            boss.insist(() -> series.read(boss, period.isEmpty() ? "" : "?" + period));
            boss.insist(() -> series.read(boss, "?resettle=true" + (period.isEmpty() ? "" : "&" + period)));
            new StatementChecker(town, books).check(boss);
            if (town.inMarkets) {
                series.checkExport(boss);
            }
        }
        inTime(Check.RECOVERS, "the refusal of listings", () -> fleet.checkListingsAtRest(boss, town.nodes.any()));
        inTime(Check.RECOVERS, "the refusal of schedules", () -> fleet.checkSchedules(boss, town.nodes.any()));
        inTime(Check.BACKED_UP, "the failing of backups", () -> archivist.backUp(boss));
    }

    private boolean inTime(Check check, String wait, BooleanSupplier over) {
        stage = wait;
        boolean ended = boss.waitUntil(over, RECOVERY_MILLIS);
        timeline.require(ended, check, "%s did not end", stage);
        if (!ended) {
            town.nodes
                    .ids()
                    .forEach(node -> boss.getJson(node, "/v1/status")
                            .ifPresent(status -> timeline.tell("node " + node + " finds " + status.path("findings"))));
            boss.ask("nodes list");
        }
        return ended;
    }
}
