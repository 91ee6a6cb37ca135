package tidewell.dispatch;

import tidewell.protocol.Ledger;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.unit.Report;

/** The coordinator's paperwork, for one term: gets enrolments, records, notices and seals into the log. */
final class Clerk {
    private static final int RECORDS_EVERY_MILLIS = 500;
    private static final int LEDGER_EVERY_MILLIS = 1_000;

    private final PoolState state;
    private final Ledger ledger;
    private final Proposer proposer;
    private final RecordQueue records;
    private long recordsDueMillis;
    private long ledgerDueMillis;

    Clerk(PoolState state, Ledger ledger, Proposer proposer, long nowMillis) {
        this.state = state;
        this.ledger = ledger;
        this.proposer = proposer;
        this.records = new RecordQueue(state);
        recordsDueMillis = nowMillis;
        ledgerDueMillis = nowMillis;
    }

    void take(Report report) {
        records.take(report);
    }

    void log(Notice notice) {
        proposer.propose(Entry.newBuilder().setNotice(notice));
    }

    void tick(Enrolment wanted, long nowMillis) {
        if (proposer.idle(Entry.KindCase.ENROLMENT)) {
            state.roster()
                    .stepToward(wanted)
                    .ifPresent(step -> proposer.propose(Entry.newBuilder().setEnrolment(step)));
        }
        if (proposer.idle(Entry.KindCase.DELIVERIES) && (nowMillis >= recordsDueMillis || records.hasFullEntry())) {
            recordsDueMillis = nowMillis + RECORDS_EVERY_MILLIS;
            records.drainOne(deliveries -> proposer.propose(Entry.newBuilder().setDeliveries(deliveries)));
        }
        if (proposer.idle(Entry.KindCase.LEDGER) && nowMillis >= ledgerDueMillis) {
            ledgerDueMillis = nowMillis + LEDGER_EVERY_MILLIS;
            ledger.proposal()
                    .ifPresent(bytes -> proposer.propose(Entry.newBuilder().setLedger(bytes)));
        }
    }
}
