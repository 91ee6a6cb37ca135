"""foxess_h3_smart.py [SECONDS]: a FoxESS H3 Smart.

Sources: nathanmarlor/foxess_modbus (entity_descriptions.py, remote_control_description.py, remote_control_manager.py
and inverter_profiles.py), TonyM1958/HA-FoxESS-Modbus, and evcc-io/evcc (fox-ess-h3-smart.yaml). That the timer's end
clears the switch of remote control is this server's guess.
"""
from battery import (CAPACITY_WH, HOUSE_W, RATED_W, SELF_USE_W, VOLTS, WRITE_MANY, Flow, Inverter, Registers, Timer,
                     dc_for, spans, within)

REMOTE, TIMEOUT, POWER, MAX_CHARGE, MAX_DISCHARGE, WORK_MODE = 46001, 46002, 46003, 46607, 46608, 49203
ENABLED, IMPORT, AT_BATTERY, BACK_UP = 1, 2, 4, 3
READ_ALONE = spans((37609, 37620), (37632, 37636))


class FoxEss(Inverter):
    unit = 247

    def __init__(self) -> None:
        self.timer = Timer()
        self.writable = spans((REMOTE, 46006), (MAX_CHARGE, 46611), (WORK_MODE, WORK_MODE))
        readable = spans((38814, 38821), (39063, 39081), (39118, 39119), (39123, 39141), (39219, 39238), (39279, 39290))
        self.holding = Registers(readable | self.writable | READ_ALONE)
        self.holding.put("H", {37002: 1, 37635: CAPACITY_WH / 10, 39063: 4, 46609: 10, 46610: 100, 46611: 10})
        self.holding.put("H", {TIMEOUT: 60, WORK_MODE: 1, MAX_CHARGE: 260, MAX_DISCHARGE: 260})
        self.holding.put("i", {39053: RATED_W, 39055: RATED_W, 39225: HOUSE_W, 46018: -RATED_W})

    def allows(self, function: int, addresses: range) -> bool:
        if function == WRITE_MANY and (REMOTE in addresses or TIMEOUT in addresses):
            return False
        return super().allows(function, addresses) and (len(addresses) == 1 or READ_ALONE.isdisjoint(addresses))

    def written(self, addresses: range) -> None:
        if REMOTE in addresses or POWER in addresses:
            self.timer.start(self.holding.get("H", TIMEOUT))

    def battery_w(self) -> float:
        words = self.holding.words
        if not self.timer.left_s():
            words[REMOTE] = 0
        watts = 0 if words[WORK_MODE] == BACK_UP else SELF_USE_W
        if words[REMOTE] & ENABLED:
            asked_w = self.holding.get("i", POWER) * (-1 if words[REMOTE] & IMPORT else 1)
            watts = asked_w if words[REMOTE] & AT_BATTERY else dc_for(asked_w)
        return within(watts, words[MAX_CHARGE] * VOLTS / 10, words[MAX_DISCHARGE] * VOLTS / 10)

    def show(self, flow: Flow) -> None:
        self.holding.put("H", {37612: flow.charge_pct, 46007: min(self.timer.left_s(), 0x7FFF)})
        self.holding.put("i", {39134: flow.ac_w, 39230: flow.dc_w, 39237: flow.dc_w, 38814: -10 * flow.grid_w})
        self.holding.put("i", dict.fromkeys((39248, 39250, 39252), flow.ac_w / 3))
        self.holding.put("i", dict.fromkeys((38816, 38818, 38820), -10 * flow.grid_w / 3))


FoxEss().serve()
