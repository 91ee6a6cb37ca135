package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;

/** The node world finds past bugs again when their fixes are undone. */
@Tag("slow")
class UndoneFixesTest {
    private static final int MOST_SEEDS = 2_000;

    /** @param page in {@code journal/bugs} */
    record Undone(String page, Check broken, List<Mutant> mutants) {
        Undone and(String type, String from, String to) {
            return new Undone(
                    page,
                    broken,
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
                        "L5-death-during-a-move",
                        Check.RECOVERS,
                        "catalog.placement.GroupHealth",
                        "return census.needsReplacing(node) ||",
                        "return false &&"),
                undo(
                        "L12-current-listings",
                        Check.FLEET,
                        "desk.fleet.CatalogApi",
                        "await(catalog.confirm(), \"\");",
                        ""),
                undo(
                        "L19-confirmed-and-not-followed",
                        Check.FLEET,
                        "catalog.change.ChangeUptake",
                        "versions.put(name, pool.getDefinitionVersion());",
                        ""),
                undo(
                        "M3-former-slot",
                        Check.RECORDED,
                        "dispatch.records.RecordRouter",
                        "if (reenrolment == null)",
                        "if (slot >= 0)"),
                undo(
                        "M3c-new-slot-never-told",
                        Check.RECOVERS,
                        "dispatch.links.RetiredSlots",
                        "if (state.retirements().any())",
                        "if (nowMillis == 0)"),
                undo(
                        "N3-blind-replicas",
                        Check.NEVER_SILENT,
                        "dispatch.notices.NoticeWatchdog",
                        "if (lastCallMillis >= untilMillis",
                        "if (wordMillis > NEVER && lastCallMillis >= untilMillis"),
                undo(
                        "N15-owed-notices",
                        Check.NEVER_SILENT,
                        "dispatch.verdict.TargetVerdicts",
                        "open.orphans().forEach(this::ownUp);",
                        ""),
                undo(
                        "R2-whole-fleet",
                        Check.FLEET,
                        "catalog.edit.FleetRestorer",
                        "var settings = saved.getSettings().toBuilder()",
                        "var settings = saved.getSettings().toBuilder().clearSchedule()"),
                undo("R6-lost-pool", Check.RECORDED, "catalog.placement.LogMarks", "report.getEpoch() > 0", "false")
                        .and("settlement.ledger.LostRecord", "stored != book.logId()", "false"),
                undo(
                                "R16-refused-after-a-restore",
                                Check.RECORDED,
                                "settlement.query.LateEvidence",
                                "selection.heedsLeaps() && records",
                                "false && records")
                        .and("settlement.ledger.LedgerTail", "head.number() > 0 && headPosition == 0", "false"),
                undo(
                        "R17-lost-after-a-move",
                        Check.BACKED_UP,
                        "catalog.placement.FounderChooser",
                        "hasMoved(group) && isLost",
                        "group.getReplicasCount() < 0 && isLost"));
    }

    private static Undone undo(String page, Check broken, String type, String from, String to) {
        return new Undone(page, broken, List.of(new Mutant(type, from, to)));
    }

    @ParameterizedTest
    @MethodSource("fixes")
    void eachCanStillBeUndone(Undone fix, @TempDir Path folder) throws IOException {
        assertThat(Path.of("../../journal/bugs", fix.page() + ".md")).exists();
        fix.compileInto(folder);
    }

    // Shows that the world can still find eleven past bugs. Off by default, since it takes about 20 minutes of CPU.
    // Turn it on after a change to what the world draws or checks. See journal/decisions/node-world.md.
    @EnabledIfSystemProperty(named = "undone", matches = "true")
    @ParameterizedTest
    @MethodSource("fixes")
    void someSeedFindsIt(Undone fix, @TempDir Path folder) throws IOException {
        assertThat(firstFind(fix, folder)).isPresent();
    }

    /** A seed counts only if it passes with the fix in place. */
    private static Optional<Run> firstFind(Undone fix, Path folder) throws IOException {
        fix.compileInto(folder);
        var undone = new NodeSeeds(Optional.of(folder));
        Optional<Run> found = Seeds.first(
                MOST_SEEDS,
                undone,
                run -> run.broke(fix.broken())
                        && NodeSeeds.SHIPPED.apply(run.seed()).findings().isEmpty());
        System.out.println(fix + ": "
                + found.map(run -> "found in " + (run.seed() + 1) + " seeds, as "
                                + run.findings().getFirst())
                        .orElse("not found"));
        return found;
    }
}
