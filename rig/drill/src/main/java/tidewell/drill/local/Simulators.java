package tidewell.drill.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;

/** The simulator processes of a drill, steered by lines on their input. */
public final class Simulators {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    private record Simulator(Child child, Set<String> said) {}

    private final List<Simulator> all = new CopyOnWriteArrayList<>();
    private final Tasks listeners = Tasks.dedicated("simulator-output");

    void add(Child child) {
        var simulator = new Simulator(child, ConcurrentHashMap.newKeySet());
        all.add(simulator);
        listeners.start(() -> child.process().inputReader(UTF_8).lines().forEach(simulator.said::add));
    }

    public Optional<String> lackOfLinks() {
        return lackOf("ready")
                .map(lack ->
                        lack + lastSaid("waiting:").map(why -> " (" + why + ")").orElse(""));
    }

    /** Sets the wall clock of the scenario's time 0. */
    public void start(long zeroMicros) {
        tell("start " + zeroMicros);
    }

    /** Ends the events on units, and asks to be told anew when no record is outstanding. */
    public void finish() {
        all.forEach(simulator -> simulator.said.remove("drained"));
        tell("finish");
    }

    public Optional<String> lackOfReceipts() {
        return lackOf("drained");
    }

    /** Waits only for those that are running. */
    private Optional<String> lackOf(String word) {
        long lacking = all.stream()
                .filter(simulator -> simulator.child.isAlive() && !simulator.said.contains(word))
                .count();
        return lacking == 0
                ? Optional.empty()
                : Optional.of("%d of %d simulators are not %s".formatted(lacking, all.size(), word));
    }

    /** Lets them complete their files, and says what went wrong, if anything did. */
    public Optional<String> stop() throws InterruptedException {
        tell("stop");
        if (WallClock.awaitNone(WallClock.after(STOP_TIMEOUT), () -> lackOf("stopped"))
                .isPresent()) {
            all.forEach(simulator -> simulator.child.kill());
            return Optional.of("a simulator did not stop in time, so its files may be incomplete");
        }
        return all.stream()
                .filter(simulator -> simulator.child.process().exitValue() != 0)
                .findFirst()
                .map(simulator -> simulator.child.obituary())
                .or(() -> lastSaid("behind the clock"));
    }

    private Optional<String> lastSaid(String words) {
        return all.stream()
                .flatMap(simulator -> simulator.child.lastSaid(words).stream())
                .findFirst();
    }

    public Optional<String> crash() {
        return all.stream()
                .filter(simulator -> !simulator.child.isAlive())
                .findFirst()
                .map(simulator -> simulator.child.obituary());
    }

    synchronized void tell(String line) {
        for (Simulator simulator : all) {
            OutputStream input = simulator.child.process().getOutputStream();
            try {
                input.write((line + "\n").getBytes(UTF_8));
                input.flush();
            } catch (IOException _) {
                // It has ended, which crash() and stop() report.
            }
        }
    }
}
