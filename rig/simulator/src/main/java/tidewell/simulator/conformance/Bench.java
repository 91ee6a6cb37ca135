package tidewell.simulator.conformance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** An agent on a bench, which keeps its inverter tripped while one file exists, and its true delivery in another. */
record Bench(
        Subject subject, @Nullable Path tripFile, @Nullable Path powerFile) implements Subject {
    @Override
    public OptionalDouble trueWatts() {
        try {
            return powerFile == null
                    ? subject.trueWatts()
                    : OptionalDouble.of(
                            Double.parseDouble(Files.readString(powerFile).strip()));
        } catch (IOException | NumberFormatException problem) {
            throw Finding.untested("the file of --power has no number of watts: " + problem);
        }
    }

    @Override
    public void trip(boolean tripped) {
        if (tripFile == null) {
            subject.trip(tripped);
            return;
        }
        try {
            if (tripped) {
                Files.createFile(tripFile);
            } else {
                Files.deleteIfExists(tripFile);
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
    public long returnMillis() {
        return subject.returnMillis();
    }

    @Override
    public void requireRunning() {
        subject.requireRunning();
    }
}
