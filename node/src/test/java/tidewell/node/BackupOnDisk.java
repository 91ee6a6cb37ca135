package tidewell.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** A backup's folder, as its list has it. */
record BackupOnDisk(Path root) {
    /** The process that is killed. */
    public static final class Victim {
        public static void main(String[] arguments) {
            new CommandLine(new BackupCommand()).execute(arguments);
        }
    }

    /** At one of the steps that show in the folder. */
    void killABackup(URI node, int afterSteps) throws Exception {
        String seen = files();
        var process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Victim.class.getName(),
                        root.toString(),
                        "--node=" + node)
                .redirectErrorStream(true)
                .redirectOutput(root.resolveSibling("killed.log").toFile())
                .start();
        try {
            for (int steps = afterSteps; steps > 0 && process.isAlive(); ) {
                String now = files();
                steps -= now.equals(seen) ? 0 : 1;
                seen = now;
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Those have no list, and a pool's fleet is its tables. */
    void makeItOfAnEarlierRelease() throws IOException {
        try (var files = Files.walk(root)) {
            for (Path file : files.filter(each -> each.getFileName().toString().matches("_backup\\.json|fleet-.*"))
                    .toList()) {
                Files.delete(file);
            }
        }
    }

    private String files() {
        return Stream.of("", "p0", "p1", "p1~0", "p1~1")
                .map(name -> Arrays.toString(root.resolve(name).toFile().list()))
                .collect(Collectors.joining());
    }

    /** By pool. */
    private JsonNode list() {
        return Json.MAPPER.readTree(root.resolve("_backup.json")).path("pools");
    }

    /** The parts that the list names. */
    String parts() {
        return list().findValues("fleet") + " " + list().findValues("logs");
    }

    /** Each pool's newest segment. */
    Map<String, Long> heads(List<String> pools) {
        return pools.stream()
                .collect(Collectors.toMap(
                        pool -> pool,
                        pool -> list().path(pool)
                                .path("logs")
                                .path(pool)
                                .path("segments")
                                .asLong()));
    }

    Map<Path, ByteString> segments() throws IOException {
        var files = new TreeMap<Path, ByteString>();
        for (JsonNode logs : Files.exists(root) ? list().findValues("logs") : List.<JsonNode>of()) {
            for (var log : logs.properties()) {
                var segments = new SegmentFolder(root.resolve(log.getKey()));
                for (long number = 1; number <= log.getValue().path("segments").asLong(); number++) {
                    files.put(segments.file(number), ByteString.copyFrom(Files.readAllBytes(segments.file(number))));
                }
            }
        }
        return files;
    }

    boolean hasStubs(String pool) {
        return list().path(pool).findValues("stubs").stream().anyMatch(stubs -> !stubs.isEmpty());
    }
}
