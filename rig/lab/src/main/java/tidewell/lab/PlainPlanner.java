package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.planner.Planner;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.planner.model.Proof;
import tidewell.planner.model.Troubles;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/** Splits in proportion to usable power, substitutes as holds end, and corrects for the pool's metered gain. */
final class PlainPlanner implements Planner {
    private static final long NEVER = Long.MIN_VALUE / 4;
    private static final int SILENCE_MILLIS = 1_250;
    private static final int SHORTEST_HOLD_MILLIS = 4_500;
    private static final int HOLD_STAGGER_MILLIS = 1_000;
    private static final int REFRESH_MILLIS = 2_300;
    private static final int LEAST_COMMAND_GAP_MILLIS = 600;
    private static final int SUBSTITUTE_LAG_MILLIS = 500;
    private static final int SETTLED_MILLIS = 1_200;
    private static final double SUSTAIN_HOURS = 1 / 60.0;
    private static final int REMEMBERED_EPOCHS = 64;

    private record Target(long watts, long dueMillis, double fromWatts) {}

    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private final boolean atOnce;
    private final TreeMap<Long, Target> targets = new TreeMap<>();
    private int units;
    private boolean[] active = {};
    private int[] dischargeWatts = {};
    private int[] chargeWatts = {};
    private int[] capacityWattHours = {};
    private long[] heardMillis = {};
    private int[] deliveredWatts = {};
    private int[] upWatts = {};
    private int[] downWatts = {};
    private int[] setpointWatts = {};
    private long[] holdEndMillis = {};
    private long targetWatts;
    private long commandedMillis = NEVER;
    private long sweptMillis = NEVER;
    private double meteredWatts;
    private double gain = 1;
    private long missingWatts;

    /** With {@code atOnce}, a silent unit is replaced as soon as it is noticed. */
    PlainPlanner(boolean atOnce) {
        this.atOnce = atOnce;
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        this.settings = settings;
        grow(changed.stream().mapToInt(unit -> unit.getSlot() + 1).reduce(units, Math::max));
        for (Unit unit : changed) {
            int slot = unit.getSlot();
            active[slot] = unit.getStanding() == Unit.Standing.ACTIVE;
            dischargeWatts[slot] = unit.getDischargeW();
            chargeWatts[slot] = unit.getChargeW();
            capacityWattHours[slot] = unit.getCapacityWh();
        }
    }

    private void grow(int size) {
        active = Arrays.copyOf(active, size);
        dischargeWatts = Arrays.copyOf(dischargeWatts, size);
        chargeWatts = Arrays.copyOf(chargeWatts, size);
        capacityWattHours = Arrays.copyOf(capacityWattHours, size);
        heardMillis = Arrays.copyOf(heardMillis, size);
        deliveredWatts = Arrays.copyOf(deliveredWatts, size);
        upWatts = Arrays.copyOf(upWatts, size);
        downWatts = Arrays.copyOf(downWatts, size);
        setpointWatts = Arrays.copyOf(setpointWatts, size);
        holdEndMillis = Arrays.copyOf(holdEndMillis, size);
        Arrays.fill(heardMillis, units, size, NEVER);
        Arrays.fill(holdEndMillis, units, size, NEVER);
        units = size;
    }

    @Override
    public void heard(ReportRow report, long atMillis) {
        int slot = report.getSlot();
        heardMillis[slot] = atMillis;
        deliveredWatts[slot] = report.getDeliveredW();
        boolean usable = report.hasChargePct() && !report.getWithdrawn();
        int upPct = usable ? Math.max(0, report.getChargePct() - 1 - report.getBackupPct()) : 0;
        int downPct = usable ? Math.max(0, 99 - report.getChargePct()) : 0;
        int upWattHours = capacityWattHours[slot] / 100 * upPct;
        int downWattHours = capacityWattHours[slot] / 100 * downPct;
        int up = Math.min(dischargeWatts[slot], report.getDischargeLimitW()) - report.getBaselineW();
        int down = Math.min(chargeWatts[slot], report.getChargeLimitW()) + report.getBaselineW();
        upWatts[slot] = (int) Math.clamp(up, 0, upWattHours / SUSTAIN_HOURS);
        downWatts[slot] = (int) Math.clamp(down, 0, downWattHours / SUSTAIN_HOURS);
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        // Every silence is taken for a failed link, so a cloud's heartbeat adds nothing.
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        heardMillis[slot] = NEVER;
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        commandedMillis = nowMillis;
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            setpointWatts[setpoints.getSlots(i)] = setpoints.getWatts(i);
            holdEndMillis[setpoints.getSlots(i)] = nowMillis + setpoints.getHoldMs(i);
        }
    }

    @Override
    public ByteString lessons(int fromSlot, int toSlot, int step, long nowMillis) {
        return ByteString.EMPTY;
    }

    @Override
    public void learn(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {}

    @Override
    public void commandsMissed(long nowMillis) {}

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        long targetWatts = aim.watts();
        this.targetWatts = targetWatts;
        targets.put(epoch, new Target(targetWatts, dueMillis, meteredWatts));
        targets.headMap(epoch - REMEMBERED_EPOCHS).clear();
    }

    @Override
    public void withdrawAimsAfter(long epoch) {
        targets.tailMap(epoch + 1).clear();
    }

    private boolean answering(int slot, long nowMillis) {
        return nowMillis - heardMillis[slot] <= SILENCE_MILLIS;
    }

    private int usableWatts(int slot, boolean up, long nowMillis) {
        return active[slot] && answering(slot, nowMillis) ? (up ? upWatts : downWatts)[slot] : 0;
    }

    private long inForceWatts(boolean onAnswering, long nowMillis) {
        if (atOnce && !onAnswering) {
            return 0;
        }
        long sum = 0;
        for (int slot = 0; slot < units; slot++) {
            if (answering(slot, nowMillis) == onAnswering && holdEndMillis[slot] > nowMillis + SUBSTITUTE_LAG_MILLIS) {
                sum += setpointWatts[slot];
            }
        }
        return sum;
    }

    @Override
    public Plan plan(long nowMillis) {
        long heldWatts = inForceWatts(false, nowMillis);
        double wantedWatts = (targetWatts - heldWatts) / gain;
        boolean up = wantedWatts > 0;
        long usableWatts = 0;
        for (int slot = 0; slot < units; slot++) {
            usableWatts += usableWatts(slot, up, nowMillis);
        }
        double share = Math.clamp(wantedWatts / Math.max(1, usableWatts), -1, 1);
        missingWatts = Math.round(wantedWatts - share * usableWatts);
        if (nowMillis - commandedMillis < LEAST_COMMAND_GAP_MILLIS) {
            return account(Setpoints.getDefaultInstance(), inForceWatts(true, nowMillis), heldWatts);
        }
        Setpoints.Builder setpoints = Setpoints.newBuilder();
        long allocatedWatts = 0;
        for (int slot = 0; slot < units; slot++) {
            int watts = (int) Math.round(share * usableWatts(slot, up, nowMillis));
            if (answering(slot, nowMillis) && (watts != 0 || setpointWatts[slot] != 0)) {
                setpoints
                        .addSlots(slot)
                        .addWatts(watts)
                        .addHoldMs(SHORTEST_HOLD_MILLIS + slot * 97 % HOLD_STAGGER_MILLIS);
                allocatedWatts += watts;
            }
        }
        return account(setpoints.build(), allocatedWatts, heldWatts);
    }

    private Plan account(Setpoints setpoints, long allocatedWatts, long heldWatts) {
        return new Plan(setpoints, allocatedWatts, heldWatts, targetWatts - allocatedWatts - heldWatts);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        long sinceMillis = nowMillis - commandedMillis;
        if (sinceMillis < LEAST_COMMAND_GAP_MILLIS) {
            return Optional.empty();
        }
        long allocatedWatts = inForceWatts(true, nowMillis);
        sweep(nowMillis);
        if (sinceMillis >= SETTLED_MILLIS && Math.abs(allocatedWatts) > settings.getSoldW() / 10) {
            gain += 0.01 * (Math.clamp(meteredWatts / allocatedWatts, 0.7, 1.1) - gain);
        }
        double gapWatts = targetWatts - allocatedWatts * gain - inForceWatts(false, nowMillis);
        boolean off = Math.abs(gapWatts) > Pools.bandWatts(settings, targetWatts) / 3;
        boolean refresh = sinceMillis >= REFRESH_MILLIS && allocatedWatts != 0;
        // A revision just before the next target would use up that target's turn to command.
        long periodMillis = Math.max(1, settings.getPeriodMs());
        long ageMillis = targets.isEmpty()
                ? 0
                : nowMillis - targets.lastEntry().getValue().dueMillis();
        boolean targetNear = ageMillis < periodMillis && ageMillis > periodMillis - LEAST_COMMAND_GAP_MILLIS - 50;
        return (off && !targetNear) || refresh
                ? Optional.of(plan(nowMillis)).filter(plan -> plan.setpoints().getSlotsCount() > 0)
                : Optional.empty();
    }

    private void sweep(long nowMillis) {
        if (nowMillis != sweptMillis) {
            sweptMillis = nowMillis;
            meteredWatts = 0;
            for (int slot = 0; slot < units; slot++) {
                meteredWatts += answering(slot, nowMillis) ? deliveredWatts[slot] : 0;
            }
        }
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        Target target = targets.get(epoch);
        if (target == null) {
            return new Outlook.Unconfirmed(0, "the target is too old to be followed");
        }
        sweep(nowMillis);
        double bandWatts = Pools.bandWatts(settings, target.watts());
        double gapWatts = target.watts() - meteredWatts;
        double doubtWatts = Math.abs(inForceWatts(false, nowMillis));
        boolean crossed = gapWatts * Math.signum(target.watts() - target.fromWatts()) < -doubtWatts
                && Math.abs(target.watts() - target.fromWatts()) > bandWatts;
        if (nowMillis - target.dueMillis() >= SETTLED_MILLIS
                && (crossed || Math.abs(gapWatts) + doubtWatts < 0.8 * bandWatts)) {
            return new Outlook.Met();
        }
        if (epoch == targets.lastKey() && Math.abs(missingWatts) > bandWatts) {
            return new Outlook.Shortfall(missingWatts, "the answering units have too little usable power");
        }
        return lastCall
                ? new Outlook.Unconfirmed(Math.round(gapWatts), "the meters have not reached the target")
                : new Outlook.Open();
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        throw new UnsupportedOperationException("The lab has no shards.");
    }

    @Override
    public CorridorStanding standing(long nowMillis) {
        return new CorridorStanding(
                CorridorStanding.NEVER, new Outlook.Unconfirmed(0, "this planner proves nothing"), false);
    }

    @Override
    public Proof proof(long nowMillis) {
        return Proof.NONE;
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        return Troubles.NONE;
    }

    @Override
    public Figures figures(long nowMillis) {
        return Figures.NONE;
    }
}
