"""victron_gx.py: a Victron GX with ESS on one phase, as unit 100 shows it. It has no timer.

Sources: victronenergy/dbus_modbustcp (attributes.csv), evcc-io/evcc (victron-energy.yaml), and openWB/core
(victron/bat.py). ESS mode 3 takes its setpoints at another unit, which is left out, so the battery idles in that mode.
"""
from battery import HOUSE_W, RATED_W, VOLTS, Flow, Inverter, Registers, dc_for, spans, within

SETPOINT, CHARGE_PCT, DISCHARGE_PCT, COARSE_SETPOINT, MAX_DISCHARGE, OVERRIDE = 2700, 2701, 2702, 2703, 2704, 2716
ESS_MODE = 2902


class Victron(Inverter):
    unit = 100

    def __init__(self) -> None:
        self.overridden = False
        self.writable = spans((2700, 2708), (2710, 2718), (2900, 2902), (5420, 5429))
        self.holding = self.inputs = Registers(self.writable | spans((800, 937), (2709, 2709), (5400, 5407)))
        self.holding.put("h", {826: 1, 840: 10 * VOLTS, CHARGE_PCT: 100, DISCHARGE_PCT: 100, ESS_MODE: 1, 2901: 100})
        self.holding.put("h", {MAX_DISCHARGE: RATED_W / 10, 2900: 10})

    def written(self, addresses: range) -> None:
        self.overridden |= OVERRIDE in addresses
        if COARSE_SETPOINT in addresses:
            self.holding.put("h", {SETPOINT: 100 * self.holding.get("h", COARSE_SETPOINT)})

    def battery_w(self) -> float:
        get = self.holding.get
        if get("H", ESS_MODE) == 3:
            return 0
        grid_w = get("i", OVERRIDE) if self.overridden else get("h", SETPOINT)
        discharge_w = min(RATED_W * get("H", DISCHARGE_PCT) / 100, 10 * get("H", MAX_DISCHARGE))
        return within(dc_for(HOUSE_W - grid_w), RATED_W * get("H", CHARGE_PCT) / 100, discharge_w)

    def show(self, flow: Flow) -> None:
        self.holding.put("h", {817: HOUSE_W, 820: flow.grid_w, 841: -10 * flow.dc_w / VOLTS, 842: -flow.dc_w})
        self.holding.put("h", {843: flow.charge_pct, 844: 1 if flow.dc_w < 0 else 2, 866: -flow.dc_w})
        self.holding.put("i", {870: -flow.dc_w, 872: HOUSE_W, 902: HOUSE_W, 908: flow.grid_w})


Victron().serve()
