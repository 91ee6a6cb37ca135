"""solaredge.py [SECONDS]: a SolarEdge hybrid under remote control, with one battery and one meter.

Sources: WillCodeForCats/solaredge-modbus-multi (components.py and const.py), evcc-io/evcc (solaredge-hybrid.yaml, and
pull request 11663), and openWB/core (solaredge/bat.py and counter.py). They do not say what restarts the timer or what
its end restores. Here only a write of the command restarts it, and the two limits outlast it.
"""
from battery import CAPACITY_WH, RATED_W, SELF_USE_W, VOLTS, Flow, Inverter, Registers, Timer, spans, within

CONTROL, FROM_GRID, DEFAULT, TIMEOUT, COMMAND = 0xE004, 0xE005, 0xE00A, 0xE00B, 0xE00D
MAX_CHARGE, MAX_DISCHARGE = 0xE00E, 0xE010
REMOTE, CHARGE, EXPORT, LEAST_IMPORT, SELF_USE = 4, 3, 4, 5, 7


class SolarEdge(Inverter):
    def __init__(self) -> None:
        self.timer = Timer()
        self.writable = spans((CONTROL, 0xE011))
        self.holding = Registers(self.writable | spans((40000, 40294), (0xE100, 0xE14B), (0xE16C, 0xE193)), True)
        self.holding.put("H", {40069: 103, 40107: 4, 40188: 203})
        self.holding.put("H", {CONTROL: REMOTE, FROM_GRID: 1, DEFAULT: SELF_USE, COMMAND: SELF_USE})
        self.holding.put("I", {TIMEOUT: 3600})
        self.holding.put("f", dict.fromkeys((MAX_CHARGE, MAX_DISCHARGE, 0xE144, 0xE146, 0xE148, 0xE14A), RATED_W))
        self.holding.put("f", {0xE142: CAPACITY_WH, 0xE170: VOLTS, 0xE17E: CAPACITY_WH, 0xE182: 100, 0xF304: RATED_W})

    def written(self, addresses: range) -> None:
        if COMMAND in addresses:
            self.timer.start(self.holding.get("I", TIMEOUT))

    def battery_w(self) -> float:
        words = self.holding.words
        if words[CONTROL] != REMOTE:
            return SELF_USE_W
        if not self.timer.left_s():
            words[COMMAND] = words[DEFAULT]
        watts = {CHARGE: -RATED_W, EXPORT: RATED_W, LEAST_IMPORT: SELF_USE_W, SELF_USE: SELF_USE_W}
        charge_w = self.holding.get("f", MAX_CHARGE) if words[FROM_GRID] else 0
        return within(watts.get(words[COMMAND], 0), charge_w, self.holding.get("f", MAX_DISCHARGE))

    def show(self, flow: Flow) -> None:
        for at, factor, watts in (40083, 40084, flow.ac_w), (40100, 40101, flow.dc_w), (40206, 40210, -flow.grid_w):
            exponent = -1 if abs(watts) < 3200 else 0
            self.holding.put("h", {at: watts / 10 ** exponent, factor: exponent})
        self.holding.put("f", {0xE174: -flow.dc_w, 0xE184: flow.charge_pct})
        self.holding.put("I", {0xE186: 3 if flow.dc_w < 0 else 4})


SolarEdge().serve()
