package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Run;

/** The node world finds past bugs again when their fixes are undone. */
class UndoneFixesTest {
    private static final int MOST_SEEDS = 2_000;

    /** @param page in {@code journal/bugs} */
    record Undone(String page, List<Mutant> mutants) {
        Undone and(String type, String from, String to) {
            return new Undone(
                    page,
                    Stream.concat(mutants.stream(), Stream.of(new Mutant(type, from, to)))
                            .toList());
        }

        void compileInto(Path folder) throws IOException {
            for (Mutant mutant : mutants) {
                mutant.compileInto(folder);
            }
        }

        @Override
        public String toString() {
            return page;
        }
    }

    static Stream<Undone> fixes() {
        return Stream.of(
                undo(
                        "R2-whole-fleet",
                        "catalog.FleetRestorer",
                        "var settings = saved.getSettings().toBuilder()",
                        "var settings = saved.getSettings().toBuilder().clearSchedule()"),
                undo("L4-old-node-after-restore", "catalog.Origin", ": id == other.id", ": true"),
                undo(
                        "M3d-told-its-former-slot",
                        "dispatch.PoolState",
                        "return retirements.endedBefore(slot, stamp)",
                        "return false"),
                undo(
                        "N3-blind-replicas",
                        "dispatch.notices.Watchdog",
                        "if (lastCallMillis >= untilMillis",
                        "if (wordMillis > NEVER && lastCallMillis >= untilMillis"),
                undo("N15-owed-notices", "dispatch.TargetVerdicts", "open.orphans().forEach(this::ownUp);", ""),
                undo("R6c-tokens-after-a-leap", "settlement.ledger.LedgerBook", "tokenBase() != base", "base < 0"),
                undo("L5-death-during-a-move", "catalog.Health", "return census.dead(node) ||", "return false &&"),
                undo("L6-empty-disk", "catalog.Catalog", "knowsMore && poll.hasJoiner()", "false"),
                undo("L9-never-founded", "catalog.Founders", "exchange(draft, group, missing, census);", ""),
                undo(
                        "L10-early-release",
                        "replication.RaftLog",
                        "return settled.members(roster());",
                        "return roster().getMembersList();"),
                undo(
                        "L19-confirmed-and-not-followed",
                        "catalog.Uptake",
                        "versions.put(name, pool.getDefinitionVersion());",
                        ""),
                undo("L19g-sign-on-an-old-disk", "dispatch.Offer", "reading != readingOf(current)", "false"),
                undo("M3-former-slot", "dispatch.RecordRouter", "if (reenrolment == null)", "if (slot >= 0)"),
                undo(
                        "M3c-new-slot-never-told",
                        "dispatch.RetiredSlots",
                        "if (state.retirements().any())",
                        "if (nowMillis == 0)"),
                undo(
                        "N3f-no-replica-and-only-heartbeats",
                        "node.api.Lookout",
                        "if (post.untilRepeat <= 0)",
                        "if (false)"),
                undo(
                        "N5-split-under-a-target",
                        "dispatch.Coordinator",
                        "|| parts.planner().awaitsEpochAfter(last.getEpoch())",
                        ""),
                undo(
                        "R3-split-restore",
                        "catalog.FleetRestorer",
                        "pool.setSettings(settings)",
                        "settings.getShardsBuilderList().forEach(Shard.Builder::clearAfterEpoch); pool.setSettings(settings)"),
                undo(
                        "R6b-shard-restored-alone",
                        "settlement.ledger.ShardNotes",
                        ".getRestored()",
                        ".getName().isEmpty()"),
                undo(
                        "R3b-spent-shard-after-a-restore",
                        "dispatch.shares.ShardTable",
                        "view.awaitsRevision() && !hasUnitsLeft",
                        "view.number < 0 && !hasUnitsLeft"),
                undo("R6-lost-pool", "catalog.LogMarks", "report.getEpoch() > 0", "false"),
                undo(
                                "R16-refused-after-a-restore",
                                "settlement.query.ChainScan",
                                "selection.heedsLeaps() && records",
                                "false && records")
                        .and("settlement.ledger.Tail", "head.number() > 0 && headPosition == 0", "false"),
                undo(
                        "R17-lost-after-a-move",
                        "catalog.Founders",
                        "hasMoved(group) && isLost",
                        "group.getReplicasCount() < 0 && isLost"),
                undo("R18e-target-before-the-leap", "dispatch.Reviser", "&& !leapIsDue.getAsBoolean()", ""),
                undo(
                        "R20-split-with-no-epoch",
                        "catalog.Handover",
                        "epoch, tree.pool().getSettings().getLeap()",
                        "epoch, 0"));
    }

    private static Undone undo(String page, String type, String from, String to) {
        return new Undone(page, List.of(new Mutant(type, from, to)));
    }

    @ParameterizedTest
    @MethodSource("fixes")
    void eachCanStillBeUndone(Undone fix, @TempDir Path folder) throws IOException {
        assertThat(Path.of("../../journal/bugs", fix.page() + ".md")).exists();
        fix.compileInto(folder);
    }

    // Shows that the world still has its teeth. Off by default, since it takes about an hour of CPU. Turn it on after a
    // change to what the world draws or checks. See journal/decisions/node-world.md.
    @EnabledIfSystemProperty(named = "undone", matches = "true")
    @ParameterizedTest
    @MethodSource("fixes")
    void someSeedFindsIt(Undone fix, @TempDir Path folder) throws IOException {
        assertThat(firstFind(fix, folder, MOST_SEEDS)).isPresent();
    }

    /** A seed counts only if it passes with the fix in place. */
    static Optional<Run> firstFind(Undone fix, Path folder, int mostSeeds) throws IOException {
        fix.compileInto(folder);
        var undone = new NodeSeeds(Optional.of(folder));
        Optional<Run> found = Seeds.first(
                mostSeeds,
                undone,
                run -> !run.findings().isEmpty()
                        && NodeSeeds.SHIPPED.apply(run.seed()).findings().isEmpty());
        System.out.println(fix + ": "
                + found.map(run -> "found in " + (run.seed() + 1) + " seeds, as "
                                + run.findings().getFirst())
                        .orElse("not found"));
        return found;
    }
}
