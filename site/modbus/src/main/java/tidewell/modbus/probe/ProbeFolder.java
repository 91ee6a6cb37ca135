package tidewell.modbus.probe;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** What is known of one inverter: whether it has passed a probe, how its flash has been used, and the settings that it is owed. One process has it at a time. */
public final class ProbeFolder implements AutoCloseable {
    /** @param setup the profile and options that it passed with */
    public record Passed(
            String setup, int revertMillis, @Range int settleMillis) {}

    private final Path folder;
    private final FolderLock lock;

    public ProbeFolder(Path folder) {
        this.folder = folder;
        try {
            lock = FolderLock.take(Durable.createFolder(folder))
                    .orElseThrow(
                            () -> new InputException("an agent or a probe is using " + folder + ". Stop it first."));
        } catch (IOException failure) {
            throw TextFiles.unwritable(folder, failure);
        }
    }

    public Path flashFile() {
        return folder.resolve("flash.yaml");
    }

    public Path foundFile() {
        return folder.resolve("found.yaml");
    }

    private Path passedFile() {
        return folder.resolve("passed.yaml");
    }

    public Optional<Passed> passed(String setup) {
        return Optional.of(passedFile())
                .filter(Files::exists)
                .map(file -> Yaml.read(file).as(Passed.class))
                .filter(passed -> passed.setup().equals(setup));
    }

    /** Before a probe, so that one which fails leaves no older pass. */
    public void forget() throws IOException {
        Files.deleteIfExists(passedFile());
    }

    public void save(Passed passed) throws IOException {
        String text = "setup: '%s'%nrevert_ms: %d%nsettle_ms: %d%n"
                .formatted(passed.setup(), passed.revertMillis(), passed.settleMillis());
        Durable.write(folder.resolve("passed.new"), text.getBytes(StandardCharsets.UTF_8), passedFile());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
