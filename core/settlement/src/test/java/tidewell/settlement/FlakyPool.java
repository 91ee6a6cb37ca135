package tidewell.settlement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/** Feeds the log with units that refuse, reboot and fall silent, and keeps its own plain list of what they reported. */
final class FlakyPool {
    private static final long TOKEN = 7;

    private static final class Command {
        long stamp;
        long proposedMicros;
        int setpointWatts;
        int deliveredWatts;
        int inForceMillis;
        boolean firstSinceBoot;
        boolean reported;
    }

    private static final class Battery {
        final List<Command> commands = new ArrayList<>();
        final Deque<Command> journal = new ArrayDeque<>();
        boolean rebooted = true;
        long silentUntilMillis;
    }

    private final Replicas replicas;
    private final Random random;
    private final List<Battery> batteries = new ArrayList<>();
    private final PoolSettings settings;
    private long epoch;

    FlakyPool(Replicas replicas, int units, long seed) {
        this(replicas, Pools.defaults(Replicas.POOL, 100_000), units, seed);
    }

    FlakyPool(Replicas replicas, PoolSettings settings, int units, long seed) {
        this.settings = settings;
        this.replicas = replicas;
        this.random = new Random(seed);
        enrol(units);
    }

    void enrol(int more) {
        var enrolment = Enrolment.newBuilder().setSettings(settings);
        for (int i = 0; i < more; i++) {
            int slot = batteries.size();
            enrolment.addUnits(Unit.newBuilder()
                    .setSlot(slot)
                    .setName("u" + poolSlot(slot))
                    .setOwner("owner" + slot % 3));
            batteries.add(new Battery());
        }
        replicas.commit(Entry.newBuilder().setEnrolment(enrolment).build());
    }

    void run(int epochs) {
        for (int i = 0; i < epochs; i++) {
            epoch++;
            long dueMicros = replicas.time.wallMicros();
            long targetWatts = random.nextInt(-100_000, 100_000);
            for (int revision = 0; revision < 2; revision++) {
                allocate(revision, dueMicros, targetWatts);
                replicas.pass(1_000);
                report();
            }
        }
    }

    void drain() {
        batteries.forEach(battery -> battery.silentUntilMillis = 0);
        while (batteries.stream().anyMatch(battery -> !battery.journal.isEmpty())) {
            report();
        }
    }

    /** The rows that settlement.csv must have now, in any order. */
    List<String> expected() {
        var rows = new ArrayList<String>();
        for (int slot = 0; slot < batteries.size(); slot++) {
            String withoutRecord = "unheard";
            for (Command command : batteries.get(slot).commands.reversed()) {
                String fate = command.reported
                        ? command.deliveredWatts + "," + command.inForceMillis + ",applied"
                        : ",," + withoutRecord;
                rows.add("p01,%s,%s,%s,u%s,%s,%s,%s,owner%s,%s,,,false"
                        .formatted(
                                Stamp.epoch(command.stamp),
                                Stamp.revision(command.stamp),
                                TOKEN,
                                poolSlot(slot),
                                command.setpointWatts,
                                fate,
                                4_000 + slot,
                                slot % 3,
                                command.proposedMicros));
                if (command.reported) {
                    withoutRecord = command.firstSinceBoot ? "unheard" : "refused";
                }
            }
        }
        return rows;
    }

    private void allocate(int revision, long dueMicros, long targetWatts) {
        var setpoints = Setpoints.newBuilder();
        for (int slot = 0; slot < batteries.size(); slot++) {
            if (random.nextDouble() < (revision == 0 ? 0.9 : 0.2)) {
                Command command = command(batteries.get(slot), Stamp.of(epoch, revision));
                setpoints.addSlots(slot).addWatts(command.setpointWatts).addHoldMs(4_000 + slot);
            }
        }
        var allocation = Allocation.newBuilder()
                .setEpoch(epoch)
                .setRevision(revision)
                .setSeq(epoch)
                .setTargetW(targetWatts)
                .setDueUs(dueMicros)
                .setProposedUs(replicas.time.wallMicros())
                .setSetpoints(setpoints)
                .setPoolToken(settings.hasShard() ? TOKEN : 0);
        replicas.commit(Entry.newBuilder()
                .setToken(settings.hasShard() ? TOKEN + 1 : TOKEN)
                .setAllocation(allocation)
                .build());
    }

    private int poolSlot(int slot) {
        return Shards.poolSlot(Shards.slotsOf(settings), slot);
    }

    private Command command(Battery battery, long stamp) {
        var command = new Command();
        command.stamp = stamp;
        command.proposedMicros = replicas.time.wallMicros();
        command.setpointWatts = random.nextInt(-5_000, 5_000);
        battery.commands.add(command);
        double fate = random.nextDouble();
        if (fate < 0.02) {
            battery.rebooted = true;
        } else if (fate > 0.1) {
            command.deliveredWatts = command.setpointWatts + random.nextInt(-50, 50);
            command.inForceMillis = random.nextInt(4_000);
            command.firstSinceBoot = battery.rebooted;
            battery.rebooted = false;
            battery.journal.add(command);
        }
        if (random.nextDouble() < 0.01) {
            battery.silentUntilMillis = replicas.time.nowMillis() + random.nextInt(90_000);
        }
        return command;
    }

    private void report() {
        var records = Deliveries.newBuilder();
        for (int slot = 0; slot < batteries.size(); slot++) {
            Battery battery = batteries.get(slot);
            int most = battery.silentUntilMillis > replicas.time.nowMillis() ? 0 : random.nextInt(4);
            for (int i = 0; i < most && !battery.journal.isEmpty(); i++) {
                Command command = battery.journal.remove();
                command.reported = true;
                records.addSlots(slot)
                        .addStamps(command.stamp)
                        .addDeliveredW(command.deliveredWatts)
                        .addInForceMs(command.inForceMillis)
                        .addFirstSinceBoot(command.firstSinceBoot);
            }
        }
        replicas.commit(
                Entry.newBuilder().setToken(TOKEN).setDeliveries(records).build());
    }
}
