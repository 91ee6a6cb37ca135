package tidewell.settlement.series;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import tidewell.protocol.Baselines;
import tidewell.protocol.Commanding;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.Seconds;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Second;
import tidewell.settlement.query.RevisionFinder;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.statement.PoolSeconds;
import tidewell.settlement.statement.Quarters;
import tidewell.settlement.wire.Page.Quality;

/** Works out some quarter-hours of the series: the live figures from the pool's revisions, and the rest as a statement does. */
final class SeriesReckoning {
    private final Stretch stretch;

    /** The seconds for which the record shows the pool at work. Others may have been lost with a restore. */
    private final BitSet atWork = new BitSet();

    /** The seconds at which the newest revision was dated by a disputed clock. */
    private final BitSet disputed = new BitSet();

    private final Scanner scanner;
    private final int quarters;
    private final long fromMicros;
    /** With a margin. A whole day gets a statement's, and so its figures. */
    private final Selection period;

    private long lastRevisedSecond;
    private double unheardShare;
    private boolean declares;
    private int threads = 1;

    /** One of the two methods that give a stretch is then called, once. */
    SeriesReckoning(Scanner scanner, long fromSecond, int quarters) {
        this.scanner = scanner;
        this.quarters = quarters;
        stretch = new Stretch(fromSecond, quarters * Quarters.SECONDS);
        fromMicros = fromSecond * SECOND_MICROS;
        long marginMicros = Math.min(quarters * Seconds.LONGEST_WAIT, Quarters.SECONDS) * SECOND_MICROS;
        period = Selection.period(
                fromMicros - marginMicros, fromMicros + stretch.seconds * SECOND_MICROS + marginMicros);
    }

    /** So many of the pool's shards are then read at once. */
    SeriesReckoning on(int mostThreads) {
        threads = mostThreads;
        return this;
    }

    /** @param settled whether to read the units' rows, which takes time by the size of the fleet */
    Stretch ofPool(boolean settled, Edition edition) throws IOException {
        long standingMicros = new RevisionFinder(scanner.scan(period).own()).standingSince(fromMicros);
        Scan revisions =
                scanner.scan(Selection.period(Math.min(period.fromMicros(), standingMicros), period.toMicros()));
        revisions.poolRevisions(revision -> {
            revised(revision.getAllocation().getProposedUs() / SECOND_MICROS);
            take(revision.getAllocation(), Optional::of, edition);
            declares |= revision.getAllocation().hasDeclared()
                    || revision.getAllocation().getBaselineDoubtW() > 0;
        });
        if (declares) {
            readDeclarations();
        }
        PoolSeconds stated = settled
                ? PoolSeconds.settled(fromMicros, quarters, revisions, scanner.scan(period), threads)
                : PoolSeconds.asked(fromMicros, quarters, revisions, edition);
        for (int t = 0; t < stretch.seconds; t++) {
            stretch.watts(Column.TARGET)[t] = stated.targetWatts(t);
            if (atWork.get(t) || stated.scheduledWatts(t) != 0) {
                stretch.watts(Column.SCHEDULE)[t] = Math.rint(stated.scheduledWatts(t));
            }
        }
        markDisputedTargets();
        return settled ? settle(stated) : stretch;
    }

    /** From the revisions that made them, since no failover loses those. */
    private void readDeclarations() throws IOException {
        long aheadMicros = (Baselines.LONGEST_LEAD_SECONDS + Baselines.LOGGED_EARLY_SECONDS) * SECOND_MICROS;
        double[] watts = stretch.watts(Column.DECLARED_BASELINE);
        scanner.scan(Selection.period(fromMicros - aheadMicros, period.toMicros()))
                .poolRevisions(revision -> {
                    Declarations declared = revision.getAllocation().getDeclared();
                    for (int i = 0; i < declared.getAtSCount(); i++) {
                        long t = declared.getAtS(i) - stretch.fromSecond;
                        if (t >= 0 && t < stretch.seconds && Double.isNaN(watts[(int) t])) {
                            watts[(int) t] = (double) declared.getWatts(i);
                        }
                    }
                });
    }

    /** Of the units under test. */
    Stretch ofPrequalifications(boolean settled, Edition edition) throws IOException {
        scanner.scan(period).poolRevisionsAndSettings((revision, settings) -> {
            take(
                    revision,
                    second -> Optional.of(second.getPrequalification()).filter(_ -> second.hasPrequalification()),
                    edition);
            long second = revision.getProposedUs() / SECOND_MICROS;
            if (Prequalifications.stageAt(settings.getPrequalification(), second) != Prequalifications.Stage.OVER) {
                asked(settings.getPrequalification(), second);
                revised(second);
            }
        });
        markDisputedTargets();
        return settled ? settle(PoolSeconds.tested(fromMicros, quarters, scanner.scan(period))) : stretch;
    }

    private void asked(Prequalification prequalification, long untilSecond) {
        for (int t = place(Math.max(lastRevisedSecond, prequalification.getFromS()));
                t < place(Math.min(untilSecond, prequalification.getUntilS()));
                t++) {
            stretch.watts(Column.TARGET)[t] =
                    (double) Prequalifications.wattsAt(prequalification, stretch.fromSecond + t);
        }
    }

    double unheardShare() {
        return unheardShare;
    }

    private Stretch settle(PoolSeconds stated) {
        unheardShare = stated.unheardShare();
        for (int t = 0; t < stretch.seconds; t++) {
            PoolSeconds.Delivery delivery = stated.delivery(t);
            if (atWork.get(t) || delivery.watts() != 0) {
                stretch.watts(Column.SETTLED)[t] = delivery.watts();
                stretch.watts(Column.SETTLED_LOW)[t] = delivery.lowWatts();
                stretch.watts(Column.SETTLED_HIGH)[t] = delivery.highWatts();
            }
        }
        return stretch;
    }

    private void revised(long second) {
        if (second >= lastRevisedSecond && (second - lastRevisedSecond) * 1_000 <= Commanding.LONGEST_HOLD_MILLIS) {
            atWork.set(place(lastRevisedSecond), place(second));
        }
        lastRevisedSecond = second;
    }

    /** A target also stands in seconds that have no live figures. */
    private void markDisputedTargets() {
        disputed.stream()
                .filter(t -> !Double.isNaN(stretch.watts(Column.TARGET)[t]))
                .forEach(t -> stretch.qualities[t] = Quality.TIME_IN_DOUBT);
    }

    private void dated(Allocation revision) {
        long second = revision.getProposedUs() / SECOND_MICROS;
        if (revision.getTimeInDoubt()) {
            long dueSecond = revision.getRevision() == 0 ? revision.getDueUs() / SECOND_MICROS : second;
            disputed.set(place(dueSecond), stretch.seconds);
        } else {
            disputed.clear(place(Math.ceilDiv(revision.getProposedUs(), SECOND_MICROS)), stretch.seconds);
        }
    }

    private void take(Allocation revision, Function<Second, Optional<Second>> figures, Edition edition) {
        boolean doubtComesFirst = edition.includes(Edition.EIGHTH);
        if (doubtComesFirst) {
            dated(revision);
        }
        for (Second second : revision.getSecondsList()) {
            int t = place(second.getAtS());
            // Two coordinators' clocks may both have had this second.
            if (second.getAtS() >= stretch.fromSecond
                    && t < stretch.seconds
                    && stretch.qualities[t] == Quality.UNKNOWN) {
                figures.apply(second).ifPresent(shown -> take(t, shown, revision.getTimeInDoubt(), doubtComesFirst));
            }
        }
    }

    private void take(int t, Second shown, boolean timeInDoubt, boolean doubtComesFirst) {
        atWork.set(t);
        stretch.watts(Column.AVAILABLE_UP)[t] = (double) shown.getAvailableUpW();
        stretch.watts(Column.AVAILABLE_DOWN)[t] = (double) shown.getAvailableDownW();
        if (shown.hasUp()) {
            take(t, shown.getUp(), Column.ENERGY_UP, Column.FIRM_UP, Column.IN_TIME_UP, Column.LASTING_UP);
            take(t, shown.getDown(), Column.ENERGY_DOWN, Column.FIRM_DOWN, Column.IN_TIME_DOWN, Column.LASTING_DOWN);
        }
        if (shown.getAnswering() == Second.Answering.NONE) {
            stretch.qualities[t] = timeInDoubt && doubtComesFirst ? Quality.TIME_IN_DOUBT : Quality.SILENT;
            return;
        }
        stretch.watts(Column.BASELINE)[t] = (double) shown.getBaselineW();
        stretch.watts(Column.DELIVERED)[t] = (double) shown.getDeliveredW();
        stretch.qualities[t] = timeInDoubt
                ? Quality.TIME_IN_DOUBT
                : shown.getAnswering() == Second.Answering.MOST ? Quality.GOOD : Quality.PARTIAL;
    }

    private void take(int t, Second.Cover cover, Column energy, Column firm, Column inTime, Column lasting) {
        stretch.watts(energy)[t] = (double) cover.getEnergyWh();
        stretch.watts(firm)[t] = (double) cover.getFirmW();
        stretch.watts(inTime)[t] = (double) cover.getInTimeW();
        stretch.watts(lasting)[t] = (double) cover.getLastingW();
    }

    private int place(long second) {
        return Math.clamp(second - stretch.fromSecond, 0, stretch.seconds);
    }
}
