package tidewell.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * A small file of a node's own, in which each line is followed by its checksum as a comment. So damage costs the lines
 * that it hits, and alters none.
 *
 * @param sound the lines whose checksums are right
 * @param whole the file has at least one of those, and nothing else
 */
public record CheckedLines(List<String> sound, boolean whole) {
    public static CheckedLines of(byte[] file) {
        String text = new String(file, UTF_8);
        List<String> lines = text.lines().toList();
        var sound = new ArrayList<String>();
        for (int i = 1; i < lines.size(); i++) {
            if (lines.get(i).equals(checksum(lines.get(i - 1)))) {
                sound.add(lines.get(i - 1));
            }
        }
        return new CheckedLines(
                List.copyOf(sound), !sound.isEmpty() && text(sound).equals(text));
    }

    /** Durably and in one step, by way of a draft whose name ends in {@code .new}. */
    public static void write(Path file, List<String> lines) throws IOException {
        Durable.write(
                file.resolveSibling(file.getFileName() + ".new"), text(lines).getBytes(UTF_8), file);
    }

    public static String text(List<String> lines) {
        return lines.stream().map(line -> line + "\n" + checksum(line) + "\n").collect(Collectors.joining());
    }

    private static String checksum(String line) {
        var checksum = new CRC32C();
        checksum.update(line.getBytes(UTF_8));
        return "# crc32c " + Long.toHexString(checksum.getValue());
    }
}
