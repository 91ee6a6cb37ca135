package tidewell.modbus.profile;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.Numbers;
import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.Limits;
import tidewell.modbus.driver.Pause;
import tidewell.modbus.driver.SiteReading;
import tidewell.modbus.profile.Profile.Quantity;
import tidewell.modbus.profile.RegisterImage.Block;
import tidewell.protocol.Reverts;

/** Steers an inverter by the sequences of its {@link Profile}. */
public final class ProfileDriver implements Driver {
    /**
     * What is known of this inverter beyond its profile.
     *
     * @param ratedWatts as its installer gives it, or NaN
     * @param timeoutMillis in which all requests of a setpoint must have left
     * @param settleMillis in which its readings show a write
     */
    public record Facts(int revertMillis, double ratedWatts, int timeoutMillis, int settleMillis) {}

    /** What was last done to it, which stands in where no register shows that. */
    private enum Stage {
        /** An earlier agent may have left a setpoint. */
        UNKNOWN,
        STEERED,
        /** It has no release, so it has been given its baseline as a setpoint, and is left to its timer. */
        WAITING,
        FREE
    }

    private final Profile profile;
    private final Facts facts;
    private final Bus bus;
    private final FlashBudget budget;
    private final FoundSettings owners;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;
    private final RegisterImage image;
    private final HousePower house;
    private final List<Block> quickBlocks;
    private final List<Block> slowBlocks;

    /** What tells a mode of the owner's from a setpoint. It is empty if nothing does. */
    private final List<Block> modeBlocks;

    private Stage stage = Stage.UNKNOWN;
    private long writtenMillis;
    private boolean found;
    /** The sequence {@code take} has been written, and nothing may have undone it. */
    private boolean taken;

    private int looks;

    /** As the last release had it. */
    private double releasedGridWatts = Double.NaN;

    public ProfileDriver(
            Profile profile,
            Facts facts,
            Bus bus,
            FlashBudget budget,
            FoundSettings owners,
            LongSupplier clockMillis,
            Consumer<String> complaints) {
        this.profile = profile;
        this.facts = facts;
        this.bus = bus;
        this.budget = budget;
        this.owners = owners;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        writtenMillis = clockMillis.getAsLong();
        image = new RegisterImage(bus, profile.settings().singleWrites());
        house = new HousePower(facts.settleMillis());
        List<Register> quick = Stream.concat(registersOf(true), profile.steeredIf().keySet().stream())
                .toList();
        quickBlocks = RegisterImage.blocks(quick.stream());
        slowBlocks = RegisterImage.blocks(Stream.of(
                        registersOf(false),
                        profile.requires().keySet().stream(),
                        owners.registers().stream(),
                        profile.allParts().map(Write.Part::register).filter(Register::flash))
                .flatMap(registers -> registers)
                .filter(register -> !quick.contains(register)));
        modeBlocks = profile.requires().isEmpty() || profile.steeredIf().isEmpty()
                ? List.of()
                : RegisterImage.blocks(
                        Stream.concat(profile.requires().keySet().stream(), profile.steeredIf().keySet().stream()));
    }

    private Stream<Register> registersOf(boolean powers) {
        return profile.read().entrySet().stream()
                .filter(sum -> sum.getKey().isPower() == powers)
                .flatMap(sum -> sum.getValue().stream())
                .map(Profile.Term::register);
    }

    @Override
    public void inspect() throws IOException {
        if (!bus.connected()) {
            bus.connect();
        }
        read(slowBlocks);
        readPowers();
        Optional<String> unmet = unmet(profile.requires());
        if (unmet.isPresent()) {
            throw new IOException(unmet.get() + ". Change that in its settings");
        } else if (limits().ratedWatts().isEmpty()) {
            throw new IOException("it shows no rating. Check the profile, or give --rated-kw");
        }
        found = true;
    }

    private void read(List<Block> blocks) throws IOException {
        for (Block block : blocks) {
            image.read(block);
        }
    }

    private void readPowers() throws IOException {
        read(quickBlocks);
        if (profile.holdsTheGrid()) {
            house.see(value(Quantity.AC_W), value(Quantity.GRID_W), isEnabled(), clockMillis.getAsLong());
        }
    }

    /** Only a probe can, since that takes a load. */
    @Override
    public void tryTimer(Steering steering, Pause pause) {}

    @Override
    public boolean refresh(Steering steering) throws IOException {
        if (isConnected()) {
            readPowers();
        } else {
            forget();
            inspect();
            steering.found(true);
        }
        taken &= isEnabled();
        return true;
    }

    @Override
    public void forget() {
        found = taken = false;
    }

    @Override
    public boolean isFound() {
        return found;
    }

    @Override
    public boolean isConnected() {
        return found && bus.connected();
    }

    private double value(Quantity quantity) {
        if (quantity == Quantity.RATED_W && !Double.isNaN(facts.ratedWatts())) {
            return facts.ratedWatts();
        }
        return profile.read().getOrDefault(quantity, List.of()).stream()
                .mapToDouble(term -> term.sign() * owners.value(term.register(), image))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    private Optional<String> unmet(Map<Register, List<Double>> conditions) {
        return conditions.entrySet().stream()
                .filter(condition -> !condition.getValue().contains(image.get(condition.getKey())))
                .map(condition -> "its %s (register %d) is %s, and must be %s"
                        .formatted(
                                condition.getKey().name(),
                                condition.getKey().address(),
                                Numbers.plain(image.get(condition.getKey())),
                                condition.getValue().stream()
                                        .map(Numbers::plain)
                                        .collect(Collectors.joining(" or "))))
                .findFirst();
    }

    @Override
    public Limits limits() {
        return new ProfileLimits(this::value);
    }

    @Override
    public SiteReading readSite() {
        return new SiteReading(value(Quantity.GRID_W), Double.NaN);
    }

    @Override
    public Optional<BatteryReading> readBattery() {
        double acWatts = value(Quantity.AC_W);
        return Optional.of(
                        isHybrid()
                                ? new BatteryReading(acWatts, value(Quantity.BATTERY_W), value(Quantity.SUN_W))
                                : new BatteryReading(acWatts, acWatts, 0))
                .filter(reading -> Double.isFinite(reading.acWatts() + reading.dcWatts()));
    }

    @Override
    public void readSettings() throws IOException {
        budget.save();
        if (!slowBlocks.isEmpty()) {
            looks = (looks + 1) % slowBlocks.size();
            image.read(slowBlocks.get(looks));
        }
        if (stage == Stage.FREE) {
            owners.forgetIfBack(image);
            double ownWatts = value(Quantity.OWN_GRID_W);
            if (!Double.isNaN(ownWatts) && ownWatts != releasedGridWatts) {
                // The copy that a release leaves would hide the owner's new setting.
                sendAll(profile.release());
            }
        }
        hindrance().ifPresent(cause -> complaints.accept("the inverter is withdrawn: " + cause));
    }

    private Optional<String> hindrance() {
        return budget.isSpent()
                ? Optional.of("its flash has had all writes of this day (flash_writes_per_day)")
                : unmet(profile.requires());
    }

    @Override
    public boolean isHybrid() {
        return profile.read().containsKey(Quantity.BATTERY_W);
    }

    /** Makers count in tenths of a kWh, which checks no reading. */
    @Override
    public double netWattHours() {
        return Double.NaN;
    }

    @Override
    public boolean setpointHasSun() {
        return profile.settings().setpoint() == Profile.Controlled.AC;
    }

    @Override
    public boolean isEnabled() {
        if (!profile.steeredIf().isEmpty()) {
            return unmet(profile.steeredIf()).isEmpty();
        }
        return switch (stage) {
            case STEERED -> true;
            case UNKNOWN, WAITING ->
                !profile.release().isEmpty() || clockMillis.getAsLong() - writtenMillis <= releaseMillis();
            case FREE -> false;
        };
    }

    /** One that waits for its timer follows too: it gives its former baseline, whatever its house does. */
    @Override
    public boolean follows(double writtenWatts) {
        return isEnabled() && stage != Stage.UNKNOWN;
    }

    @Override
    public boolean isTakenBack() {
        return unmet(profile.requires()).isPresent();
    }

    @Override
    public boolean isReady() {
        return hindrance().isEmpty();
    }

    @Override
    public void set(double watts, long holdMillis) throws IOException {
        long dueMillis = clockMillis.getAsLong() + facts.timeoutMillis();
        List<Write> writes = Stream.concat(
                        taken ? Stream.empty() : profile.take().stream(),
                        (watts < 0 ? profile.charge() : profile.discharge()).stream())
                .toList();
        owners.keep(image);
        stage = Stage.STEERED;
        for (Write write : writes) {
            writtenMillis = clockMillis.getAsLong();
            if (writtenMillis > dueMillis) {
                throw new IOException(
                        "the requests of one setpoint take over " + facts.timeoutMillis() + " ms (--timeout-ms)");
            }
            send(write, watts);
        }
        taken = true;
    }

    private void send(Write write, double watts) throws IOException {
        var values = new LinkedHashMap<Register, Double>();
        for (Write.Part part : write.parts()) {
            double value =
                    part.factor() * (part.variable() == null ? 1 : value(part.variable(), part.register(), watts));
            if (Double.isNaN(value)) {
                throw new IOException(
                        "it does not show what register " + part.register().name() + " is to get");
            }
            values.put(part.register(), value);
        }
        if (!values.entrySet().stream()
                .allMatch(each -> each.getKey().flash() && image.has(each.getKey(), each.getValue()))) {
            values.keySet().stream().filter(Register::flash).forEach(budget::spend);
            image.write(values);
        }
    }

    private double value(Write.Variable variable, Register register, double watts) {
        return switch (variable) {
            case POWER_W -> watts;
            case GRID_W -> Double.isNaN(value(Quantity.GRID_W)) ? Double.NaN : house.watts() - watts;
            // A load must end even if that is not shown.
            case OWN_GRID_W -> Double.isNaN(value(Quantity.OWN_GRID_W)) ? 0 : value(Quantity.OWN_GRID_W);
            case AS_FOUND -> owners.value(register, image);
            case MAX_CHARGE_W -> value(Quantity.MAX_CHARGE_W);
            case MAX_DISCHARGE_W -> value(Quantity.MAX_DISCHARGE_W);
        };
    }

    @Override
    public boolean mayRewrite(long leftMillis) {
        return isReady();
    }

    /** No timer is shorter than a hold. */
    @Override
    public boolean needsRewrite(long leftMillis) {
        return false;
    }

    @Override
    public void rewrite(double watts, long leftMillis) throws IOException {
        set(watts, leftMillis);
    }

    @Override
    public void release(Steering steering) throws IOException {
        boolean byTimer = profile.release().isEmpty();
        if (byTimer && stage != Stage.STEERED) {
            return;
        }
        if (!bus.connected()) {
            taken = false;
            bus.connect();
        }
        if (byTimer) {
            set(steering.restWatts(), 0);
        } else if (!hasItsOwnersMode()) {
            sendAll(profile.release());
        }
        stage = byTimer ? Stage.WAITING : Stage.FREE;
        taken = false;
        budget.save();
        if (!byTimer) {
            owners.forgetIfBack(image);
        }
    }

    /** A release may be owed for minutes, in which the timer ends the setpoint and the owner chooses a mode that it would undo. */
    private boolean hasItsOwnersMode() throws IOException {
        try {
            read(modeBlocks);
        } catch (Bus.Refusal _) {
            // It may still take the release.
            return false;
        }
        return !modeBlocks.isEmpty() && isTakenBack() && !isEnabled();
    }

    /** Any one of them may free the battery, so a refusal holds up none of the others. */
    private void sendAll(List<Write> writes) throws IOException {
        taken = false;
        Bus.Refusal refused = null;
        for (Write write : writes) {
            try {
                send(write, 0);
            } catch (Bus.Refusal refusal) {
                refused = refusal;
            }
        }
        if (refused != null) {
            throw refused;
        }
        releasedGridWatts = value(Quantity.OWN_GRID_W);
    }

    @Override
    public long releaseMillis() {
        return profile.release().isEmpty() ? Reverts.outlastMillis(facts.revertMillis(), 0) : 0;
    }

    @Override
    public boolean endsHolds() {
        return false;
    }

    @Override
    public int revertMillis() {
        return facts.revertMillis();
    }
}
