package tidewell.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

public final class Flips {
    public interface Check {
        void run() throws IOException;
    }

    private Flips() {}

    /** Runs the check once for each bit of the file, with only that one flipped. */
    public static void ofEachBit(Path file, Check check) throws IOException {
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(file, damaged, StandardOpenOption.WRITE);
            check.run();
        }
    }
}
