package tidewell.desk.record.pay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tidewell.common.Markup;
import tidewell.common.Numbers;
import tidewell.desk.record.pay.MonthPay.Payout;

/** One owner's month as an HTML page, which needs no other file, runs no script, and names no other owner. */
public final class OwnerPage {
    private static final String TEMPLATE = template();
    private static final DateTimeFormatter MONTH = DateTimeFormatter.ofPattern("MMMM uuuu", Locale.ENGLISH);
    private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("d MMM", Locale.ENGLISH);
    private static final DateTimeFormatter QUARTER = DateTimeFormatter.ofPattern("d MMM, HH:mm", Locale.ENGLISH);
    private static final int BUSIEST_SHOWN = 3;

    private record Day(String pool, OwnerDay did) {}

    private final MonthPay.Basis basis;
    private final List<Payout> payouts;
    private final Map<String, PoolPay> pools;
    private final List<Day> days = new ArrayList<>();

    /** @param payouts one owner's, in each of their pools */
    OwnerPage(MonthPay.Basis basis, List<Payout> payouts, Map<String, PoolPay> pools) {
        this.basis = basis;
        this.payouts = payouts;
        this.pools = pools;
        payouts.forEach(payout -> poolOf(payout)
                .daysOf(owner())
                .forEach(day -> days.add(new Day(payout.payee().pool(), day))));
        days.sort(Comparator.comparing(day -> day.did().day.date()));
    }

    private static String template() {
        try (InputStream page = Objects.requireNonNull(OwnerPage.class.getResourceAsStream("owner.html"))) {
            return new String(page.readAllBytes(), UTF_8);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    public String owner() {
        return payouts.getFirst().payee().owner();
    }

    private PoolPay poolOf(Payout payout) {
        return Objects.requireNonNull(pools.get(payout.payee().pool()));
    }

    public String html() {
        Amounts owed = Amounts.sum(payouts.stream().map(Payout::owed).toList());
        String code = basis.currency().getCurrencyCode();
        return Markup.fill(
                TEMPLATE,
                Map.ofEntries(
                        Map.entry("owner", Markup.escape(owner())),
                        Map.entry("month", MONTH.format(basis.month())),
                        Map.entry("currency", code),
                        Map.entry("zone", Markup.escape(basis.zone().getId())),
                        Map.entry("total", money(owed.total())),
                        Map.entry("payment", payment()),
                        Map.entry("kinds", kinds(owed)),
                        Map.entry(
                                "payChart",
                                DayBars.svg("Your pay on each day", true, series("pay", day -> units(day.cents())))),
                        Map.entry(
                                "energyChart",
                                DayBars.svg(
                                        "The energy that you gave and took on each day",
                                        false,
                                        series("up", day -> day.upKwh),
                                        series("down", day -> -day.downKwh))),
                        Map.entry("moves", moves()),
                        Map.entry("busiest", busiest()),
                        Map.entry("unpaid", unpaid()),
                        Map.entry("fee", Numbers.plain(basis.terms().feePct())),
                        Map.entry("shares", shares()),
                        Map.entry("days", dayRows())));
    }

    private String payment() {
        long before = payouts.stream()
                .mapToLong(payout -> payout.paidBefore().total())
                .sum();
        var text = new StringBuilder();
        if (basis.run() > 1) {
            text.append("The month has been worked out again. You were paid %s %s for it before. "
                    .formatted(money(before), basis.currency()));
        }
        String transfers =
                payouts.stream().filter(Payout::hasARow).map(this::transfer).collect(joining("<br>"));
        text.append(transfers.isEmpty() ? "Nothing is due now." : transfers);
        return text + (basis.interim() ? "<br>The month is not closed yet, so a later payment may correct this." : "");
    }

    private String transfer(Payout payout) {
        long due = payout.due().total();
        String amount = money(Math.abs(due)) + " " + basis.currency();
        return (due > 0 ? "You are now paid " + amount + "." : amount + " is charged to you.") + " Reference: <code>"
                + payout.payee().id(basis) + "</code>";
    }

    private String kinds(Amounts owed) {
        return Kind.ALL.stream()
                .filter(kind -> owed.get(kind) != 0 || kind == Kind.CAPACITY || kind == Kind.ENERGY)
                .map(kind -> row(describe(kind), money(owed.get(kind))))
                .collect(joining());
    }

    private static String describe(Kind kind) {
        return switch (kind) {
            case CAPACITY -> "Standing ready";
            case ENERGY -> "Energy for the grid";
            case PENALTY -> "Your part of the pool's penalties";
            case TRADE -> "Energy bought or sold to stay charged";
        };
    }

    private DayBars.Series series(String style, ToDoubleFunction<OwnerDay> value) {
        double[] byDay = new double[basis.month().lengthOfMonth()];
        days.forEach(day -> byDay[day.did().day.date().getDayOfMonth() - 1] += value.applyAsDouble(day.did()));
        return new DayBars.Series(style, byDay);
    }

    private String moves() {
        String text =
                "On the days that are listed below, your batteries got %s commands. They gave %s kWh to the grid, and took %s kWh from it."
                        .formatted(
                                fixed(sum(day -> (double) day.commands), 0),
                                kwh(sum(day -> day.upKwh)),
                                kwh(sum(day -> day.downKwh)));
        double scheduledKwh = sum(day -> day.scheduledKwh);
        return scheduledKwh == 0
                ? text
                : text + " They moved another " + kwh(scheduledKwh)
                        + " kWh, which was traded to keep the pool charged.";
    }

    private String busiest() {
        String rows = days.stream()
                .flatMap(day -> Stream.ofNullable(day.did().busiest).map(busiest -> Map.entry(day.pool(), busiest)))
                .sorted(Comparator.comparingDouble(each -> -each.getValue().kwh()))
                .limit(BUSIEST_SHOWN)
                .map(each -> busyRow(each.getKey(), each.getValue()))
                .collect(joining());
        return rows.isEmpty()
                ? ""
                : "<table><tr><th>Busiest quarter-hour of a day<th>The grid needed<th>Gave, kWh<th>Took, kWh" + rows
                        + "</table>";
    }

    private String busyRow(String pool, OwnerDay.Busiest busiest) {
        return row(
                QUARTER.format(busiest.quarter().start()) + (payouts.size() > 1 ? " in " + pool : ""),
                asked(busiest.quarter()),
                kwh(busiest.upKwh()),
                kwh(busiest.downKwh()));
    }

    private static String asked(PoolQuarter quarter) {
        double up = quarter.requestedUpKwh();
        double down = quarter.requestedDownKwh();
        if (up + down == 0) {
            return "nothing, and the pool was tested";
        }
        return up > 2 * down ? "more power" : down > 2 * up ? "less power" : "more and less by turns";
    }

    private String unpaid() {
        var reasons = new ArrayList<String>();
        int quarters = days.stream().mapToInt(day -> day.did().unpaidQuarters).sum();
        if (quarters > 0) {
            reasons.add(
                    "In %d quarter-%s the pool followed the grid operator for less than %s%% of the time. Such a quarter-hour pays owners nothing."
                            .formatted(
                                    quarters,
                                    quarters == 1 ? "hour" : "hours",
                                    Numbers.plain(basis.terms().minDeliveryPct())));
        }
        double unfollowed = sum(day -> day.unfollowedKwH);
        if (unfollowed > 0) {
            reasons.add(
                    "For %s%% of what you offered, a battery did not follow its commands. That time earns nothing for standing ready. Check its connection and its settings."
                            .formatted(fixed(100 * unfollowed / (unfollowed + sum(day -> day.offeredKwH)), 1)));
        }
        return reasons.isEmpty()
                ? ""
                : reasons.stream()
                        .map(reason -> "<p>" + reason + "</p>")
                        .collect(joining("", "<h2>What earned nothing</h2>", ""));
    }

    private String shares() {
        var rows = new StringBuilder();
        for (Payout payout : payouts) {
            for (Kind kind : Kind.ALL) {
                long ofPool = poolOf(payout).owedInAll().get(kind);
                long own = payout.owed().get(kind);
                if (ofPool != 0 || own != 0) {
                    rows.append(row(describe(kind), payout.payee().pool(), money(ofPool), money(own)));
                }
            }
        }
        return rows.toString();
    }

    private String dayRows() {
        return days.stream()
                .map(day -> row(
                        DAY.format(day.did().day.date()),
                        day.pool() + ", " + day.did().day.issue(),
                        kwh(day.did().offeredKwH),
                        kwh(day.did().upKwh),
                        kwh(day.did().downKwh),
                        money(Math.round(day.did().cents()))))
                .collect(joining());
    }

    private double sum(ToDoubleFunction<OwnerDay> value) {
        return days.stream().map(Day::did).mapToDouble(value).sum();
    }

    private double units(double cents) {
        return cents / Math.pow(10, basis.currency().getDefaultFractionDigits());
    }

    private String money(long cents) {
        return Cents.decimal(cents, basis.currency()).toPlainString();
    }

    private static String kwh(double value) {
        return fixed(value, 3);
    }

    private static String fixed(double value, int decimals) {
        return String.format(Locale.ROOT, "%,." + decimals + "f", value);
    }

    private static String row(String... cells) {
        return Arrays.stream(cells).map(cell -> "<td>" + Markup.escape(cell)).collect(joining("", "\n<tr>", ""));
    }
}
