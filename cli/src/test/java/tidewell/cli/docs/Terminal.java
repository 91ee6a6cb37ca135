package tidewell.cli.docs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** A reader's shell in a folder of its own, where {@code tidewell} is the code under test. */
final class Terminal implements AutoCloseable {
    private static final String PROMPT = "-- the command has ended --";
    private static final String QUICK_START = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC";

    /** {@code status} exits with 1 on a critical finding, which a busy machine may well have. */
    private static final String LAUNCHER = """
            #!/bin/sh
            "$TEST_JAVA" %s --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \\
              -Dtidewell.home="$CHECKOUT" -cp "$TEST_CLASSPATH" tidewell.cli.Main "$@" ||
              { code=$?; [ "$1 $code" = "status 1" ] || exit $code; }
            """.formatted(QUICK_START);

    /** An error status fails the command, after the retries that the interface asks a client for. */
    private static final String CURLRC = "silent\nshow-error\nfail\nretry 20\nretry-delay 1\nnoproxy *\n";

    private final Path folder;
    private final Pattern notRun;
    private final Process shell;
    private final Writer keyboard;
    private final BufferedReader screen;

    Terminal(Path folder, Pattern notRun) throws IOException {
        this.folder = folder;
        this.notRun = notRun;
        Files.writeString(folder.resolve(".curlrc"), CURLRC);
        Files.setPosixFilePermissions(
                Files.writeString(folder.resolve("tidewell"), LAUNCHER), PosixFilePermissions.fromString("rwx------"));
        var builder = new ProcessBuilder("bash").directory(folder.toFile()).redirectErrorStream(true);
        Map<String, String> environment = builder.environment();
        environment.keySet().removeIf(name -> name.startsWith("TIDEWELL_"));
        environment.put("PATH", folder + ":" + environment.get("PATH"));
        environment.put("CURL_HOME", folder.toString());
        environment.put("CHECKOUT", Page.ROOT.toString());
        environment.put("TEST_JAVA", System.getProperty("java.home") + "/bin/java");
        environment.put("TEST_CLASSPATH", System.getProperty("java.class.path"));
        environment.put("TIDEWELL_NODE_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        environment.put("TIDEWELL_SIMULATOR_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        shell = builder.start();
        keyboard = shell.outputWriter(UTF_8);
        screen = shell.inputReader(UTF_8);
    }

    /** Types each of a page's commands, fitted to the test's cluster, and gives all that they print. */
    String follow(String page, UnaryOperator<String> fit) throws IOException {
        var output = new StringBuilder();
        List<String> commands = Page.read(page).commands().stream()
                .filter(command -> !notRun.matcher(command).find())
                .toList();
        if (commands.isEmpty()) {
            throw new AssertionError(page + " has no command to run");
        }
        for (String command : commands) {
            output.append(type(fit.apply(command)));
        }
        return output.toString();
    }

    String type(String command) throws IOException {
        Files.writeString(folder.resolve(".command"), command + "\n");
        keyboard.write(". ./.command </dev/null; printf '\\n%%s\\n' \"%s $?\"\n".formatted(PROMPT));
        keyboard.flush();
        var output = new StringBuilder();
        String line = screen.readLine();
        for (; line != null && !line.startsWith(PROMPT); line = screen.readLine()) {
            output.append(line).append('\n');
        }
        if (!(PROMPT + " 0").equals(line)) {
            throw new AssertionError("this failed: " + command + "\n" + output);
        }
        return output.toString();
    }

    @Override
    public void close() {
        List<ProcessHandle> started = shell.descendants().toList();
        shell.destroyForcibly();
        started.forEach(ProcessHandle::destroyForcibly);
    }
}
