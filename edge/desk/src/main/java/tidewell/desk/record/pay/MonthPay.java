package tidewell.desk.record.pay;

import java.io.OutputStream;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidewell.common.TableWriter;
import tidewell.common.Words;

/** One run of a month's pay: what all pools owe, less what the runs before it have paid. */
public final class MonthPay {
    /** The folder of the owners' pages. */
    public static final String PAGES = "owners";

    /** @param owed for the whole month */
    public record Payout(Payee payee, Amounts owed, Amounts paidBefore) {
        public Amounts due() {
            return owed.minus(paidBefore);
        }

        public boolean hasARow() {
            return due().total() != 0;
        }
    }

    /** What all pools are paid by. Runs count from 1. */
    public record Basis(YearMonth month, ZoneId zone, Currency currency, Terms terms, int run, boolean interim) {}

    private final Basis basis;
    private final SortedMap<String, PoolPay> pools;
    private final List<Payout> payouts;

    public MonthPay(Basis basis, SortedMap<String, PoolPay> pools, Map<Payee, Amounts> paidBefore) {
        this.basis = basis;
        this.pools = pools;
        var owed = new TreeMap<Payee, Amounts>(Payee.ORDER);
        paidBefore.keySet().forEach(payee -> owed.put(payee, Amounts.NONE));
        pools.forEach((pool, pay) -> pay.owed().forEach((owner, amounts) -> owed.put(new Payee(owner, pool), amounts)));
        payouts = owed.entrySet().stream()
                .map(each -> new Payout(
                        each.getKey(), each.getValue(), paidBefore.getOrDefault(each.getKey(), Amounts.NONE)))
                .toList();
    }

    public boolean isInterim() {
        return basis.interim();
    }

    /** By owner, and then by pool. */
    public List<Payout> payouts() {
        return payouts;
    }

    public List<OwnerPage> pages() {
        return payouts.stream()
                .collect(Collectors.groupingBy(payout -> payout.payee().owner()))
                .values()
                .stream()
                .map(ofOwner -> new OwnerPage(basis, ofOwner, pools))
                .toList();
    }

    public void writePayouts(OutputStream out) {
        var table = TableWriter.to(
                out, "id,month,run,pool,owner,amount,currency,capacity,energy,penalty,trade,month_total,page");
        for (Payout payout : payouts.stream().filter(Payout::hasARow).toList()) {
            Payee payee = payout.payee();
            table.text(payee.id(basis)).text(basis.month().toString()).whole(basis.run());
            money(table.text(payee.pool()).text(payee.owner()), payout.due().total())
                    .text(code());
            Kind.ALL.forEach(kind -> money(table, payout.due().get(kind)));
            money(table, payout.owed().total())
                    .text(PAGES + "/" + Payee.pageOf(payee.owner()))
                    .endRow();
        }
        table.flush();
    }

    /** Where each cent of the whole month goes. */
    public void writeSummary(OutputStream out) {
        var table = TableWriter.to(out, "pool,kind,revenue,owners,fee,withheld,currency");
        pools.forEach((pool, pay) -> {
            List<Amounts> columns = List.of(pay.revenue(), pay.owedInAll(), pay.fee(), pay.withheldInAll());
            for (Kind kind : Kind.ALL) {
                table.text(pool).text(Words.of(kind));
                columns.forEach(amounts -> money(table, amounts.get(kind)));
                table.text(code()).endRow();
            }
        });
        table.flush();
    }

    public void writeWithheld(OutputStream out) {
        var table = TableWriter.to(out, "pool,start,kind,amount,currency,reason,delivery_pct");
        pools.forEach((pool, pay) -> pay.withheld().forEach(each -> {
            table.text(pool)
                    .text(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                            each.quarter().start()))
                    .text(Words.of(each.kind()));
            money(table, each.cents()).text(code()).text(Words.of(each.reason()));
            table.number(each.quarter().deliveryPct()).endRow();
        }));
        table.flush();
    }

    private TableWriter money(TableWriter table, long cents) {
        return table.decimal(Cents.decimal(cents, basis.currency()));
    }

    private String code() {
        return basis.currency().getCurrencyCode();
    }
}
