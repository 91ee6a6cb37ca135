package tidewell.simulator.conformance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.common.Folders;
import tidewell.common.InputException;

/** An agent that is a program on this machine. A power cut is a SIGKILL. */
final class Program implements Subject, AutoCloseable {
    /** `tidewell agent` may wait for an inverter's timer, and watch a battery that stands still for half a minute. */
    private static final long BOOT_MILLIS = 150_000;

    private static final long RETURN_MILLIS = 60_000;

    private final List<String> command;
    private final Path folder;
    private @Nullable Process process;

    Program(List<String> command) throws IOException {
        this.command = command;
        folder = Files.createTempDirectory("tidewell-conformance");
        Runtime.getRuntime().addShutdownHook(new Thread(this::powerOff));
    }

    @Override
    public synchronized void powerOn(String node) {
        List<String> words = command.stream()
                .map(word -> word.replace("{node}", node).replace("{dir}", folder.toString()))
                .toList();
        try {
            process = new ProcessBuilder(words)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException problem) {
            throw new InputException(problem.getMessage() + ". Check the agent's command after --.", problem);
        }
    }

    @Override
    public synchronized void powerOff() {
        if (process != null) {
            List<ProcessHandle> children = process.descendants().toList();
            process.destroyForcibly().onExit().join();
            children.forEach(ProcessHandle::destroyForcibly);
            process = null;
        }
    }

    @Override
    public synchronized void requireRunning() {
        if (process != null && !process.isAlive()) {
            throw Finding.broken("its program exited with status " + process.exitValue());
        }
    }

    @Override
    public long bootMillis() {
        return BOOT_MILLIS;
    }

    @Override
    public long returnMillis() {
        return RETURN_MILLIS;
    }

    @Override
    public void close() throws IOException {
        powerOff();
        Folders.delete(folder);
    }
}
