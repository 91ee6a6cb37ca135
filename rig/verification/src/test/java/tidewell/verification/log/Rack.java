package tidewell.verification.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import tidewell.protocol.StateMachine;
import tidewell.replication.RaftLog;
import tidewell.replication.SharedLogServices;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.LogLimits;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.Disk;
import tidewell.replication.storage.SharedSyncs;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Volume;

/** One process with many logs on one disk. Each is its group's only replica, so no peer makes up for what it loses. */
final class Rack {
    static final int SHARE_BYTES = 4 << 10;

    final Life life;
    final List<Log> logs = new ArrayList<>();
    final Set<String> readOnlyFolders = new HashSet<>();
    private final Timeline time;
    private final Volume volume;
    private final SharedLogServices logServices;

    Rack(Timeline time, Volume volume, int count) {
        this.time = time;
        this.volume = volume;
        life = new Life(time);
        List<String> names = IntStream.range(0, count).mapToObj(i -> "p" + i).toList();
        logServices = new SharedLogServices(
                new SharedSyncs(new Folder("syncs"), Folder::new, names, life, life, SHARE_BYTES),
                FailureDetector.start(life, life, (_, _) -> {}));
        names.forEach(name -> logs.add(new Log(name)));
    }

    Rack restart(boolean powerIsLost, Runnable whileDown) {
        life.die();
        volume.interruptJobs();
        if (powerIsLost) {
            volume.losePower();
        }
        whileDown.run();
        return new Rack(time, volume, logs.size());
    }

    void stop() {
        logs.forEach(log -> log.raft.close());
        Objects.requireNonNull(logServices.syncs()).close();
    }

    /** As after a failure of that replica alone. */
    void reopen(int log) {
        logs.get(log).raft.close();
        logs.set(log, new Log("p" + log));
    }

    boolean allLead() {
        return logs.stream().allMatch(log -> log.raft.leads());
    }

    List<List<ByteString>> applied() {
        return logs.stream().map(log -> List.copyOf(log.applied)).toList();
    }

    List<Log> troubled() {
        return logs.stream()
                .filter(log -> log.raft.status().diskProblem().isPresent())
                .toList();
    }

    final class Log implements StateMachine {
        final RaftLog raft;
        final List<ByteString> applied = new ArrayList<>();

        private Log(String name) {
            var group = new RaftGroup(name, 0, List.of(0), false, new LogLimits(60, 1 << 20));
            raft = RaftLog.open(
                    group,
                    new Folder(name),
                    logServices,
                    life,
                    life,
                    (_, _) -> {},
                    this,
                    time.random().split());
        }

        void write(int bytes) {
            var entry = new byte[bytes];
            time.random().nextBytes(entry);
            life.execute(() -> {
                var _ = raft.leads() && raft.propose(ByteString.copyFrom(entry));
            });
        }

        @Override
        public void appended(long term, ByteString entry) {}

        @Override
        public void apply(long term, ByteString entry) {
            applied.add(entry);
        }

        @Override
        public List<ByteString> snapshot() {
            return List.copyOf(applied);
        }

        @Override
        public void restore(List<ByteString> chunks) {
            applied.addAll(chunks);
        }
    }

    private final class Folder implements Disk {
        private final Disk disk = volume.mount(life);
        private final String name;

        Folder(String name) {
            this.name = name;
        }

        @Override
        public List<String> list() throws IOException {
            return disk.list().stream()
                    .filter(path -> path.startsWith(name + "/"))
                    .map(path -> path.substring(name.length() + 1))
                    .toList();
        }

        @Override
        public ByteString read(String file) throws IOException {
            return disk.read(name + "/" + file);
        }

        @Override
        public void write(String file, long offset, ByteString bytes) throws IOException {
            disk.write(writable(file), offset, bytes);
        }

        @Override
        public void overwrite(String file, long offset, ByteString bytes) throws IOException {
            disk.overwrite(writable(file), offset, bytes);
        }

        @Override
        public void sync(String file) throws IOException {
            disk.sync(writable(file));
        }

        @Override
        public void rename(String from, String to) throws IOException {
            disk.rename(writable(from), writable(to));
        }

        @Override
        public void delete(String file) throws IOException {
            disk.delete(writable(file));
        }

        @Override
        public void inBackground(Runnable job) {
            disk.inBackground(job);
        }

        @Override
        public void close() {}

        private String writable(String file) throws IOException {
            if (readOnlyFolders.contains(name)) {
                throw new IOException("Permission denied");
            }
            return name + "/" + file;
        }
    }
}
