package tidewell.settlement.statement;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import tidewell.common.TableWriter;
import tidewell.settlement.segment.RecordLimits;

/** One owner's quarter-hour. Times are summed over the owner's units. */
final class OwnerAccount extends BoundedEnergy {
    /** The columns that {@link #write} fills. */
    static final String HEADER = "requested_up_kwh,requested_down_kwh,"
            + "delivered_up_kwh,delivered_down_kwh,requested_s,in_band_s,shortfall_kwh,commands,without_record,"
            + "estimated_up_kwh,estimated_down_kwh,impossible_records,time_in_doubt,metered_up_kwh,metered_down_kwh,available_kw_h,"
            + "scheduled_up_kwh,scheduled_down_kwh,modelled_kwh,doubtful_counters"
            + Bounds.header("delivered_up_kwh", "delivered_down_kwh") + UnmatchedEnergy.HEADER + ",unfollowed_kw_h";

    /** Takes what a command delivered, of which this share served the schedule. */
    record Payee(OwnerAccount account, double scheduledShare, Command.Payee pool) implements Command.Payee {
        @Override
        public void pay(long wattMillis, boolean modelled) {
            if (wattMillis == 0) {
                return;
            }
            pool.pay(wattMillis, modelled);
            account.modelledWattMillis += modelled ? Math.abs(wattMillis) : 0;
            long scheduledWattMillis = Math.round(wattMillis * scheduledShare);
            account.scheduled.add(scheduledWattMillis);
            account.delivered.add(wattMillis - scheduledWattMillis);
        }

        @Override
        public void mayBeLess(long wattMillis) {
            account.less.add(Math.round(wattMillis * (1 - scheduledShare)));
        }

        @Override
        public void mayBeMore(long wattMillis) {
            account.more.add(Math.round(wattMillis * (1 - scheduledShare)));
        }
    }

    final Energy scheduled = new Energy();
    final Energy unmatched = new Energy();
    private final Energy requested = new Energy();
    private final Energy metered = new Energy();
    private long requestedMillis;
    private long inBandMillis;
    private long commands;
    private long withoutRecord;
    private long impossible;
    private long timeInDoubt;
    private long doubtfulCounters;
    private long modelledWattMillis;
    private double shortWattMillis;
    private double availableWattMillis;
    /** The part of that in which its units did not follow. */
    private double unfollowedWattMillis;
    /** Its units' mean ratings over the time of their records. */
    private double steeredWattMillis;

    /** Any command, whatever became of it. */
    void count(Command command, boolean isImpossible) {
        commands++;
        doubtfulCounters += command.hasDoubtfulCounters() ? 1 : 0;
        timeInDoubt += command.timeInDoubt() ? 1 : 0;
        if (isImpossible) {
            impossible++;
        } else if (!command.hasRecord()) {
            withoutRecord++;
        }
        metered.add((long) command.deliveredWatts() * command.inForceMillis());
    }

    /** One that the unit may have followed for the pool. */
    void addAsked(Command command, double scheduledShare, Corridor corridor) {
        int watts = command.deliveredWatts();
        long millis = command.inForceMillis();
        requested.add(Math.round(command.setpointWatts() * millis * (1 - scheduledShare)));
        steeredWattMillis += RecordLimits.ratedWatts(command.spanWatts()) / 2.0 * millis;
        requestedMillis += millis;
        inBandMillis += corridor.contains(watts) ? millis : 0;
        shortWattMillis += corridor.shortWatts(watts) * (double) millis;
    }

    void addAvailable(double wattMillis, boolean unfollowed) {
        availableWattMillis += wattMillis;
        unfollowedWattMillis += unfollowed ? wattMillis : 0;
    }

    boolean hasARow() {
        return commands > 0 || availableWattMillis > 0 || unmatched.grossWattMillis() > 0 || more.grossWattMillis() > 0;
    }

    double readyWattMillis() {
        return availableWattMillis - unfollowedWattMillis + steeredWattMillis;
    }

    /** Takes in the account of the owner's other units. */
    OwnerAccount plus(OwnerAccount other) {
        List<Energy> own = energies();
        List<Energy> others = other.energies();
        for (int i = 0; i < own.size(); i++) {
            own.get(i).add(others.get(i));
        }
        add(other.counts(), other.sums());
        return this;
    }

    void store(CodedOutputStream out) throws IOException {
        for (Energy energy : energies()) {
            out.writeInt64NoTag(energy.wattMillis(1));
            out.writeInt64NoTag(energy.wattMillis(-1));
        }
        for (long count : counts()) {
            out.writeInt64NoTag(count);
        }
        for (double sum : sums()) {
            out.writeDoubleNoTag(sum);
        }
    }

    static OwnerAccount load(CodedInputStream in) throws IOException {
        var account = new OwnerAccount();
        for (Energy energy : account.energies()) {
            energy.add(in.readInt64());
            energy.add(-in.readInt64());
        }
        long[] counts = account.counts();
        for (int i = 0; i < counts.length; i++) {
            counts[i] = in.readInt64();
        }
        double[] sums = account.sums();
        for (int i = 0; i < sums.length; i++) {
            sums[i] = in.readDouble();
        }
        account.add(counts, sums);
        return account;
    }

    private List<Energy> energies() {
        return List.of(delivered, less, more, scheduled, unmatched, requested, metered);
    }

    private long[] counts() {
        return new long[] {
            requestedMillis,
            inBandMillis,
            commands,
            withoutRecord,
            impossible,
            timeInDoubt,
            doubtfulCounters,
            modelledWattMillis
        };
    }

    private double[] sums() {
        return new double[] {shortWattMillis, availableWattMillis, unfollowedWattMillis, steeredWattMillis};
    }

    private void add(long[] counts, double[] sums) {
        requestedMillis += counts[0];
        inBandMillis += counts[1];
        commands += counts[2];
        withoutRecord += counts[3];
        impossible += counts[4];
        timeInDoubt += counts[5];
        doubtfulCounters += counts[6];
        modelledWattMillis += counts[7];
        shortWattMillis += sums[0];
        availableWattMillis += sums[1];
        unfollowedWattMillis += sums[2];
        steeredWattMillis += sums[3];
    }

    void write(TableWriter table) {
        requested.write(table);
        delivered.write(table);
        table.number((double) requestedMillis / 1_000).number((double) inBandMillis / 1_000);
        table.number(Energy.kwh(shortWattMillis)).whole(commands).whole(withoutRecord);
        // As in the pool's statement.
        new Energy().write(table);
        table.whole(impossible).whole(timeInDoubt);
        metered.write(table);
        table.number(Energy.kwh(availableWattMillis));
        scheduled.write(table);
        table.number(Energy.kwh((double) modelledWattMillis)).whole(doubtfulCounters);
        deliveredKwh(1).write(table);
        deliveredKwh(-1).write(table);
        unmatched.write(table);
        table.number(Energy.kwh(unfollowedWattMillis));
    }
}
