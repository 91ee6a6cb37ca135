"""openems.py [SECONDS]: the Modbus API of OpenEMS for the components `_sum` and `ess0`, with a timeout of 10 s.

Sources: OpenEMS/openems (AbstractModbusApi, MyProcessImage, and the Modbus tables of Meta, Sum, SymmetricEss and
ManagedSymmetricEss). Tomson124/fenecon-modbus and NexoWatt/nexowatt-devices confirm the addresses 302 and 706.
"""
import math

from battery import CAPACITY_WH, HOUSE_W, RATED_W, Flow, Inverter, Registers, Timer, dc_for, spans

# A nature's values start two registers into its block. `_sum` starts at 200, and `ess0` at 500.
SUM, ESS, MANAGED = 302, 602, 702
EQUALS, AT_MOST, AT_LEAST = MANAGED + 4, MANAGED + 8, MANAGED + 12


class OpenEms(Inverter):
    def __init__(self) -> None:
        self.timer = Timer()
        self.asked_w: dict[int, float] = {}
        self.writable = spans((EQUALS, MANAGED + 15))
        self.holding = self.inputs = Registers(spans((0, 799)), blank=0xFFFF)
        self.holding.put("H", {222: 0, 522: 0, SUM + 115: 1, ESS + 1: 1})
        self.holding.put("f", {SUM + 25: 0, SUM + 29: 0, SUM + 37: 0, SUM + 41: HOUSE_W, SUM + 118: CAPACITY_WH})
        self.holding.put("f", {ESS + 14: CAPACITY_WH, ESS + 16: RATED_W, MANAGED: -RATED_W, MANAGED + 2: RATED_W})

    def written(self, addresses: range) -> None:
        self.timer.start(10)
        for address in {EQUALS, AT_MOST, AT_LEAST}.intersection(addresses):
            self.asked_w[address] = self.holding.get("f", address)
            self.holding.put("f", {address: math.nan})

    def battery_w(self) -> float:
        if not self.timer.left_s():
            self.asked_w.clear()
        asked = self.asked_w.get
        return dc_for(max(asked(AT_LEAST, -RATED_W), min(asked(AT_MOST, RATED_W), asked(EQUALS, HOUSE_W))))

    def show(self, flow: Flow) -> None:
        self.holding.put("H", {SUM: flow.charge_pct, ESS: flow.charge_pct})
        self.holding.put("f", dict.fromkeys((SUM + 1, SUM + 113, ESS + 2), round(flow.ac_w)))
        self.holding.put("f", {SUM + 13: round(flow.grid_w)})


OpenEms().serve()
