package tidewell.simulator.conformance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An agent on a bench that keeps its inverter tripped while a file exists. */
record TrippedByFile(Subject subject, Path file) implements Subject {
    @Override
    public void trip(boolean tripped) {
        try {
            if (tripped) {
                Files.createFile(file);
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException problem) {
            throw Finding.untested("the file of --trip cannot be made or removed: " + problem);
        }
    }

    @Override
    public void powerOn(String node) {
        subject.powerOn(node);
    }

    @Override
    public void powerOff() {
        subject.powerOff();
    }

    @Override
    public long bootMillis() {
        return subject.bootMillis();
    }

    @Override
    public void requireRunning() {
        subject.requireRunning();
    }
}
