package tidewell.verification;

import static tidewell.verification.world.Timeline.FIRST_CRAMPED_SEED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** The node world with batches, queues and caches so small that its few units fill them, and with days that pass. */
@Tag("slow")
class CrampedNodesTest {
    /** No promise rests on the size of any of these. */
    private static final List<Mutant> BOUNDS = List.of(
            cut("catalog.change.ChangeQueue", "MAX_WAITING", 4),
            cut("dispatch.links.LinkedClients", "MAX_COMMANDS_PER_MESSAGE", 2),
            cut("dispatch.peers.TargetForwarder", "MAX_FORWARDED", 8),
            cut("dispatch.lead.TargetIntake", "MAX_WAITING", 8),
            cut("dispatch.state.IssuedCommands", "MAX_REVISIONS", 8),
            cut("dispatch.records.RecordQueue", "MAX_QUEUED_ENTRIES", 2),
            cut("dispatch.records.RecordRouter", "MAX_LATE_REPORTS_A_TICK", 2),
            cut("dispatch.links.SlotReminders", "MAX_NAMES_AT_ONCE", 2),
            cut("dispatch.state.Roster", "MAX_UNITS_PER_ENTRY", 3),
            cut("dispatch.links.SharedSlots", "MAX_SLOTS", 2),
            cut("dispatch.replay.RecentReports", "MOST_WHOLE", 8),
            cut("replication.raft.Followers", "MAX_AHEAD_ENTRIES", 4),
            cut("replication.raft.RaftStartup", "MAX_BATCH_ENTRIES", 8),
            cut("settlement.ledger.Shelf", "MAX_LINKS_PER_TRACE", 2),
            cut("settlement.query.ChainScan", "MAX_OPEN_SEGMENTS", 2));

    private static Mutant cut(String type, String bound, int to) {
        return new Mutant(type, "int " + bound + " =", "int " + bound + " = " + to + "; //");
    }

    @Test
    void noSeedBreaksAnyCheck(@TempDir Path folder) throws IOException {
        for (Mutant bound : BOUNDS) {
            bound.compileInto(folder);
        }
        var world = new NodeSeeds(Optional.of(folder));
        Seeds seeds =
                Seeds.run("cramped nodes", seed -> world.apply(FIRST_CRAMPED_SEED + seed % FIRST_CRAMPED_SEED), 12);

        Stream.of(Check.values()).forEach(seeds::assertKept);
        Stream.of("outages of days", "changes by a script", "starts beside a wrong clock", "nodes that flapped")
                .forEach(seeds::assertSaw);
    }
}
