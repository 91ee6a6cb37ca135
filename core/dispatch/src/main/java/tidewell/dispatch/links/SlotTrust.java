package tidewell.dispatch.links;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.state.Roster;
import tidewell.protocol.Ledger;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Hello;

/**
 * Which slots one link may be believed in. A restore gives slots out anew, so a report in a restored pool needs
 * evidence that its slot is not from before.
 */
final class SlotTrust {
    private static final long UNANSWERED = -1;
    private static final int NO_SLOT = -1;
    private static final String SAY_HELLO =
            "a slot is not enrolled in this pool, or is from before a restore: say Hello again";

    /** No reminder names a unit that the backup lacks, so a cloud that they have not mended by then must ask itself. */
    private static final long REMIND_FOR_MILLIS = 60_000;

    /** Longer than any unit waits between reports. */
    private static final long MENDED_AFTER_MILLIS = 30_000;

    private final UnitLink link;
    /** The layout in which its last Hello was answered from a complete roster. */
    private long answeredVersion = UNANSWERED;
    /** Two of the units that its Hellos have named, which is enough to tell a single unit. */
    private final Set<String> named = HashSet.newHashSet(1);

    private int namedBytes;
    private boolean believed;

    /** Only for a bridge. */
    private @Nullable SharedSlots shared;

    /** For a cloud that has gone on in slots from before the restore, since the answer to its Hello. */
    private @Nullable SlotReminders reminders;

    private long firstOldMillis;
    private long lastOldMillis;

    SlotTrust(UnitLink link) {
        this.link = link;
    }

    /** Of what grows with the link's traffic. */
    int keptBytes() {
        return namedBytes + (shared == null ? 0 : shared.keptBytes()) + (reminders == null ? 0 : reminders.keptBytes());
    }

    void welcomed(Hello hello, long layoutVersion, boolean rosterComplete) {
        answeredVersion = rosterComplete ? layoutVersion : UNANSWERED;
        hello.getUnitsList().stream().takeWhile(_ -> named.size() < 2).forEach(named::add);
        namedBytes = Character.BYTES * named.stream().mapToInt(String::length).sum();
    }

    /** A single unit can mean only itself, whichever node told it its slot, and whatever it was told here before. */
    private int soleSlot(Roster roster) {
        return named.size() == 1 && !link.isBridge()
                ? roster.named(named.iterator().next()).map(Unit::getSlot).orElse(NO_SLOT)
                : NO_SLOT;
    }

    /**
     * Takes the reports whose slots cannot be trusted out of the batch. One that is not enrolled here may only be newer than
     * this replica. The link is closed if its client would not otherwise learn what is wrong.
     */
    void keepSureSlots(ScannedReports batch, Roster roster, boolean rosterComplete, Ledger ledger, long nowMillis) {
        boolean current = batch.slotsVersion().orElse(0) >= ledger.tokenBase();
        long epochBase = ledger.epochBase();
        int ownSlot = !current && batch.cloud().isEmpty() ? soleSlot(roster) : NO_SLOT;
        // A command since the restore is evidence too: it named this slot and this boot.
        IntPredicate isSure = report -> roster.has(batch.slot(report))
                && (current
                        || batch.slot(report) == ownSlot
                        || batch.row(report).getEpoch() > epochBase);
        int sure = 0;
        for (int report = 0; report < batch.count(); report++) {
            sure += isSure.test(report) ? 1 : 0;
        }
        believed |= sure > 0;
        if (link.isBridge()) {
            noteShared(batch, isSure.negate(), ledger, nowMillis);
        }
        if (sure == batch.count()) {
            return;
        }
        // With shards a client says Hello to one log and reports to others, which may learn of its units later.
        boolean greetedElsewhere =
                current && (roster.settings().hasShard() || roster.settings().getShardsCount() > 0);
        if (rosterComplete && answeredVersion < ledger.tokenBase() && !greetedElsewhere) {
            if (current && !named.isEmpty() && answeredVersion == UNANSWERED) {
                // It said Hello while this replica was starting, and may have its slot from one that is ahead.
                remind(batch, roster, rosterComplete, nowMillis);
            } else {
                link.reject(SAY_HELLO);
            }
        } else if (!current
                && !believed
                && !batch.cloud().isEmpty()
                && batch.slotsVersion().isEmpty()) {
            link.reject("this pool was restored, so a cloud must set slots_version in its Reports");
        } else if (!current && !batch.cloud().isEmpty() && batch.slotsVersion().isPresent()) {
            remind(batch, roster, rosterComplete, nowMillis);
        }
        batch.retain(isSure);
    }

    private void noteShared(ScannedReports batch, IntPredicate isUnsure, Ledger ledger, long nowMillis) {
        shared = shared == null ? new SharedSlots() : shared;
        shared.listening(ledger.tokenBase(), nowMillis);
        for (int report = 0; report < batch.count(); report++) {
            if (isUnsure.test(report)) {
                shared.heardFromBefore(batch.slot(report), nowMillis);
            }
        }
    }

    /**
     * Whether only the slot's own unit can take a receipt that goes down this link and names no boot. A broker tells no node
     * of a device that subscribes, so behind a bridge a slot that was given anew is never safe.
     */
    boolean mayGetPlainReceipt(int slot, Roster roster, Ledger ledger, long nowMillis) {
        return shared == null
                || !(roster.unit(slot).getSlotGivenAnew() || shared.mayInclude(slot, ledger.tokenBase(), nowMillis));
    }

    /** A busy node may have shed a part of its Hello. The cloud cannot know, since those units still have slots. */
    private void remind(ScannedReports batch, Roster roster, boolean rosterComplete, long nowMillis) {
        if (reminders == null || nowMillis - lastOldMillis > MENDED_AFTER_MILLIS) {
            reminders = new SlotReminders();
            firstOldMillis = nowMillis;
        }
        lastOldMillis = nowMillis;
        if (rosterComplete && nowMillis >= firstOldMillis + REMIND_FOR_MILLIS) {
            link.reject(SAY_HELLO);
        } else if (nowMillis >= firstOldMillis + SlotReminders.AGAIN_MILLIS) {
            IntPredicate isOwn =
                    report -> roster.has(batch.slot(report)) && link.speaksFor(roster.unit(batch.slot(report)));
            reminders.send(link, batch, isOwn, roster, nowMillis);
        }
    }
}
