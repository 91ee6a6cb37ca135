package tidewell.simulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.UnitFault;

/** The sum of the faults that a unit or client suffers now. It never changes, so faults can overlap in any order. */
final class Condition {
    static final Condition HEALTHY = new Condition(List.of());

    private final List<UnitFault> faults;

    /** The agent does not run. */
    boolean tripped;

    boolean inverterOff;
    boolean disconnected;
    boolean speaks = true;
    boolean hears = true;
    long upDelayMicros;
    long downDelayMicros;
    long throttleMicros;
    boolean withholdsRecords;

    boolean follows = true;
    boolean withdrawn;
    boolean inverterLost;
    double standbyShare;
    UnitFault.@Nullable OwnPower ownPower;
    double powerShare = 1;
    double backupPct;

    long chargeLateMicros;
    boolean chargeStuck;
    boolean limitsStuck;
    boolean meterStuck;
    boolean readsZero;
    double meterFactor = 1;
    UnitFault.@Nullable JumpCharge chargeJump;
    UnitFault.@Nullable MeterBlip meterBlip;

    private Condition(List<UnitFault> faults) {
        this.faults = faults;
        faults.forEach(this::add);
    }

    Condition with(UnitFault fault) {
        var more = new ArrayList<>(faults);
        more.add(fault);
        return new Condition(more);
    }

    Condition without(UnitFault fault) {
        var fewer = new ArrayList<>(faults);
        fewer.remove(fault);
        return fewer.isEmpty() ? HEALTHY : new Condition(fewer);
    }

    private void add(UnitFault fault) {
        switch (fault) {
            case UnitFault.Silence silence -> cut(silence.direction());
            case UnitFault.Disconnect _ -> {
                disconnected = true;
                cut(UnitFault.Direction.BOTH);
            }
            case UnitFault.Trip _ -> {
                tripped = inverterOff = true;
                powerShare = 0;
                cut(UnitFault.Direction.BOTH);
            }
            case UnitFault.AgentDies _ -> {
                tripped = true;
                cut(UnitFault.Direction.BOTH);
            }
            case UnitFault.InverterTrip _ -> {
                inverterOff = true;
                powerShare = 0;
            }
            case UnitFault.Delay delay -> {
                upDelayMicros += delay.direction().up() ? Timeline.micros(delay.delaySeconds()) : 0;
                downDelayMicros += delay.direction().down() ? Timeline.micros(delay.delaySeconds()) : 0;
            }
            case UnitFault.Throttle throttle ->
                throttleMicros = Math.max(throttleMicros, Timeline.micros(throttle.everySeconds()));
            case UnitFault.WithholdRecords _ -> withholdsRecords = true;
            case UnitFault.Derate derate -> powerShare = Math.min(powerShare, derate.toPct() / 100);
            case UnitFault.Backup backup -> backupPct = Math.max(backupPct, backup.toPct());
            case UnitFault.Ignore _ -> follows = false;
            case UnitFault.Withdraw _ -> {
                follows = false;
                withdrawn = true;
            }
            case UnitFault.InverterLost _ -> inverterLost = true;
            case UnitFault.Standby standby -> standbyShare += standby.drawPct() / 100;
            case UnitFault.OwnPower own -> ownPower = own;
            case UnitFault.LateCharge late -> chargeLateMicros += Timeline.micros(late.delaySeconds());
            case UnitFault.StuckCharge _ -> chargeStuck = true;
            case UnitFault.Freeze _ -> chargeStuck = limitsStuck = true;
            case UnitFault.Repeat _ -> chargeStuck = limitsStuck = meterStuck = true;
            case UnitFault.ZeroReadings _ -> readsZero = true;
            case UnitFault.Misscale misscale -> meterFactor *= misscale.factor();
            case UnitFault.JumpCharge jump -> chargeJump = jump;
            case UnitFault.MeterBlip blip -> meterBlip = blip;
            case UnitFault.Drain _, UnitFault.Replay _, UnitFault.Flap _ ->
                throw new IllegalArgumentException(fault + " is an action, not a condition");
        }
    }

    private void cut(UnitFault.Direction direction) {
        speaks &= !direction.up();
        hears &= !direction.down();
    }
}
