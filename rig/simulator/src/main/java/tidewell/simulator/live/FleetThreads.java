package tidewell.simulator.live;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Address;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.scenario.SimUnit;
import tidewell.scenario.SimulatorRun;
import tidewell.simulator.Fleet;
import tidewell.simulator.History;

/**
 * The simulations of one process, a thread for each, which obey and speak as one. Each has its own units, sockets and
 * files. They share only compiled code, which separate processes would each have to make while the drill runs.
 */
final class FleetThreads implements Simulation.Voice {
    /** {@code history} is null if none is to be written. */
    record Setup(
            Scenario scenario,
            Share share,
            List<Address> nodes,
            Identities identities,
            @Nullable Path history) {}

    private record Member(
            String name, List<SimUnit> units, FleetQueue queue, CompletableFuture<Simulation> simulation) {}

    private record Milestone(String word, int round) {}

    private final Setup setup;
    private final PrintWriter out;
    private final PrintWriter err;
    private final List<Member> members;
    private final Map<Milestone, Integer> arrivals = new HashMap<>();
    private final CompletableFuture<Long> ready = new CompletableFuture<>();

    FleetThreads(Setup setup, int threads, PrintWriter out, PrintWriter err) {
        this.setup = setup;
        this.out = out;
        this.err = err;
        List<SimUnit> fleet = setup.scenario.fleet();
        int[] dealt = Share.deal(fleet, threads);
        members = IntStream.range(0, threads)
                .mapToObj(thread -> new Member(
                        setup.share.index() + (thread == 0 ? "" : "-" + thread),
                        IntStream.range(0, dealt.length)
                                .filter(unit -> dealt[unit] == thread)
                                .mapToObj(fleet::get)
                                .toList(),
                        new FleetQueue(),
                        new CompletableFuture<>()))
                .toList();
    }

    /** Has each simulation do this on its own thread. Any thread may call it, also before they run. */
    void order(Consumer<Simulation> order) {
        for (Member member : members) {
            member.queue.post(() -> order.accept(member.simulation.join()));
        }
    }

    /** Time 0 is when the last of them is ready. */
    void startWhenReady() {
        // On a thread of its own, since a simulation that posts to a full queue would wait for itself.
        var _ = ready.thenAcceptAsync(zeroMicros -> order(simulation -> simulation.start(zeroMicros)));
    }

    /** Returns when all have stopped and their files are whole. If one fails, the others stop too. */
    void run() {
        var running = members.stream()
                .map(member -> CompletableFuture.runAsync(
                                () -> run(member), Thread.ofPlatform().name("fleet-" + member.name)::start)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                member.queue.close();
                                order(Simulation::stop);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(running).join();
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
        }
        if (setup.history != null) {
            writeAccount(setup.history);
        }
    }

    private void run(Member member) {
        long directUnits =
                member.units.stream().filter(unit -> unit.nameplate().direct()).count();
        FleetQueue queue = member.queue;
        try (var dialer = new Dialer(queue, setup.identities, directUnits);
                HistoryFiles files = setup.history == null ? null : new HistoryFiles(setup.history, member.name);
                queue) {
            History history = files == null ? new History() {} : files;
            var links = new Links(
                    queue,
                    dialer,
                    setup.nodes,
                    member.name,
                    network ->
                            new Fleet(setup.scenario.seed(), member.units, FleetQueue.nowMicros(), network, history));
            var simulation = new Simulation(setup.scenario, links, this);
            member.simulation.complete(simulation);
            simulation.run();
        }
    }

    private void writeAccount(Path history) {
        List<Simulation> all =
                members.stream().map(member -> member.simulation.join()).toList();
        List<String> pools = setup.scenario.fleet().stream()
                .map(unit -> unit.nameplate().pool())
                .distinct()
                .sorted()
                .toList();
        all.getFirst()
                .zeroMicros()
                .ifPresent(zeroMicros -> new SimulatorRun(
                                setup.share,
                                zeroMicros,
                                pools,
                                all.stream()
                                        .mapToLong(Simulation::worstLagMillis)
                                        .max()
                                        .orElseThrow(),
                                all.stream()
                                        .mapToLong(Simulation::recordsWithoutReceipt)
                                        .sum(),
                                all.getFirst().busyCores())
                        .write(history));
    }

    @Override
    public synchronized void reached(String word, int round) {
        if (arrivals.merge(new Milestone(word, round), 1, Integer::sum) == members.size()) {
            out.println(word);
            out.flush();
            if (word.equals(Simulation.READY)) {
                ready.complete(FleetQueue.nowMicros());
            }
        }
    }

    @Override
    public void warn(String line) {
        err.println(line);
        err.flush();
    }
}
