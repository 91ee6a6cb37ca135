package tidewell.desk.record.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tidewell.common.DraftFile;
import tidewell.common.Durable;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.common.StandardOutput;
import tidewell.settlement.proof.FileAudit.Source;

/** Files and folders that appear whole or not at all, so that half an answer is never taken for the answer. */
final class Outputs {
    interface Filler {
        /** Says whether the folder is to be kept. */
        boolean fill(Path folder) throws IOException;
    }

    private Outputs() {}

    /** Without a file it goes to standard output. */
    static void file(@Nullable Path file, Source source) throws IOException {
        if (file == null) {
            StandardOutput.write(source::writeTo);
            return;
        }
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new InputException(file + " is not a plain file: name one");
        }
        // A rename would replace a link, and leave the file that it names as it was.
        Path place = Files.exists(file) ? file.toRealPath() : file;
        // It may name owners, so a new one is for its user alone. One that is replaced keeps its readers.
        Set<PosixFilePermission> mode = EnumSet.of(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE);
        if (Files.exists(place)) {
            mode.addAll(Files.getPosixFilePermissions(place));
        }
        try (var draft = new DraftFile(Files.createFile(partial(place), PosixFilePermissions.asFileAttribute(mode)))) {
            OutputStream out = new BufferedOutputStream(draft.out());
            source.writeTo(out);
            out.flush();
            draft.install(place);
        }
    }

    static boolean newFolder(Path folder, Filler filler) throws IOException {
        if (Files.exists(folder)) {
            throw new InputException(folder + " exists already: name a new folder");
        }
        Path partial = Files.createDirectory(partial(folder));
        try {
            Folders.makePrivate(partial, true);
            boolean keep = filler.fill(partial);
            if (keep) {
                Durable.install(partial, folder);
            }
            return keep;
        } finally {
            Folders.delete(partial);
        }
    }

    /** Not named after the process: in a container, one that was killed had the same number. */
    static Path partial(Path path) throws IOException {
        Path parent = Durable.createFolder(
                Objects.requireNonNull(path.toAbsolutePath().getParent()));
        return parent.resolve(path.getFileName() + "."
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + ".part");
    }
}
