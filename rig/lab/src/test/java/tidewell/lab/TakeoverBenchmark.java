package tidewell.lab;

import java.io.File;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import tidewell.dispatch.replay.PlannerCheckpoint;
import tidewell.dispatch.replay.PracticeTakeover;
import tidewell.dispatch.replay.ReplayingPlanner;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRows;
import tidewell.testkit.VirtualTime;

/** Times a process that has never led as it takes over some logs at once. Arguments: the units of a log, the logs, and the rounds of practice. */
final class TakeoverBenchmark {
    private static final int TAKEOVER_MILLIS = 34_000;

    private TakeoverBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        String keys =
                "seed: 1, units: %s, hardware: real, duration_s: 36, activations: [{from_s: 0, to_s: 36, level: 0.95}]"
                        .formatted(arguments[0]);
        // The lab's classes are loaded anew too, so the calls are handed over as plain lists.
        List<List<Object>> calls = Capture.ofReplicas(keys).getFirst().calls.stream()
                .filter(call -> call.atMillis() < TAKEOVER_MILLIS)
                .map(call -> switch (call) {
                    case Capture.Heard heard -> List.<Object>of(heard.padded(), heard.heardMillis());
                    case Capture.Other other -> List.<Object>of(other.method(), other.arguments());
                })
                .toList();
        for (String rounds : List.of(arguments).subList(2, arguments.length)) {
            try (var loader = coldLoader()) {
                var run = loader.loadClass(Followers.class.getName())
                        .getDeclaredMethod("takeOver", List.class, int.class, int.class);
                run.setAccessible(true);
                run.invoke(null, calls, Integer.parseInt(arguments[1]), Integer.parseInt(rounds));
            }
        }
    }

    /** Its planner has not been compiled by the capture. */
    private static URLClassLoader coldLoader() throws Exception {
        List<URL> path = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            path.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(path.toArray(URL[]::new)) {
            @Override
            protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                if (!name.matches("tidewell[.](planner|dispatch|lab)[.].*")) {
                    return super.loadClass(name, resolve);
                }
                Class<?> loaded = findLoadedClass(name);
                return loaded == null ? findClass(name) : loaded;
            }
        };
    }

    static final class Followers {
        private Followers() {}

        static void takeOver(List<List<Object>> calls, int logs, int rounds) throws Exception {
            var time = new VirtualTime(0);
            List<ReplayingPlanner> followers = new ArrayList<>();
            while (followers.size() < logs) {
                followers.add(new ReplayingPlanner(Planner::create, new PlannerCheckpoint(), time));
            }
            var rows = new ReportRows();
            for (List<Object> call : calls) {
                for (ReplayingPlanner follower : followers) {
                    tell(follower, call, time, rows);
                }
            }
            PracticeTakeover practice = followers.getFirst().practice().orElseThrow();
            for (int round = 0; round < rounds; round++) {
                var _ = practice.play();
                Thread.sleep(60);
            }
            System.gc();
            long cpuMillis = cpuMillis();
            long startNanos = System.nanoTime();
            try (var threads = Executors.newCachedThreadPool()) {
                for (var done : threads.invokeAll(followers.stream()
                        .<Callable<Object>>map(follower -> () -> {
                            follower.lead(Long.MAX_VALUE);
                            return follower.plan(time.nowMillis());
                        })
                        .toList())) {
                    done.get();
                }
            }
            System.out.printf(
                    "after %d rounds: %d ms, and %d of CPU%n",
                    rounds, (System.nanoTime() - startNanos) / 1_000_000, cpuMillis() - cpuMillis);
        }

        private static void tell(ReplayingPlanner follower, List<Object> call, VirtualTime time, ReportRows rows)
                throws Exception {
            if (call.getFirst() instanceof byte[] padded && call.getLast() instanceof Long heardMillis) {
                time.skip(Math.max(0, heardMillis - time.nowMillis()));
                rows.clear();
                follower.heard(rows.decode(padded, 0, padded.length - ReportRows.PADDING_BYTES), heardMillis);
                follower.follow(time.nowMillis());
            } else if (call.getFirst() instanceof Method method && method.getReturnType() == void.class) {
                Planner.class
                        .getMethod(method.getName(), method.getParameterTypes())
                        .invoke(follower, ((List<?>) call.getLast()).toArray());
            }
        }

        private static long cpuMillis() {
            return ProcessHandle.current()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow()
                    .toMillis();
        }
    }
}
