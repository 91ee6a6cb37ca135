package tidewell.drill.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What being stopped and continued costs a process, which a container's limit would not. Each signal wakes every thread,
 * and with hundreds that took a fifth of a ration. Most of a node's threads are idle, and all that those use is this cost.
 */
final class SignalCost {
    private static final int SURELY_IDLE_ONE_IN = 10;

    private Map<Path, Long> nanosByThread = Map.of();

    /** Since the last call. It errs on the low side, and is nothing on a system without {@code /proc}. */
    long nanos(long pid) {
        Map<Path, Long> before = nanosByThread;
        nanosByThread = read(pid);
        long[] used = nanosByThread.entrySet().stream()
                .filter(thread -> before.containsKey(thread.getKey()))
                .mapToLong(thread -> thread.getValue() - before.getOrDefault(thread.getKey(), 0L))
                .sorted()
                .toArray();
        return used.length == 0 ? 0 : used.length * used[used.length / SURELY_IDLE_ONE_IN];
    }

    private static Map<Path, Long> read(long pid) {
        var nanos = new HashMap<Path, Long>();
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path thread : threads.toList()) {
                nanos.put(
                        thread,
                        Long.valueOf(
                                Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]));
            }
            return nanos;
        } catch (IOException | UncheckedIOException ended) {
            return nanos;
        }
    }
}
