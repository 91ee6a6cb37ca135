package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.format.SnapshotHead;
import tidewell.replication.model.ProtobufRopes;
import tidewell.replication.model.Snapshot;
import tidewell.replication.storage.StoredFile.Kind;

/** Writes snapshots beside the log's writes, and only then deletes the files that they replace. */
final class SnapshotWriter {
    private final DiskWorker worker;
    private final ByteString header;
    private @Nullable Runnable waiting;

    SnapshotWriter(DiskWorker worker, ByteString header) {
        this.worker = worker;
        this.header = header;
    }

    /** A snapshot that is still waiting for its turn is dropped in favour of this one. */
    void write(long generation, Snapshot snapshot, Ballot ballot, Runnable done) {
        waiting = () -> worker.run(disk -> replace(disk, generation, snapshot, ballot), () -> {
            done.run();
            next();
        });
        next();
    }

    Optional<String> problem() {
        return worker.problem();
    }

    private void next() {
        Runnable start = waiting;
        if (start != null && !worker.busy()) {
            waiting = null;
            start.run();
        }
    }

    private void replace(Disk disk, long generation, Snapshot snapshot, Ballot ballot) throws IOException {
        new WholeFile(new StoredFile(Kind.SNAPSHOT, generation), Frames.frame(records(snapshot, ballot))).run(disk);
        for (StoredFile file : StoredFile.among(disk.list())) {
            if (file.generation() < generation) {
                disk.delete(file.name());
            }
        }
    }

    private List<ByteString> records(Snapshot snapshot, Ballot ballot) {
        var head = SnapshotHead.newBuilder()
                .setBallot(ballot)
                .setIndex(snapshot.position().index())
                .setTerm(snapshot.position().term())
                .setRoster(snapshot.roster())
                .setPieces(snapshot.pieces().size());
        var records = new ArrayList<>(List.of(
                header, DiskRecord.newBuilder().setSnapshot(head).build().toByteString()));
        snapshot.pieces()
                .forEach(piece -> records.add(ProtobufRopes.field(DiskRecord.SNAPSHOT_PIECE_FIELD_NUMBER, piece)));
        return records;
    }
}
