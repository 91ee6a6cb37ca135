package tidewell.settlement.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Scan;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;

/** Tells, from a sealed record's links alone, that a day's statements would come out as they did before. */
public final class DayFingerprint {
    private DayFingerprint() {}

    /** It changes with each segment that can bear on the day: all until a doubt can no longer come, and later ones with late evidence. */
    public static Hash of(PoolRecord record, Quarters day) throws IOException {
        long untilMicros = PoolDay.selection(day).toMicros() + Scan.LATEST_DOUBT_MICROS;
        var hashes = new StringBuilder();
        for (String log : record.logs()) {
            Chain chain = record.log(log).chain();
            long head = chain.head().number();
            long last = head;
            while (last > 0 && chain.link(last).firstMicros() >= untilMicros) {
                last--;
            }
            long throughStamp = last == 0 ? Long.MIN_VALUE : chain.link(last).throughStamp();
            // A hash covers all before it. The next segment has the settings and the order that stood during a rest.
            long next = Math.min(head, last + 1);
            for (long number = Math.max(1, next); number <= head; number++) {
                Link link = chain.link(number);
                if (number == next || link.reachStamp() <= throughStamp) {
                    hashes.append(link.hash());
                }
            }
        }
        return Hash.of(hashes.toString().getBytes(UTF_8));
    }
}
