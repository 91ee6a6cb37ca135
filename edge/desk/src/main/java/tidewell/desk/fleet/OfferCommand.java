package tidewell.desk.fleet;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.common.Numbers;
import tidewell.common.Subcommand;
import tidewell.common.TextFiles;
import tidewell.common.Words;
import tidewell.desk.offer.Backtest;
import tidewell.desk.offer.Block;
import tidewell.desk.offer.CoverHistory;
import tidewell.desk.offer.Foresight;
import tidewell.desk.offer.LikeDays;
import tidewell.desk.offer.PoolPlans;
import tidewell.desk.offer.Power;
import tidewell.desk.offer.ShareOfLowest;
import tidewell.desk.offer.Span;
import tidewell.desk.offer.Way;
import tidewell.web.NodeOptions;

/** {@code tidewell offer}. */
@Command(
        name = "offer",
        description =
                "Prints what each pool can safely bid for a day, as `schedule apply` reads it. It exits with 1 if a block has too little history.")
public final class OfferCommand implements Subcommand, Callable<Integer> {
    static final int DEFAULT_CONFIDENCE_PERCENT = 99;

    private static final double LEAST_CONFIDENCE_PERCENT = 50;

    /** More would need more history than is read. */
    private static final double MOST_CONFIDENCE_PERCENT = 99.5;

    private static final List<String> COLUMNS =
            List.of("pool", "from", "until", "up_kw", "down_kw", "note_up", "note_down");
    private static final List<String> BACKTEST_COLUMNS =
            List.of("pool", "offers", "held", "held_pct", "of_hindsight_pct");
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssXXX", Locale.ROOT);

    @Spec
    private CommandSpec spec;

    @Mixin
    private NodeOptions node;

    @Option(names = "--day", paramLabel = "DATE", description = "Such as 2027-03-28. Default: tomorrow.")
    private @Nullable String dayText;

    @Option(
            names = "--zone",
            defaultValue = "UTC",
            description =
                    "Of the day and its blocks, and of times without an offset, such as Europe/Berlin. Default: UTC.")
    private String zoneText;

    @Option(names = "--block", defaultValue = "4h", paramLabel = "LENGTH", description = "4h (the default) or 15m.")
    private String blockText;

    @Option(
            names = "--confidence",
            defaultValue = "" + DEFAULT_CONFIDENCE_PERCENT,
            paramLabel = "PERCENT",
            description = "How many of 100 offers must hold throughout their block. Default: ${DEFAULT-VALUE}.")
    private double confidencePercent;

    @Option(
            names = "--share",
            paramLabel = "PERCENT",
            description =
                    "For a pool's first days, in place of --confidence: so much of the least that it has covered at that time of day, or else at any time.")
    private @Nullable Double sharePercent;

    @Option(names = "--pool", paramLabel = "NAME", description = "Only this pool. It can be given several times.")
    private List<String> wantedPools = new ArrayList<>();

    @Option(
            names = "--forecast",
            paramLabel = "FILE",
            description = "Your own table of pool, from, until, up_kw and down_kw, in place of the history.")
    private @Nullable Path forecastFile;

    @Option(names = "--outages", paramLabel = "FILE", description = "A table of unit, from and until.")
    private @Nullable Path outagesFile;

    @Option(
            names = "--ignore",
            split = ",",
            paramLabel = "COLUMN",
            description = "Columns of those tables that are to have no effect.")
    private List<String> ignored = new ArrayList<>();

    @Option(
            names = "--series",
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Take one pool's history from saved series, and ask no node. No limit, trade or sold_kw is then allowed for.")
    private List<Path> seriesFiles = new ArrayList<>();

    // Shows whether the offers deserve their confidence; there is no gain to measure. Off by default, since it prints
    // no bids. Turn it on before you first rely on them, and after the fleet has changed. See
    // journal/decisions/offers.md.
    @Option(names = "--backtest", description = "Says how often the offers of the last four weeks would have held.")
    private boolean backtest;

    private final List<List<String>> rows = new ArrayList<>();
    private boolean incomplete;

    @Override
    public Integer call() {
        if (!(confidencePercent >= LEAST_CONFIDENCE_PERCENT && confidencePercent <= MOST_CONFIDENCE_PERCENT)) {
            throw new InputException("--confidence is in percent: give %s to %s."
                    .formatted(Numbers.plain(LEAST_CONFIDENCE_PERCENT), Numbers.plain(MOST_CONFIDENCE_PERCENT)));
        }
        if (sharePercent != null
                && (!(sharePercent > 1 && sharePercent <= 100)
                        || spec.commandLine().getParseResult().hasMatchedOption("--confidence"))) {
            throw new InputException("--share is in percent, above 1 and up to 100, and goes without --confidence.");
        }
        if (backtest && (sharePercent != null || dayText != null || forecastFile != null || outagesFile != null)) {
            throw new InputException(
                    "--backtest judges past days by the record alone. Leave out --day, --share, --forecast and --outages.");
        }
        var _ = length();
        if (seriesFiles.isEmpty()) {
            fromCluster();
        } else {
            fromFiles();
        }
        Columns.printCsv(spec.commandLine().getOut(), backtest ? BACKTEST_COLUMNS : COLUMNS, rows);
        return incomplete ? 1 : 0;
    }

    private void fromCluster() {
        Instant now = Instant.now();
        LocalDate day = day(now);
        Map<String, List<OfferSheets.Outage>> outages =
                outagesFile == null ? Map.of() : OfferSheets.outages(outagesFile, zone(), ignored);
        try (var client = node.client()) {
            var grounds = new OfferGrounds(client, outages);
            Map<String, List<Span>> forecast = forecast(grounds.pools());
            wantedPools.stream()
                    .filter(pool -> !grounds.pools().contains(pool))
                    .findFirst()
                    .ifPresent(pool -> {
                        throw new InputException("--pool: there is no pool " + TextFiles.quote(pool)
                                + ". `tidewell pools list` names them.");
                    });
            for (String pool : wantedPools.isEmpty()
                    ? grounds.pools()
                    : wantedPools.stream().distinct().toList()) {
                CoverHistory history = backtest ? grounds.historyAsItWas(pool, now) : grounds.history(pool, now);
                add(pool, history, now, day, grounds.plans(pool, forecast.getOrDefault(pool, List.of())));
            }
        }
    }

    /** The present is where the series end. */
    private void fromFiles() {
        if (wantedPools.size() != 1 || outagesFile != null) {
            throw new InputException(
                    "a series names no pool and no units. With --series, give one --pool and no --outages.");
        }
        var history = new CoverHistory();
        seriesFiles.forEach(file -> history.read(file.toString(), TextFiles.open(file)));
        Instant now = history.newest()
                .orElseThrow(() -> new InputException("--series: no row has figures."))
                .plus(Duration.ofMinutes(15));
        String pool = wantedPools.getFirst();
        add(pool, history, now, day(now), PoolPlans.only(forecast(wantedPools).getOrDefault(pool, List.of())));
    }

    private Map<String, List<Span>> forecast(List<String> pools) {
        return forecastFile == null ? Map.of() : OfferSheets.forecast(forecastFile, zone(), ignored, pools);
    }

    private void add(String pool, CoverHistory history, Instant now, LocalDate day, PoolPlans plans) {
        var likeDays = new LikeDays(history, now, zone(), length(), confidence());
        if (backtest) {
            addBacktest(
                    pool,
                    Backtest.upTo(LocalDate.ofInstant(now, zone()), history, zone(), length(), confidence()),
                    likeDays);
            return;
        }
        List<Block> blocks = Block.of(day, zone(), length());
        if (sharePercent != null) {
            addShare(
                    pool,
                    new ShareOfLowest(history, LocalDate.ofInstant(now, zone()), sharePercent / 100),
                    blocks,
                    plans);
            return;
        }
        int lacking = addRows(pool, likeDays, blocks, plans);
        if (lacking > 0) {
            tellOfShortHistory(
                    "%s has no offer for %d of %d blocks".formatted(pool, lacking, blocks.size()),
                    likeDays,
                    0,
                    " Until then, give --share or --forecast.");
        }
    }

    private void addShare(String pool, ShareOfLowest foresight, List<Block> blocks, PoolPlans plans) {
        int lacking = addRows(pool, foresight, blocks, plans);
        long unseen = blocks.stream()
                .filter(block -> !foresight.hasSeen(block) && !plans.isForecast(block))
                .count();
        if (lacking > 0) {
            tell(
                    "%s has no offer for %d of %d blocks: its record has no figures. A pool records them while it has a target."
                            .formatted(pool, lacking, blocks.size()));
        } else if (unseen > 0) {
            remark(
                    "%s has never been through %d of %d blocks. Their offers go by the least that it has covered at any time, in %d min of figures."
                            .formatted(
                                    pool,
                                    unseen,
                                    blocks.size(),
                                    foresight.history().minutes()));
        }
    }

    /** Gives the number of blocks that lack an offer. */
    private int addRows(String pool, Foresight foresight, List<Block> blocks, PoolPlans plans) {
        int lacking = 0;
        for (Block block : blocks) {
            Optional<Power> up = plans.offer(foresight, block, Way.UP);
            Optional<Power> down = plans.offer(foresight, block, Way.DOWN);
            lacking += up.isPresent() && down.isPresent() ? 0 : 1;
            if (up.isPresent() || down.isPresent()) {
                Function<Power, String> kw = power -> (long) power.kw() + ".0";
                Function<Power, String> cause = power -> Words.of(power.cause());
                rows.add(List.of(
                        pool,
                        text(block.from()),
                        text(block.until()),
                        up.map(kw).orElse(""),
                        down.map(kw).orElse(""),
                        up.map(cause).orElse(""),
                        down.map(cause).orElse("")));
            }
        }
        return lacking;
    }

    private void addBacktest(String pool, Backtest result, LikeDays likeDays) {
        if (result.offers() == 0) {
            tellOfShortHistory(pool + " has no past offer to judge", likeDays, 2, "");
        } else {
            rows.add(List.of(
                    pool,
                    "" + result.offers(),
                    "" + result.held(),
                    percent(result.held(), result.offers()),
                    percent(result.offeredKw(), result.hindsightKw())));
        }
    }

    private void tellOfShortHistory(String what, LikeDays likeDays, int moreDays, String remedy) {
        tell(String.format(
                Locale.ROOT,
                "%s: there is too little history. Its record has whole blocks for %.2f days, and %s%% needs %d days, with each time of day among them.%s",
                what,
                likeDays.knownDays(),
                Numbers.plain(confidencePercent),
                LikeDays.daysNeeded(confidence()) + moreDays,
                remedy));
    }

    private void tell(String lack) {
        incomplete = true;
        remark(lack);
    }

    private void remark(String line) {
        PrintWriter remarks = spec.commandLine().getErr();
        remarks.println(line);
        remarks.flush();
    }

    private static String percent(double part, double whole) {
        return whole == 0 ? "" : String.format(Locale.ROOT, "%.1f", Math.floor(1_000 * part / whole) / 10);
    }

    private static String text(ZonedDateTime time) {
        return TIME.format(time);
    }

    private LocalDate day(Instant now) {
        LocalDate today = LocalDate.ofInstant(now, zone());
        try {
            LocalDate day = dayText == null ? today.plusDays(1) : LocalDate.parse(dayText);
            if (day.isBefore(today) || day.isAfter(today.plusDays(LikeDays.RECALLED_DAYS))) {
                throw new InputException("--day: give one from %s to %s. --backtest judges past days."
                        .formatted(today, today.plusDays(LikeDays.RECALLED_DAYS)));
            }
            return day;
        } catch (DateTimeParseException problem) {
            throw new InputException(
                    "--day is " + TextFiles.quote(String.valueOf(dayText)) + ": give a date such as 2027-03-28.",
                    problem);
        }
    }

    private ZoneId zone() {
        return Moments.zone(zoneText);
    }

    private double confidence() {
        return confidencePercent / 100;
    }

    private Block.Length length() {
        return switch (blockText) {
            case "4h" -> Block.Length.FOUR_HOURS;
            case "15m" -> Block.Length.QUARTER_HOUR;
            default -> throw new InputException("--block is " + TextFiles.quote(blockText) + ": give 4h or 15m.");
        };
    }
}
