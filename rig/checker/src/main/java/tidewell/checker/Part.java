package tidewell.checker;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.scenario.Share;
import tidewell.scenario.SimulatorRun;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The summary of one simulator's share of a history, as a file.
 *
 * @param drill the fingerprint of the fleet and the run
 */
record Part(int version, long drill, Summary summary) {
    static final String FOLDER = "parts";
    static final String ENDING = ".json.gz";

    private static final int VERSION = 4;
    private static final JsonMapper JSON = JsonMapper.builder()
            .changeDefaultVisibility(
                    visible -> visible.withFieldVisibility(Visibility.ANY).withCreatorVisibility(Visibility.ANY))
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .build();

    static void write(Drill drill, Summary summary, Path file) {
        try {
            Files.createDirectories(file.toAbsolutePath().resolveSibling(".").normalize());
            try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
                out.write(JSON.writeValueAsBytes(new Part(VERSION, drill.fingerprint(), summary)));
            }
        } catch (IOException e) {
            throw TextFiles.unwritable(file, e);
        }
    }

    /** The sum of the parts in a folder, on the operator's clock. */
    static Summary merge(Drill drill, Path folder) {
        List<Path> files = Folders.list(folder, ENDING);
        if (files.isEmpty()) {
            throw new InputException(
                    folder + ": it holds no " + ENDING + " files. Copy the output of each --part into it.");
        }
        long fingerprint = drill.fingerprint();
        Summary total = new Summary();
        for (Path file : files) {
            Part part = read(file);
            if (part.drill != fingerprint) {
                throw new InputException(
                        file + ": it was made from another scenario, or its simulator's time 0 was not "
                                + drill.zeroMicros + ". Remove it.");
            }
            Share share = part.summary.simulators.getFirst().share();
            for (SimulatorRun other : total.simulators) {
                if (other.share().index() == share.index() || other.share().count() != share.count()) {
                    throw new InputException(file + ": its part " + share + " overlaps another file's " + other.share()
                            + ". Keep one file for each simulator.");
                }
            }
            for (PoolSummary pool : part.summary.pools.values()) {
                pool.retime(micros -> drill.clocks.simulators().operatorMicros(share.index(), micros));
            }
            total.add(part.summary);
        }
        return total;
    }

    private static Part read(Path file) {
        try (InputStream in = TextFiles.bytes(file)) {
            Part part = JSON.readValue(in, Part.class);
            if (part.version == VERSION && part.summary.simulators.size() == 1) {
                return part;
            }
            throw new InputException(file + ": it was made by another version of Tidewell. Make it again.");
        } catch (IOException | JacksonException e) {
            throw new InputException(
                    file + ": it is damaged, or not the output of this version's --part. Make it again.", e);
        }
    }
}
