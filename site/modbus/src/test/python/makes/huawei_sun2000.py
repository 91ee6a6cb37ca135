"""huawei_sun2000.py [SECONDS]: a Huawei SUN2000 with a LUNA2000.

Sources: wlcrs/huawei-solar-lib (registers.py and register_values.py), bolliy/ioBroker.sun2000 (driver_inverter.js and
inverter_service_queue.js), and evcc-io/evcc (huawei-sun2000-hybrid.yaml). evcc writes the command last, so this
server takes up a power and a period only when the command is written.
"""
from battery import CAPACITY_WH, RATED_W, SELF_USE_W, Flow, Inverter, Registers, Timer, spans, within

MAX_CHARGE, MAX_DISCHARGE, MINUTES, FROM_GRID, COMMAND, TARGET = 47075, 47077, 47083, 47087, 47100, 47101
UNTIL_TARGET, CHARGE_W, DISCHARGE_W = 47246, 47247, 47249
STOP, CHARGE, DISCHARGE = 0, 1, 2


class Huawei(Inverter):
    def __init__(self) -> None:
        self.timer = Timer()
        self.asked_w = self.charge_pct = 0.0
        self.writable = spans((47075, 47078), (47081, 47083), (47086, 47088), (47100, 47102), (47242, 47250))
        readable = spans((30000, 30082), (32000, 32010), (32016, 32115), (37000, 37022), (37100, 37137), (37758, 37787))
        self.holding = Registers(readable | self.writable | spans((47075, 47088)))
        self.holding.put("H", {32089: 0x200, 37000: 2, 37100: 1, 37762: 2, 47081: 1000, 47086: 2, FROM_GRID: 1})
        self.holding.put("I", dict.fromkeys((30073, 30075, 37046, 37048, MAX_CHARGE, MAX_DISCHARGE), RATED_W))
        self.holding.put("I", {37758: CAPACITY_WH, 47242: RATED_W, 47244: RATED_W})

    def written(self, addresses: range) -> None:
        get = self.holding.get
        if COMMAND in addresses:
            self.timer.start(60 * get("H", MINUTES))
            self.asked_w = -get("I", CHARGE_W) if get("H", COMMAND) == CHARGE else get("I", DISCHARGE_W)

    def battery_w(self) -> float:
        get = self.holding.get
        short_of_target = self.asked_w * (self.charge_pct - get("H", TARGET) / 10) > 0
        if not (short_of_target if get("H", UNTIL_TARGET) else self.timer.left_s()):
            self.holding.put("H", {COMMAND: STOP})
        watts = self.asked_w if get("H", COMMAND) in (CHARGE, DISCHARGE) else SELF_USE_W
        return within(watts, get("I", MAX_CHARGE) * get("H", FROM_GRID), get("I", MAX_DISCHARGE))

    def show(self, flow: Flow) -> None:
        self.charge_pct = flow.charge_pct
        self.holding.put("H", dict.fromkeys((37004, 37760), 10 * flow.charge_pct))
        self.holding.put("i", {32080: flow.ac_w, 32095: flow.ac_w, 37001: -flow.dc_w, 37765: -flow.dc_w})
        self.holding.put("i", {37113: -flow.grid_w} | dict.fromkeys((37132, 37134, 37136), -flow.grid_w / 3))


Huawei().serve()
