"""kostal_plenticore.py [SECONDS]: a Kostal Plenticore under external battery control, with a timeout of 10 s.

Sources: Puma7/KostalKore (modbus_registers.py), evcc-io/evcc (kostal-plenticore-gen2.yaml), and openWB/core
(kostal_plenticore/bat.py and counter.py).
"""
from battery import CAPACITY_WH, RATED_W, SELF_USE_W, VOLTS, Flow, Inverter, Registers, Timer, dc_for, spans, within

AC_W, DC_AMPS_PCT, AC_PCT, DC_AMPS, DC_W, DC_PCT, MAX_CHARGE, MAX_DISCHARGE = range(1026, 1042, 2)
WATTS_EACH = {AC_W: 1, DC_W: 1, DC_AMPS: VOLTS} | dict.fromkeys((DC_AMPS_PCT, AC_PCT, DC_PCT), RATED_W // 100)


class Kostal(Inverter):
    unit = 71

    def __init__(self) -> None:
        self.timer = Timer()
        self.asked_w = SELF_USE_W
        self.writable = spans((1026, 1045))
        readable = spans((98, 101), (104, 125), (150, 175), (218, 261), (270, 271), (280, 281), (1024, 1071))
        self.holding = Registers(readable, low_first=True)
        self.holding.put("H", {4: self.unit, 5: 0, 531: RATED_W, 1080: 2})
        self.holding.put("I", {56: 6, 529: CAPACITY_WH})
        self.holding.put("f", {208: 1, 216: VOLTS, 1042: 5, 1044: 100, 1068: CAPACITY_WH, 1076: RATED_W, 1078: RATED_W})

    def written(self, addresses: range) -> None:
        self.timer.start(10)
        for address in WATTS_EACH.keys() & addresses:
            watts = WATTS_EACH[address] * self.holding.get("f", address)
            self.asked_w = dc_for(watts) if address in (AC_W, AC_PCT) else watts

    def battery_w(self) -> float:
        if not self.timer.left_s():
            self.asked_w = SELF_USE_W
            self.holding.put("f", {MAX_CHARGE: RATED_W, MAX_DISCHARGE: RATED_W})
        return within(self.asked_w, self.holding.get("f", MAX_CHARGE), self.holding.get("f", MAX_DISCHARGE))

    def show(self, flow: Flow) -> None:
        self.holding.put("f", {100: flow.dc_w, 172: flow.ac_w, 200: flow.dc_w / VOLTS, 210: flow.charge_pct})
        self.holding.put("f", {252: flow.grid_w} | dict.fromkeys((224, 234, 244), flow.grid_w / 3))
        self.holding.put("f", dict.fromkeys((156, 162, 168), flow.ac_w / 3))
        self.holding.put("h", {514: flow.charge_pct, 575: flow.ac_w, 582: flow.dc_w})


Kostal().serve()
