package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import tidewell.settlement.Document;
import tidewell.settlement.statement.DayStatements;
import tidewell.settlement.statement.OwnerStatement;
import tidewell.settlement.statement.Quarters;

/** A day's tables, worked out on this machine. */
record DayTables(RecordSource.Sealed record, Quarters day, DoubleConsumer progress) implements Issues.Tables {
    @Override
    public void writeAll(long asOf, Path folder) throws IOException {
        Outputs.file(
                folder.resolve(Document.STATEMENT.path()),
                pool -> Outputs.file(
                        folder.resolve(Document.OWNERS.path()),
                        owners -> new IssuedGrounds(folder)
                                .write(grounds -> new DayStatements(pool, owners, grounds)
                                        .write(record.asOf(asOf), day, folder.resolve("accounts.part"), progress))));
    }

    void writeOwners(long asOf, OutputStream out) throws IOException {
        OwnerStatement.write(record.asOf(asOf), day, Optional.empty(), out);
    }
}
