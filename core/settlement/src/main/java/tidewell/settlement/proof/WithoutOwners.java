package tidewell.settlement.proof;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.Optional;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.segment.Signatures;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.SigningKey;
import tidewell.settlement.wire.Withholding;

/** Copies of segments for a reader who may check every row, and may not know who is paid for it. */
public final class WithoutOwners {
    private WithoutOwners() {}

    public static void copy(SegmentFile file, SigningKey key, OutputStream out) throws IOException {
        if (!namesAnOwner(file)
                && (file.isStub() || file.evidence().getChanges().isEmpty())) {
            file.copyTo(out);
            return;
        }
        Withholding withholding = Withholding.getDefaultInstance();
        if (file.contents().getFormat() == 0) {
            // The pool must not sign what it has not checked.
            file.checkHashes();
            withholding = signed(file.link(), new SegmentHasher(file).digests().rows(), key);
        }
        out.write(file.withoutOwners(withholding));
    }

    public static Withholding signed(Link link, ByteString rows, SigningKey key) {
        return Withholding.newBuilder()
                .setRowsHash(rows)
                .setKey(Signatures.publicKey(key))
                .setSignature(Signatures.sign(claim(link, rows), key))
                .build();
    }

    /** The key on whose word the rows rest, if they rest on one and not on the chain. */
    static Optional<String> guarantor(SegmentFile file) throws IOException {
        Optional<Withholding> found = file.withholding();
        if (found.isEmpty() || file.contents().getFormat() != 0) {
            return Optional.empty();
        }
        Withholding word = found.get();
        if (!Signatures.holds(claim(file.link(), word.getRowsHash()), word.getKey(), word.getSignature())) {
            throw new AuditFailure(
                    "segment " + file.link().number() + " is altered: the signature of its rows is wrong");
        }
        return Optional.of(word.getKey());
    }

    private static String claim(Link link, ByteString rows) {
        return "tidewell-rows 1\nsegment " + link.hash() + "\nrows "
                + HexFormat.of().formatHex(rows.toByteArray()) + "\n";
    }

    private static boolean namesAnOwner(SegmentFile file) throws IOException {
        for (int block = 0; block < file.blocks(); block++) {
            Names names = file.names(block);
            if (names.getHandoversCount() > 0 || names.getOwnersList().stream().anyMatch(owner -> !owner.isEmpty())) {
                return true;
            }
        }
        return false;
    }
}
