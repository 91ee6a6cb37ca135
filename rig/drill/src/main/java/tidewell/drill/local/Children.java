package tidewell.drill.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tidewell.drill.support.DrillFailure;

/** Starts processes, and ends them all on closing, Ctrl-C or SIGTERM. */
final class Children implements AutoCloseable {
    private final List<Child> started = new ArrayList<>();
    private final Thread onShutdown = new Thread(this::endAll, "end-children");
    private boolean ended;

    Children() {
        Runtime.getRuntime().addShutdownHook(onShutdown);
    }

    synchronized Child start(String name, ProcessBuilder builder, Path log) throws IOException {
        if (ended) {
            throw new DrillFailure("stopped before " + name + " could start");
        }
        var child = new Child(name, builder, log);
        started.removeIf(earlier -> !earlier.isAlive());
        started.add(child);
        return child;
    }

    synchronized boolean ended() {
        return ended;
    }

    private synchronized void endAll() {
        ended = true;
        started.forEach(Child::kill);
        started.forEach(Child::awaitExit);
    }

    @Override
    public void close() {
        endAll();
        try {
            Runtime.getRuntime().removeShutdownHook(onShutdown);
        } catch (IllegalStateException _) {
            // The hook is running already.
        }
    }
}
