package tidewell.settlement.statement;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import tidewell.settlement.query.GroundsTable;
import tidewell.settlement.query.ReadAhead;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;

/** All tables of a day's issue, from one reading on all of this machine's cores. */
public record DayStatements(OutputStream pool, OutputStream owners, OutputStream grounds) {
    /** @param scratch a new file. Under a schedule the owners' accounts wait there until the pool's whole day is known */
    public void write(Scanner scanner, Quarters quarters, Path scratch, DoubleConsumer progress) throws IOException {
        var ofOwners = new OwnerStatement(scanner, quarters, Optional.empty(), owners);
        var ofGrounds = new GroundsTable(quarters.fromMicros(), grounds);
        try (var file = FileChannel.open(scratch, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            var waiting = CodedOutputStream.newInstance(Channels.newOutputStream(file), 1 << 16);
            OwnersReading.Taker taker = ofOwners.needsPool()
                    ? (_, accounts) -> store(accounts, waiting)
                    : (quarter, accounts) -> ofOwners.write(quarter, accounts, Optional.empty());
            PoolDay day = ReadAhead.onAllCores(new DayReading(scanner, quarters, Lanes.onAllCores())
                    .alsoFor(ofOwners.reading(taker))
                    .alsoFor(ofGrounds)
                    .reportingTo(progress)::read);
            var ofPool = new PoolStatement(scanner, quarters, day);
            ofPool.write(ofOwners.unmatched(), pool);
            waiting.flush();
            var stored = CodedInputStream.newInstance(Channels.newInputStream(file.position(0)), 1 << 16);
            for (int quarter = 0; ofOwners.needsPool() && quarter < quarters.count(); quarter++) {
                ofOwners.write(quarter, load(stored), Optional.of(ofPool));
            }
        }
        ofOwners.finish();
        ofGrounds.finish(scanner.scan(period(quarters)));
    }

    /** That table alone, which needs no unit's power. */
    public static void writeGrounds(Scanner scanner, Quarters quarters, OutputStream out) throws IOException {
        var table = new GroundsTable(quarters.fromMicros(), out);
        scanner.scan(PoolDay.selection(quarters)).rowsThatBearOnOtherTimes((_, _, _) -> {}, table::addDoubt);
        scanner.scan(period(quarters)).slices(table::begin);
        table.finish(scanner.scan(period(quarters)));
    }

    private static Selection period(Quarters quarters) {
        return Selection.period(quarters.fromMicros(), quarters.toMicros());
    }

    private static void store(Map<String, OwnerAccount> accounts, CodedOutputStream out) throws IOException {
        out.writeInt32NoTag(accounts.size());
        for (var account : accounts.entrySet()) {
            out.writeStringNoTag(account.getKey());
            account.getValue().store(out);
        }
    }

    private static Map<String, OwnerAccount> load(CodedInputStream in) throws IOException {
        // A stream would otherwise be refused at 2 GiB.
        in.resetSizeCounter();
        var accounts = new HashMap<String, OwnerAccount>();
        for (int left = in.readInt32(); left > 0; left--) {
            accounts.put(in.readString(), OwnerAccount.load(in));
        }
        return accounts;
    }
}
