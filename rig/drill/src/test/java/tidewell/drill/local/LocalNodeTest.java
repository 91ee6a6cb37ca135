package tidewell.drill.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tidewell.drill.support.WallClock;

/** Any program will do as the node here. Its state is read from the system, as a letter: S runs, T is stopped. */
@EnabledOnOs(OS.LINUX)
class LocalNodeTest {
    private static final String GONE = "ZX";

    @TempDir
    Path folder;

    @AutoClose
    private final Children children = new Children();

    /** A drill that has paused a node, and waits to be killed. */
    static final class DoomedDrill {
        static void main(String[] args) throws IOException, InterruptedException {
            LocalNode node = node(new Children(), Path.of(args[0]), "exec sleep 600");
            node.pause();
            System.out.println(node.pid());
            Thread.sleep(Duration.ofMinutes(1));
        }

        private DoomedDrill() {}
    }

    /** Says how each write and sync went, a line for each line that it reads. */
    static final class Syncer {
        static void main(String[] args) throws IOException {
            try (var file = FileChannel.open(Path.of(args[0]), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                while (IO.readln() != null) {
                    IO.println(writeAndSync(file));
                }
            }
        }

        private static String writeAndSync(FileChannel file) {
            long startNanos = System.nanoTime();
            try {
                file.write(ByteBuffer.allocate(1));
                file.force(false);
                return Long.toString((System.nanoTime() - startNanos) / 1_000_000);
            } catch (IOException refused) {
                return "refused";
            }
        }

        private Syncer() {}
    }

    private static Process java(Class<?> main, Path argument) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        argument.toString())
                .start();
    }

    private static String ask(Process process) throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
        return process.inputReader(UTF_8).readLine();
    }

    @Test
    void aRunningProcessGetsAFullDiskAndThenASlowOne() throws Exception {
        Process syncer = java(Syncer.class, folder.resolve("file"));
        try {
            assertThat(ask(syncer)).containsOnlyDigits();
            Disks.refuseWrites(syncer, true);
            assertThat(ask(syncer)).isEqualTo("refused");
            Disks.refuseWrites(syncer, false);
            SlowSync.attach(syncer.pid(), folder.resolve("dial"));
            SlowSync.set(folder.resolve("dial"), 700);
            assertThat(ask(syncer)).asLong().isGreaterThanOrEqualTo(700);
        } finally {
            syncer.destroyForcibly();
        }
    }

    private static LocalNode node(Children children, Path folder, String script) throws IOException {
        return new LocalNode(
                0, children, new ProcessBuilder("sh", "-c", script), folder.resolve("data"), folder.resolve("log"));
    }

    private static char state(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
            return stat.charAt(stat.lastIndexOf(')') + 2);
        } catch (IOException gone) {
            return gone instanceof NoSuchFileException ? 'X' : '?';
        }
    }

    private static void assertBecomes(long pid, String states) throws InterruptedException {
        Optional<String> otherState = WallClock.awaitNone(
                WallClock.after(Duration.ofSeconds(20)),
                () -> Optional.of("" + state(pid)).filter(state -> !states.contains(state)));
        assertThat(otherState).isEmpty();
    }

    @Test
    void aPausedNodeDiesWithADrillThatIsKilled() throws Exception {
        Process drill = java(DoomedDrill.class, folder);
        long pid = Long.parseLong(drill.inputReader(UTF_8).readLine());
        assertBecomes(pid, "T");
        drill.destroyForcibly();
        assertBecomes(pid, GONE);
    }

    @Test
    void aNodeRunsOnlyWhenTheLastOfItsOverlappingFaultsHasEnded() throws Exception {
        LocalNode node = node(children, folder, "exec sleep 600");
        long first = node.pid();
        node.pause();
        node.kill();
        node.kill();
        node.restart();
        assertBecomes(first, GONE);
        assertThat(node.pid()).isEqualTo(first);
        assertThat(node.crash()).isEmpty();

        node.restart();
        assertBecomes(node.pid(), "T");
        node.resume();
        assertBecomes(node.pid(), "S");
        children.close();
        assertBecomes(node.pid(), GONE);
    }

    @Test
    void copyingADiskNeitherStopsARunningNodeNorWakesAPausedOne() throws Exception {
        Files.writeString(Files.createDirectories(folder.resolve("data/pool")).resolve("log"), "entries");
        LocalNode node = node(children, folder, "exec sleep 600");
        node.copyDisk(folder.resolve("running"));
        assertBecomes(node.pid(), "S");
        node.pause();
        node.copyDisk(folder.resolve("paused"));
        assertBecomes(node.pid(), "T");
        assertThat(folder.resolve("running/pool/log")).hasContent("entries");
        assertThat(folder.resolve("paused/pool/log")).hasContent("entries");
    }

    @Test
    void eachStartThatHangsIsWarnedOfOnceAndAPauseIsNone() throws Exception {
        LocalNode node = node(children, folder, "exec sleep 600");
        var answers = new AtomicBoolean(true);
        var check = new StartCheck(node, answers::get);
        assertThat(warnings(check)).isEmpty();
        answers.set(false);
        node.kill();
        node.pause();
        node.restart();
        assertThat(warnings(check)).isEmpty();

        node.resume();

        assertThat(warnings(check)).singleElement().asString().contains("node 0", "has not answered");
    }

    private static List<String> warnings(StartCheck check) {
        return Stream.generate(check::look)
                .limit(3 * StartCheck.MOST_LOOKS)
                .flatMap(Optional::stream)
                .toList();
    }

    @Test
    void aNodeThatEndsByItselfIsReportedWithItsLastWords() throws Exception {
        LocalNode node = node(children, folder, "echo the disk is on fire; exit 3");
        WallClock.awaitNone(
                WallClock.after(Duration.ofSeconds(20)),
                () -> node.crash().isPresent() ? Optional.empty() : Optional.of("it runs"));
        assertThat(node.crash().orElseThrow()).contains("node 0", "status 3", "the disk is on fire");
    }
}
