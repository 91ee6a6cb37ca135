"""sungrow_sh.py [SECONDS]: a Sungrow SH hybrid with current firmware.

Sources: mkaiser/Sungrow-SHx-Inverter-Modbus-Home-Assistant (the wiki's page on register 13080, two records of heartbeat
tests, and simulator_registers.json), evcc-io/evcc (sungrow-hybrid.yaml), and openWB/core (sungrow_sh/bat.py).
"""
from battery import CAPACITY_WH, HOUSE_W, RATED_W, SELF_USE_W, VOLTS, Flow, Inverter, Registers, Timer, spans, within

MODE, COMMAND, POWER, HEARTBEAT, MAX_CHARGE, MAX_DISCHARGE = 13049, 13050, 13051, 13079, 33046, 33047
SELF_USE, FORCED, EXTERNAL, VPP = 0, 2, 3, 4
CHARGE, DISCHARGE, STOP = 0xAA, 0xBB, 0xCC


class Sungrow(Inverter):
    def __init__(self) -> None:
        self.timer = Timer()
        self.writable = spans((MODE, POWER), (13057, 13058), (HEARTBEAT, HEARTBEAT), (MAX_CHARGE, MAX_DISCHARGE))
        self.holding = Registers(self.writable, low_first=True)
        self.holding.put("H", {COMMAND: STOP, 13057: 1000, 13058: 50})
        self.holding.put("H", {MAX_CHARGE: RATED_W / 10, MAX_DISCHARGE: RATED_W / 10})
        self.inputs: Registers = Registers(spans((5010, 5020), (5600, 5607), (12999, 13046)), low_first=True)
        self.inputs.put("H", {5000: RATED_W / 100, 5627: RATED_W / 100, 5638: CAPACITY_WH / 10, 13019: VOLTS * 10})

    def written(self, addresses: range) -> None:
        if MODE in addresses:
            self.timer.start(20)
        if HEARTBEAT in addresses:
            self.timer.start(self.holding.get("H", HEARTBEAT))

    def battery_w(self) -> float:
        words = self.holding.words
        if words[MODE] in (EXTERNAL, VPP) and not self.timer.left_s():
            self.holding.put("H", {MODE: SELF_USE, COMMAND: STOP, POWER: 0})
        self.holding.put("H", {HEARTBEAT: min(1000, self.timer.left_s()) if words[MODE] in (EXTERNAL, VPP) else 0})
        asked_w = words[POWER] * {CHARGE: -1, DISCHARGE: 1}.get(words[COMMAND], 0)
        steered = words[MODE] in (FORCED, EXTERNAL, VPP)
        return within(asked_w if steered else SELF_USE_W, 10 * words[MAX_CHARGE], 10 * words[MAX_DISCHARGE])

    def show(self, flow: Flow) -> None:
        state = {FORCED: 0x800, EXTERNAL: 0x4000, VPP: 0x4000}.get(self.holding.words[MODE], 0x40)
        self.inputs.put("H", {12999: state, 13000: 2 if flow.dc_w < 0 else 4})
        self.inputs.put("H", {13021: abs(flow.dc_w), 13022: 10 * flow.charge_pct})
        self.inputs.put("h", {5630: 10 * flow.dc_w / VOLTS, 13020: 10 * flow.dc_w / VOLTS})
        self.inputs.put("i", {5213: flow.dc_w, 13007: HOUSE_W, 13009: -flow.grid_w, 13033: flow.ac_w})
        self.inputs.put("i", {5600: flow.grid_w} | dict.fromkeys((5602, 5604, 5606), flow.grid_w / 3))


Sungrow().serve()
