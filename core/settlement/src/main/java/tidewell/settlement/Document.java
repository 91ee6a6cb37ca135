package tidewell.settlement;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import tidewell.settlement.export.AlarmTable;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.export.EpochJson;
import tidewell.settlement.export.ParquetExport;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.series.Series;
import tidewell.settlement.statement.DayStatements;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.statement.EnergyTable;
import tidewell.settlement.statement.OwnerStatement;
import tidewell.settlement.statement.PoolStatement;
import tidewell.web.HttpException;
import tidewell.web.Response;

/** What can be read from a pool's record. A node and a folder of segments give the same bytes. */
public enum Document {
    COMMANDS("settlement.csv", Response.CSV, Question.OF_ROWS + " owner" + Question.AND_LABELS),
    PARQUET("settlement.parquet", "application/vnd.apache.parquet", Question.OF_ROWS + " owner" + Question.AND_LABELS),
    UNREPORTED("unreported.csv", Response.CSV, Question.OF_ROWS + " owner" + Question.AND_LABELS),
    IMPOSSIBLE("impossible.csv", Response.CSV, Question.OF_ROWS + " owner" + Question.AND_LABELS),
    REVISIONS("revisions.csv", Response.CSV, "from to day zone epoch"),
    NOTICES("notices.csv", Response.CSV, "from to day zone epoch"),
    CHANGES("changes.csv", Response.CSV, "from to day zone unit"),
    ALARMS("alarms.csv", Response.CSV, "from to day zone"),
    UNMATCHED("unmatched.csv", Response.CSV, Question.OF_ROWS + Question.AND_LABELS),
    AVAILABILITY("availability.csv", Response.CSV, "from to day zone unit" + Question.AND_LABELS),
    SERIES("series.csv", Response.CSV, "from to day zone step resettle tested"),
    STATEMENT("statement.csv", Response.CSV, "day zone"),
    OWNERS("owners.csv", Response.CSV, "day zone owner"),
    ENERGY("energy.csv", Response.CSV, "day zone by step" + Question.AND_LABELS),
    GROUNDS("grounds.csv", Response.CSV, "day zone"),
    EPOCH("epochs/{epoch}", Response.JSON, Question.OF_ROWS + " limit");

    private final String path;
    private final String contentType;
    private final String parameters;

    Document(String path, String contentType, String parameters) {
        this.path = path;
        this.contentType = contentType;
        this.parameters = parameters;
    }

    /** Those of a question that it heeds. */
    public List<String> parameters() {
        return Question.names(parameters + " as_of");
    }

    /** Below the pool's URL, and the name of its file. */
    public String path() {
        return path;
    }

    public String contentType() {
        return contentType;
    }

    public void write(Scanner scanner, Question question, OutputStream out) throws IOException {
        write(scanner, question, Edition.CURRENT, out);
    }

    public void write(Scanner scanner, Question question, Edition edition, OutputStream out) throws IOException {
        switch (this) {
            case COMMANDS ->
                CsvExport.commands(scanner.scan(edition.of(question.selection())), CsvExport.Rows.ALL, edition, out);
            case PARQUET -> ParquetExport.commands(scanner.scan(edition.of(question.selection())), edition, out);
            case UNREPORTED ->
                CsvExport.commands(scanner.scan(question.selection()), CsvExport.Rows.UNHEARD, edition, out);
            case IMPOSSIBLE ->
                CsvExport.commands(scanner.scan(question.selection()), CsvExport.Rows.IMPOSSIBLE, edition, out);
            case REVISIONS -> CsvExport.revisions(scanner.scan(question.selection()), edition, out);
            case NOTICES -> CsvExport.notices(scanner.scan(question.selection()), edition, out);
            case CHANGES -> CsvExport.changes(scanner.scan(question.selection()), out);
            case ALARMS -> AlarmTable.write(scanner.scan(question.selection()), out);
            case UNMATCHED -> CsvExport.unmatched(scanner.scan(question.selection()), edition, out);
            case AVAILABILITY -> CsvExport.availability(scanner.scan(question.selection()), out);
            case SERIES ->
                new Series(scanner, question.flag("tested"), readsRows(question), edition)
                        .write(question.selection(), question.stepSeconds(), out);
            case STATEMENT -> PoolStatement.write(scanner, question.day(), out);
            case OWNERS -> OwnerStatement.write(scanner, question.day(), question.text("owner"), out);
            case ENERGY ->
                new EnergyTable(scanner, question.day(), question.stepMinutes(), question.keys())
                        .write(question.text("by").orElse("unit"), out);
            case GROUNDS -> DayStatements.writeGrounds(scanner, question.day(), out);
            case EPOCH -> epoch(scanner, question, out);
        }
    }

    private static Series.ReadsRows readsRows(Question question) {
        if (question.flag("sealed_only")) {
            return Series.ReadsRows.NEVER;
        }
        return question.flag("resettle") ? Series.ReadsRows.ALWAYS : Series.ReadsRows.IF_A_PAGE_IS_OVERDUE;
    }

    private static void epoch(Scanner scanner, Question question, OutputStream out) throws IOException {
        long epoch = question.epoch();
        long limit = question.number("limit", 0, Integer.MAX_VALUE).orElse(Long.MAX_VALUE);
        if (!EpochJson.write(scanner.scan(question.selection()), limit, out)) {
            throw HttpException.notFound("the pool has no epoch " + epoch + ": revisions.csv lists those that it has");
        }
    }
}
