package tidewell.settlement.statement;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.protocol.Pools;
import tidewell.settlement.query.Availability;
import tidewell.settlement.query.Part;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Slice;
import tidewell.settlement.wire.RollCall;
import tidewell.settlement.wire.Terms;

/** Keeps the owners' accounts while a day is read. A quarter-hour's are complete once the next has been read too. */
final class OwnersReading {
    private static final int MINUTE_MILLIS = 60_000;

    /** Takes each of the day's quarter-hours in turn, with its accounts by owner. */
    interface Taker {
        void take(int quarter, Map<String, OwnerAccount> accounts) throws IOException;
    }

    /** The pool's band, with its floor shared equally among the units. */
    private record Band(double share, double floorWatts) {
        Corridor between(int oneWatts, int otherWatts) {
            double low = Math.min(oneWatts, otherWatts);
            double high = Math.max(oneWatts, otherWatts);
            return new Corridor(
                    low - Math.max(floorWatts, share * Math.abs(low)),
                    high + Math.max(floorWatts, share * Math.abs(high)));
        }
    }

    private static final class Lane {
        final Map<String, Following> followings = new HashMap<>();
        Map<String, OwnerAccount> before = new HashMap<>();
        Map<String, OwnerAccount> accounts = new HashMap<>();

        /** An owner's rows mostly come one after another. */
        private String lastOwner = "";

        private @Nullable OwnerAccount lastAccount;

        OwnerAccount accountOf(String owner) {
            if (lastAccount == null || !owner.equals(lastOwner)) {
                lastOwner = owner;
                lastAccount = accounts.computeIfAbsent(owner, _ -> new OwnerAccount());
            }
            return lastAccount;
        }

        void turn() {
            before = accounts;
            accounts = new HashMap<>();
            lastAccount = null;
        }
    }

    /** What the rows of one segment share, by revision. */
    final class Rows {
        private final Band[] bands;
        private final double[] scheduledShares;

        private Rows(Part part) throws IOException {
            var revisions = part.segment().revisions();
            bands = new Band[revisions.size()];
            scheduledShares = new double[bands.length];
            int slots = part.segment().units();
            for (int i = 0; i < bands.length; i++) {
                Terms terms = part.segment().termsAt(i);
                bands[i] = new Band(
                        terms.getSettings().getBandPct() / 100,
                        Pools.bandWatts(terms.getSettings(), 0)
                                / Math.max(1, terms.hasSlots() ? terms.getSlots() : slots));
                scheduledShares[i] = shares.of(revisions.all().get(i).getAllocation());
            }
        }

        /** Gives one unit's rows to its owners, and to the pool. */
        Slice.RowVisitor of(int laneNumber, String name, PoolDay.Rows pool, int[] delays) {
            Lane lane = lanes.get(laneNumber);
            Following following = lane.followings.computeIfAbsent(name, _ -> new Following());
            return (slice, unit, row, outcome) -> {
                int revision = slice.block().revision()[row];
                OwnerAccount account = lane.accountOf(slice.owner(unit, row));
                var payee = new OwnerAccount.Payee(account, scheduledShares[revision], pool.payee(revision));
                Command command = Command.of(slice, unit, row, outcome, delays[revision], payee);
                account.count(command, slice.impossible(row).isPresent());
                following.add(command, slice.readWithinMillis(unit));
                add(account, command, pool.add(slice, unit, row, outcome, command), revision);
            };
        }

        private void add(OwnerAccount account, Command command, @Nullable Command previous, int revision) {
            if (previous != null) {
                account.addAsked(
                        command,
                        scheduledShares[revision],
                        bands[revision].between(previous.setpointWatts(), command.setpointWatts()));
            }
        }
    }

    private final ScheduledShares shares;
    private final Taker taker;
    private final List<Lane> lanes =
            Stream.generate(Lane::new).limit(Lanes.COUNT).toList();
    final UncountedByAccount uncounted;

    OwnersReading(ScheduledShares shares, UncountedByAccount uncounted, Taker taker) {
        this.shares = shares;
        this.uncounted = uncounted;
        this.taker = taker;
    }

    Rows begin(Part part) throws IOException {
        if (part.segment().withholdsOwners()) {
            throw new InputException(
                    "these segments were fetched without their owners: fetch them with a viewer or admin identity");
        }
        return new Rows(part);
    }

    /** Further rows are of the next quarter-hour. */
    void turn() {
        lanes.forEach(Lane::turn);
    }

    /** Hands on the quarter-hour before the one that has just been read. */
    void close(int quarter, Scan period) throws IOException {
        var accounts = new HashMap<String, OwnerAccount>();
        lanes.forEach(
                lane -> lane.before.forEach((owner, account) -> accounts.merge(owner, account, OwnerAccount::plus)));
        period.availability(row -> addAvailable(accounts, row));
        taker.take(quarter, accounts);
    }

    /** The mean of its two limits, for a minute. */
    private void addAvailable(Map<String, OwnerAccount> accounts, Availability.Row row) {
        if (row.state() == RollCall.State.AVAILABLE) {
            Following following = lanes.get(Lanes.of(row.unit())).followings.get(row.unit());
            // A roll call is taken as its minute ends.
            boolean fails = following != null && following.failsAt(row.minuteMicros() / 1_000 + MINUTE_MILLIS);
            accounts.computeIfAbsent(row.owner(), _ -> new OwnerAccount())
                    .addAvailable((double) row.ratedLimitsWatts() / 2 * MINUTE_MILLIS, fails);
        }
    }
}
