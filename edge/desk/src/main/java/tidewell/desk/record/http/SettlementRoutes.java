package tidewell.desk.record.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.catalog.edit.LabelHistory;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.desk.offer.PastConditions;
import tidewell.protocol.Reverts;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Unit;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.export.ExportEvidence;
import tidewell.settlement.export.SegmentBundle;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.UnitProof;
import tidewell.settlement.proof.WithoutOwners;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.UnitKeys;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.statement.Edition;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Json;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Identity;

/** The record over HTTP. An answer holds all that was committed before its request, or it is a 503. */
public final class SettlementRoutes {
    static final String POOL = "/v1/pools/{pool}/";

    private static final int BYTES_PER_LABELLED_UNIT = 200;
    private static final String SEGMENTS = "segments.zip";

    /** In place of a shard's number: what the pool commanded itself, before it was split. */
    private static final String OWN_LOG = "none";

    private record Asked(LiveRecord record, Question question, Identity reader) {
        /** False for a grid operator, who checks every row and may not know who is paid for it. */
        boolean withOwners() {
            return Access.READ_OWNERS.isHeldBy(reader);
        }
    }

    private interface Answer {
        void write(Asked asked, OutputStream out) throws IOException;
    }

    private final Router router;
    private final Logs logs;
    private final Readers readers;

    private SettlementRoutes(Router router, Logs logs, QueryPace pace) {
        readers = new Readers(pace);
        this.router = router;
        this.logs = logs;
    }

    public static void mount(Router router, Logs logs, QueryPace pace) {
        var routes = new SettlementRoutes(router, logs, pace);
        for (Document document : Document.values()) {
            String keys = String.join(" ", document.parameters()) + (document == Document.COMMANDS ? " shard" : "");
            routes.get(
                    document.path(),
                    accessTo(document),
                    document.contentType(),
                    keys,
                    (asked, out) -> write(document, asked, out));
        }
        routes.get(
                Checkpoint.FILE,
                Access.READ,
                "text/plain",
                "as_of",
                (asked, out) -> out.write(
                        asked.record().checkpoint(asked.question()).text().getBytes(US_ASCII)));
        routes.get(
                "proof.json",
                Access.READ_ACCOUNTS,
                Response.JSON,
                Question.OF_ROWS + " as_of",
                SettlementRoutes::proof);
        routes.get(
                SEGMENTS,
                Access.READ,
                "application/zip",
                Question.OF_ROWS + " as_of after through shard links",
                SettlementRoutes::segments);
        routes.get("roster.csv", Access.READ_OWNERS, Response.CSV, "", (asked, out) -> {
            CsvExport.units(
                    asked.record().pool(),
                    asked.record().units().stream()
                            .map(unit -> Reverts.withStated(unit, unit.getStated()))
                            .toList(),
                    out);
        });
        routes.get(
                PastConditions.ROUTE,
                Access.READ,
                Response.JSON,
                "from",
                (asked, out) -> out.write(Json.MAPPER.writeValueAsBytes(ConditionsScan.since(
                        asked.question().selection().fromMicros(),
                        asked.record().alone()))));
        routes.get(
                "settings.bin",
                Access.COPY,
                "application/octet-stream",
                "",
                (asked, out) -> asked.record().settings().writeTo(out));
        routes.get("moves.bin", Access.COPY, "application/octet-stream", "", (asked, out) -> {
            for (Unit unit : asked.record().units()) {
                if (unit.getMoves() > 0
                        || !unit.getTransfer().isEmpty()
                        || unit.getFormerMakersCount() > 0
                        || !Reverts.withStated(unit, unit.getStated()).equals(unit)) {
                    unit.writeDelimitedTo(out);
                }
            }
        });
        new LogRoutes(router, logs).mount();
        new RestoreRoutes(logs).mount(router);
    }

    private static Access accessTo(Document document) {
        return switch (document) {
            case OWNERS -> Access.READ_ACCOUNTS;
            case ALARMS -> Access.READ_ALARMS;
            case CHANGES -> Access.READ_OWNERS;
            default -> Access.READ;
        };
    }

    /** {@code spacedNames} are the parameters that the answer heeds. Every route also takes {@code seal}. */
    private void get(String path, Access access, String contentType, String spacedNames, Answer answer) {
        List<String> keys = Question.names((spacedNames + " seal").strip());
        router.get(POOL + path, access, keys, request -> {
            var parameters = new TreeMap<String, String>();
            keys.forEach(name -> request.query(name).ifPresent(value -> parameters.put(name, value)));
            if (path.equals(Document.EPOCH.path())
                    && !parameters
                            .computeIfAbsent("epoch", _ -> request.path("epoch"))
                            .equals(request.path("epoch"))) {
                throw new InputException("the query names another epoch than the path");
            }
            parameters.putAll(request.labels());
            Question asked = new Question(parameters).checked();
            PoolLedger ledger = ledgerFor(request, path, asked);
            Question question = asked.needsLabels()
                    ? new Question(parameters, Optional.of(labelled(request, asked.text("by"))))
                    : asked;
            if (request.flag("seal") || (path.equals(Checkpoint.FILE) && !parameters.containsKey("as_of"))) {
                LiveRecord.bringUpToDate(logs, ledger, request.flag("seal"));
            }
            long bytes = Readers.bytesToRead(LedgerCalls.view(ledger).tail(), path);
            // The view is taken when the query's turn comes, so those that wait hold no memory.
            return Response.stream(
                    contentType,
                    client -> readers.run(
                            request.identity(),
                            request::hasHungUp,
                            bytes,
                            client,
                            out -> Readers.read(LedgerCalls.view(ledger), view -> {
                                var record = new LiveRecord(logs, view);
                                try {
                                    answer.write(new Asked(record, question, request.identity()), out);
                                } catch (DamageException damage) {
                                    record.report(damage);
                                    throw damage;
                                }
                            })));
        });
    }

    /** By its newest slot, if a unit has had several. */
    private UnitKeys labelled(Request request, Optional<String> by) {
        by.ifPresent(request::needRightTo);
        Map<String, String> wanted = request.labels();
        var units = new UnitKeys();
        logs.labels(request.path("pool"), row -> {
            String unit = row.getUnit().getName();
            var keys = new TreeMap<Long, Optional<String>>();
            LabelHistory.of(row)
                    .forEach((fromMicros, labels) -> keys.put(
                            fromMicros,
                            Optional.of(by.map(column -> labels.getOrDefault(column, Labels.NONE))
                                            .orElse(unit))
                                    .filter(_ -> Labels.match(labels, wanted))));
            request.reserve((long) BYTES_PER_LABELLED_UNIT * units.put(unit, keys));
        });
        if (by.filter(label -> label.startsWith(Labels.TAG)).isPresent() && units.areAll(Labels.NONE)) {
            throw new InputException("none of these units has the label " + by.get() + ": see `tidewell units list`");
        }
        return units;
    }

    /** One shard's rows come from that shard's own nodes, so that many nodes can share the export of a large pool. */
    private PoolLedger ledgerFor(Request request, String path, Question question) {
        String pool = request.path("pool");
        if (!Shards.poolOf(pool).equals(pool)) {
            // A shard is no pool to its readers.
            throw logs.elsewhere(request);
        }
        Optional<String> shard = question.text("shard").filter(_ -> !path.equals(SEGMENTS));
        if (shard.isPresent() && (request.flag("seal") || question.text("as_of").isPresent())) {
            throw new InputException(
                    "shard goes only with segments.zip, or with settlement.csv without as_of and seal");
        }
        if (shard.isEmpty() || shard.get().equals(OWN_LOG)) {
            return logs.here(pool).orElseThrow(() -> logs.elsewhere(request));
        }
        String log = Shards.group(
                pool,
                question.number("shard", 0, Integer.MAX_VALUE).orElseThrow().intValue());
        return logs.here(log).orElseThrow(() -> shardElsewhere(request, log));
    }

    private HttpException shardElsewhere(Request request, String log) {
        if (logs.belongsHere(log)) {
            return HttpException.unavailable(
                    "this node's replica of the shard is starting: try again, or another node");
        }
        List<URI> replicas = logs.others(log);
        if (!replicas.isEmpty()) {
            return HttpException.redirect(request.at(replicas.getFirst()));
        }
        return logs.belongsHere(Shards.poolOf(log))
                ? HttpException.notFound("the pool has no such shard: they are numbered from 0, with no gaps")
                : logs.elsewhere(request);
    }

    private static void write(Document document, Asked asked, OutputStream out) throws IOException {
        Question question = asked.question();
        PoolRecord record = recordFor(document, asked.record(), question);
        document.write(
                selection -> record.scan(asked.withOwners() ? selection : selection.withoutOwners()), question, out);
    }

    private static PoolRecord recordFor(Document document, LiveRecord live, Question question) throws IOException {
        if (question.text("shard").isPresent()) {
            return live.alone();
        }
        return question.text("as_of").isPresent()
                ? live.sealed(question)
                : live.current(document == Document.EPOCH ? OptionalLong.of(question.epoch()) : OptionalLong.empty());
    }

    private static void proof(Asked asked, OutputStream out) throws IOException {
        Question question = asked.question();
        UnitProof.write(
                asked.record().sealed(question),
                question.selection(),
                asked.record().checkpoint(question),
                out);
    }

    /** Of one log: every segment after a number, for a backup; or else the evidence for a selection. */
    private static void segments(Asked asked, OutputStream out) throws IOException {
        Question question = asked.question();
        PoolRecord record = asked.record().sealed(question);
        String name = question.number("shard", 0, Integer.MAX_VALUE)
                .map(shard -> Shards.group(asked.record().pool(), shard.intValue()))
                .orElse(asked.record().pool());
        if (!record.logs().contains(name)) {
            throw HttpException.notFound(
                    "the pool's chain has no segment of " + name + ": its checkpoint lists the shards");
        }
        Chain chain = record.log(name).chain();
        SegmentBundle.Copier copier = asked.withOwners()
                ? SegmentFile::copyTo
                : (file, zip) -> WithoutOwners.copy(file, asked.record().key(), zip);
        Optional<Long> after = question.number("after", 0, chain.head().number());
        if (after.isPresent()) {
            Access.READ_ACCOUNTS.require(asked.reader(), "copy whole segments, which name owners");
            long through = question.number("through", after.get(), chain.head().number())
                    .orElse(chain.head().number());
            SegmentBundle.write(chain.asOf(through), after.get() + 1, _ -> true, copier, out);
            return;
        }
        if (question.text("links").filter("only"::equals).isPresent()) {
            SegmentBundle.writePacked(chain, 1, new TreeSet<>(), copier, out);
            return;
        }
        var needed = new ExportEvidence(chain, question.selection());
        if (name.equals(asked.record().pool())) {
            needed.addNotices();
            if (question.selectsAllOfAPeriod()) {
                needed.addSeries(Edition.CURRENT);
            }
            if (asked.record().hasShardHeads() && chain.head().number() > 0) {
                needed.addHead();
            }
        }
        if (question.text("links").isPresent()) {
            SegmentBundle.writePacked(chain, needed.firstLink(), needed.segments(), copier, out);
        } else {
            SegmentBundle.write(chain, needed.firstLink(), needed.segments()::contains, copier, out);
        }
    }
}
