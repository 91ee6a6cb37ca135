package tidewell.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Opens UTF-8 text, and puts failures to read it into words. */
public final class TextFiles {
    private static final int BUFFER_BYTES = 1 << 16;

    private TextFiles() {}

    /** The bytes of a file, unpacked if its name ends in {@code .gz}. */
    public static InputStream bytes(Path file) throws IOException {
        InputStream stored = Files.newInputStream(file);
        try {
            return file.toString().endsWith(".gz") ? new GZIPInputStream(stored, BUFFER_BYTES) : stored;
        } catch (IOException e) {
            stored.close();
            throw e;
        }
    }

    /** All the bytes of a table that is sent on as it is. */
    public static byte[] readAll(Path file, int maxBytes) {
        try (InputStream in = bytes(file)) {
            byte[] all = in.readNBytes(maxBytes + 1);
            if (all.length > maxBytes) {
                throw new InputException(file + ": it has more than " + maxBytes + " bytes. Split it.");
            }
            return all;
        } catch (IOException e) {
            throw unreadable(file.toString(), e);
        }
    }

    public static Reader open(Path file) {
        try {
            return utf8(bytes(file));
        } catch (IOException e) {
            throw unreadable(file.toString(), e);
        }
    }

    /** Fails on bytes that are not UTF-8: a name with a replaced letter would be another unit's name. */
    public static Reader utf8(InputStream bytes) {
        return new InputStreamReader(bytes, UTF_8.newDecoder());
    }

    static InputException unreadable(String source, Throwable failure) {
        String problem = switch (failure) {
            case NoSuchFileException _ -> "there is no such file. Check the path.";
            case AccessDeniedException _ -> "this user may not read it. Check its permissions.";
            case CharacterCodingException _ ->
                "its encoding is not UTF-8. Save it as UTF-8 text (in a spreadsheet: \"CSV UTF-8\").";
            case ZipException _ -> "it is not a sound gzip file. Pack it again, or drop .gz from its name.";
            default -> "it cannot be read (" + failure.getMessage() + "). Check that it is a whole file.";
        };
        return new InputException(source + ": " + problem, failure);
    }

    public static InputException unwritable(Path file, IOException failure) {
        String cause = switch (failure) {
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException inTheWay -> inTheWay.getFile() + " is not a folder";
            default -> failure.getMessage();
        };
        return new InputException(file + ": it cannot be written (" + cause + "). Choose another place.", failure);
    }

    /** Somebody's text as a message may show it: quoted, short, and with nothing that a terminal would obey. */
    public static String quote(String text) {
        String shown = text.length() > Names.MAX_LENGTH ? text.substring(0, Names.MAX_LENGTH) + "..." : text;
        return "\"" + shown.replaceAll("[\\p{Cc}\\p{Cf}]", "?") + "\"";
    }
}
