package tidewell.verification.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** True time, which no process can read, and all the chance in a run. The same seed gives the same run. */
public final class Timeline {
    private static final int MAX_FINDINGS = 20;

    public record Finding(Check check, long atMillis, String what) {}

    private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Finding> findings = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private final Set<String> expectedErrors = new HashSet<>();
    private final SplittableRandom random;
    private long nowMicros;
    private boolean heedsErrors;
    private long scheduled;
    private long skippedMicros;
    private long fingerprint;
    private String speaker = "";
    private Predicate<Throwable> expected = _ -> false;

    /** A negative seed has its nodes tick as if they had hundreds of pools. */
    public final boolean crowded;

    /** Seeds from this one on draw overloads among their faults. */
    public static final long FIRST_OVERLOADED_SEED = 1_000_000_000;

    public final boolean overloaded;

    /** Seeds from this one on draw grid limits instead. */
    public static final long FIRST_LIMITED_SEED = 2 * FIRST_OVERLOADED_SEED;

    public final boolean limited;

    /** Seeds from this one on have small bounds, a script that never pauses, and days that pass. */
    public static final long FIRST_CRAMPED_SEED = 3 * FIRST_OVERLOADED_SEED;

    public final boolean cramped;

    /** Seeds from this one on have inverters that keep a setpoint when their agents die. */
    public static final long FIRST_KEEPING_SEED = 4 * FIRST_OVERLOADED_SEED;

    public final boolean keeping;

    public Timeline(long seed) {
        crowded = seed < 0;
        keeping = seed >= FIRST_KEEPING_SEED;
        cramped = seed >= FIRST_CRAMPED_SEED && !keeping;
        limited = seed >= FIRST_LIMITED_SEED && seed < FIRST_CRAMPED_SEED;
        overloaded = seed >= FIRST_OVERLOADED_SEED && seed < FIRST_LIMITED_SEED;
        random = new SplittableRandom(seed);
    }

    public long nowMicros() {
        return nowMicros;
    }

    public long nowMillis() {
        return nowMicros / 1_000;
    }

    public SplittableRandom random() {
        return random;
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** As likely in any one decade as in any other, so that both races and long outages come up. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void at(long atMicros, Runnable action) {
        events.add(new Event(Math.max(atMicros, nowMicros), scheduled++, action));
    }

    public void after(long millis, Runnable action) {
        at(nowMicros + millis * 1_000, action);
    }

    public void every(long millis, Runnable action) {
        after(millis, () -> {
            every(millis, action);
            action.run();
        });
    }

    /** Time passes in which nothing runs. It counts toward no limit of a run. */
    public void skip(long micros) {
        nowMicros += micros;
        skippedMicros += micros;
    }

    public void run(long millis) {
        runUntil(() -> false, millis);
    }

    /** Says whether the condition came true in time. It is tried after every event. */
    public boolean runUntil(BooleanSupplier condition, long limitMillis) {
        long endMicros = nowMicros - skippedMicros + limitMillis * 1_000;
        SwallowedErrors.reportTo(this);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().atMicros > endMicros + skippedMicros) {
                nowMicros = endMicros + skippedMicros;
                return false;
            }
            Event event = events.remove();
            nowMicros = Math.max(nowMicros, event.atMicros);
            fingerprint = fingerprint * 31 + nowMicros;
            try {
                event.action.run();
            } catch (RuntimeException | AssertionError e) {
                threw(e);
            }
        }
        return true;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    public void require(boolean holds, Check check, String format, Object... values) {
        if (!holds && findings.stream().filter(found -> found.check == check).count() < MAX_FINDINGS) {
            findings.add(new Finding(check, nowMillis(), format.formatted(values)));
        }
    }

    public void threw(Throwable thrown) {
        Throwable cause = thrown;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        require(expected.test(cause), Check.NO_EXCEPTION, "%s at %s", cause, List.of(cause.getStackTrace()));
    }

    void loggedAnError(String line) {
        require(
                !heedsErrors || expectedErrors.stream().anyMatch(line::contains),
                Check.NO_EXCEPTION,
                "%s logged the error: %s",
                speaker,
                line);
    }

    /** From now on any error that is logged is a finding, unless it is expected. */
    public void heedErrors() {
        heedsErrors = true;
    }

    /** From now on an error with these words is true. */
    public void expectError(String words) {
        expectedErrors.add(words);
    }

    /** What the product logs of a fault that the run has caused is no finding. */
    public void expect(Predicate<Throwable> cause) {
        expected = expected.or(cause);
    }

    /** Names whose log is being written, and returns whose it was. */
    public String speaker(String name) {
        String before = speaker;
        speaker = name;
        return before;
    }

    void logged(String line) {
        tell("  " + speaker + " logs: " + line);
    }

    /** Adds a line to the story that is printed with a failure. */
    public void tell(String line) {
        story.add(nowMillis() + " ms: " + line);
    }

    public List<Finding> findings() {
        return findings;
    }

    public List<String> story() {
        return story;
    }

    /** Differs between any two runs that differ in when something happened. */
    public long fingerprint() {
        return fingerprint;
    }
}
