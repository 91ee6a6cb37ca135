package tidewell.drill.profile;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import tidewell.common.InputException;
import tidewell.common.TableWriter;
import tidewell.drill.support.Timetable;

/** Has async-profiler sample a drill's processes. Each writes in slices, so one that is killed loses only its last. */
public final class Profiler {
    public static final String FOLDER = "profile";

    private static final int SLICE_SECONDS = 5;
    /** No kernel ticks more slowly, and none samples between its ticks. */
    private static final int INTERVAL_MILLIS = 10;

    private static final Map<String, String> PLATFORMS = Map.of("amd64", "linux-x64", "aarch64", "linux-arm64");

    private final Path folder;
    private final Path library;

    public Profiler(Path history) throws IOException {
        folder = Files.createDirectories(history.resolve(FOLDER)).toAbsolutePath();
        library = folder.resolve("libasyncProfiler.so");
        String processor = System.getProperty("os.arch");
        try (InputStream packed =
                Profiler.class.getResourceAsStream("/" + PLATFORMS.get(processor) + "/" + library.getFileName())) {
            if (packed == null) {
                throw new InputException("there is no profiler for " + processor + ". Leave out --profile.");
            }
            Files.copy(packed, library);
        }
    }

    /** For a process that runs this command. */
    public List<String> jvmOptions(String command) {
        return List.of("-agentpath:%s=start,quiet,event=ctimer,interval=%dms,collapsed,loop=%ds,file=%s-%%p-%%n.slice"
                .formatted(library, INTERVAL_MILLIS, SLICE_SECONDS, folder.resolve(command)));
    }

    /** Joins the slices from the end of the cold start to the last target into one file, and deletes all of them. */
    public Stages warm(String command, Timetable times) throws IOException {
        long fromMicros = times.at(times.scenario().warmSeconds() + SLICE_SECONDS);
        long untilMicros = times.at(times.scenario().lastTargetSeconds());
        Map<String, Long> samples = new TreeMap<>();
        try (var slices = Files.newDirectoryStream(folder, command + "-*.slice")) {
            for (Path slice : slices) {
                long endMicros = Files.getLastModifiedTime(slice).to(TimeUnit.MICROSECONDS);
                if (endMicros >= fromMicros && endMicros <= untilMicros) {
                    add(Files.readString(slice), samples);
                }
                Files.delete(slice);
            }
        }
        Files.write(
                folder.resolve(command + ".collapsed"),
                samples.entrySet().stream()
                        .map(stack -> stack.getKey() + " " + stack.getValue())
                        .toList());
        return new Stages(command, samples);
    }

    /** Writes the CPU time of each stage in each slice that a profiled node has left in this history. */
    public static void writeStages(Path history, Path file) throws IOException {
        try (var table = TableWriter.create(file, List.of("until_us", "stage", "cpu_ms"));
                var slices = Files.newDirectoryStream(history.resolve(FOLDER), "node-*.slice")) {
            for (Path slice : slices) {
                long endMicros = Files.getLastModifiedTime(slice).to(TimeUnit.MICROSECONDS);
                Map<String, Long> samples = new TreeMap<>();
                add(Files.readString(slice), samples);
                new Stages("node", samples)
                        .samples()
                        .forEach((stage, count) -> table.whole(endMicros)
                                .text(stage)
                                .whole(count * INTERVAL_MILLIS)
                                .endRow());
            }
        }
    }

    /** A kill may have cut the last line short. */
    private static void add(String slice, Map<String, Long> samples) {
        slice.substring(0, slice.lastIndexOf('\n') + 1).lines().forEach(line -> {
            int space = line.lastIndexOf(' ');
            samples.merge(line.substring(0, space), Long.parseLong(line.substring(space + 1)), Long::sum);
        });
    }
}
