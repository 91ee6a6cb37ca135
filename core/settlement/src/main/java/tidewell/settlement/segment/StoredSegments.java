package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The segments of a folder. An export lists its links in one file, so that those without rows need none of their own. */
public final class StoredSegments {
    /** The log's name on a line, and then a run of packed links. */
    public static final String LINKS = "links.bin";

    private final SegmentFolder folder;
    private final BitSet files;
    private final List<Link> listed = new ArrayList<>();

    /** A day is read in some hundred scans, and each goes through the links of all later segments. */
    private final Map<Long, Link> linksOfFiles = new ConcurrentHashMap<>();

    public StoredSegments(SegmentFolder folder) throws IOException {
        this.folder = folder;
        this.files = folder.present();
        Path links = folder.path().resolve(LINKS);
        if (Files.exists(links)) {
            read(Files.readAllBytes(links));
        }
    }

    public static void writeLinks(Chain chain, long first, OutputStream out) throws IOException {
        var buffered = new BufferedOutputStream(out);
        buffered.write((chain.head().pool() + "\n").getBytes(UTF_8));
        for (long number = first; number <= chain.head().number(); number++) {
            buffered.write(chain.link(number).packed());
        }
        buffered.flush();
    }

    private void read(byte[] bytes) throws IOException {
        var in = ByteBuffer.wrap(bytes);
        int nameBytes = 0;
        while (in.hasRemaining() && in.get() != '\n') {
            nameBytes++;
        }
        String pool = new String(bytes, 0, nameBytes, UTF_8);
        while (in.hasRemaining()) {
            long expected = listed.isEmpty() ? 0 : listed.getLast().number() + 1;
            Link link = in.remaining() < Link.BYTES ? Link.origin(pool) : Link.read(pool, in);
            if (link.number() < 1 || link.number() > Integer.MAX_VALUE || (expected > 0 && link.number() != expected)) {
                throw new DamageException(expected, "is altered in " + LINKS);
            }
            listed.add(link);
        }
    }

    /** 1 if there is none. */
    public long first() {
        long firstFile = files.isEmpty() ? Long.MAX_VALUE : files.nextSetBit(0);
        return listed.isEmpty()
                ? (files.isEmpty() ? 1 : firstFile)
                : Math.min(firstFile, listed.getFirst().number());
    }

    /** 1 if there is none. */
    public long last() {
        return Math.max(
                Math.max(1, files.length() - 1),
                listed.isEmpty() ? 0 : listed.getLast().number());
    }

    /** Empty if only its link is listed. */
    public Optional<SegmentFile> fileOf(long number) throws IOException {
        return listedLink(number).isPresent() ? Optional.empty() : Optional.of(folder.open(number));
    }

    public Link link(long number) throws IOException {
        Optional<Link> link = listedLink(number);
        if (link.isPresent()) {
            return link.get();
        }
        Link known = linksOfFiles.get(number);
        if (known == null) {
            known = folder.open(number).link();
            linksOfFiles.put(number, known);
        }
        return known;
    }

    /** A file goes before the list. */
    private Optional<Link> listedLink(long number) {
        long index = listed.isEmpty() ? -1 : number - listed.getFirst().number();
        return index < 0 || index >= listed.size() || files.get((int) number)
                ? Optional.empty()
                : Optional.of(listed.get((int) index));
    }

    public Chain chain() throws IOException {
        record Claimed(StoredSegments stored, Link head) implements Chain {
            @Override
            public Link link(long number) throws IOException {
                return stored.link(number);
            }

            @Override
            public SegmentFile file(long number) throws IOException {
                Optional<SegmentFile> file = stored.fileOf(number);
                return file.isPresent()
                        ? file.get()
                        : new SegmentFile(ByteString.copyFrom(SegmentFile.stub(link(number))), number);
            }
        }
        return new Claimed(this, link(last()));
    }
}
