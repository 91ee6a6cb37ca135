"""sma_sunny_boy_storage.py [SECONDS]: an SMA Sunny Boy Storage with a site meter.

Sources: Optic00/ha-opti-akkusteuerung (docs/sbs-lesetest.md and sbs-schreibtest.md), evcc-io/evcc (sma-sbs-modbus.yaml,
and issue 15881), and openWB/core (sma_sunny_boy/bat.py and counter.py). The issue wants all six registers of the
battery's window written within 60 s, again and again. That the window lapses otherwise is this server's reading of it.
"""
from battery import (CAPACITY_WH, HOUSE_W, RATED_W, SELF_USE_W, WRITE_MANY, Flow, Inverter, Registers, Timer, dc_for,
                     spans, within)

SETPOINT, SETPOINT_ON, SETPOINT_TIMEOUT, MODE = 40149, 40151, 41195, 40236
MIN_CHARGE, MAX_CHARGE, MIN_DISCHARGE, MAX_DISCHARGE, GRID = range(40793, 40803, 2)
ON, OFF, CHARGE, DISCHARGE = 802, 303, 2289, 2290


class Sma(Inverter):
    unit = 3

    def __init__(self) -> None:
        self.setpoint_timer = Timer()
        self.window = {at: Timer() for at in (MODE, MIN_CHARGE, MAX_CHARGE, MIN_DISCHARGE, MAX_DISCHARGE, GRID)}
        self.write_only = spans((SETPOINT, SETPOINT_ON + 1), (MODE, MODE + 1), (MIN_CHARGE, GRID + 1))
        self.writable = self.write_only | spans((SETPOINT_TIMEOUT, SETPOINT_TIMEOUT + 1))
        self.holding = self.inputs = Registers(self.writable)
        self.holding.put("I", {30051: 8007, 30053: 9358, 30201: 307, 33003: 235, SETPOINT_TIMEOUT: 600})
        self.holding.put("I", {40187: CAPACITY_WH} | dict.fromkeys((30233, 40189, 40191), RATED_W))

    def allows(self, function: int, addresses: range) -> bool:
        return super().allows(function, addresses) and (function == WRITE_MANY or self.write_only.isdisjoint(addresses))

    def written(self, addresses: range) -> None:
        if SETPOINT in addresses:
            self.setpoint_timer.start(self.holding.get("I", SETPOINT_TIMEOUT))
        for address in self.window.keys() & addresses:
            self.window[address].start(60)

    def battery_w(self) -> float:
        get = self.holding.get
        if get("I", SETPOINT_ON) == ON and self.setpoint_timer.left_s():
            return dc_for(get("i", SETPOINT))
        if not all(timer.left_s() for timer in self.window.values()):
            return SELF_USE_W
        watts = dc_for(HOUSE_W - get("i", GRID))
        if get("I", MIN_CHARGE):
            watts = min(watts, -get("I", MIN_CHARGE))
        elif get("I", MIN_DISCHARGE):
            watts = max(watts, get("I", MIN_DISCHARGE))
        charge_w = 0 if get("I", MODE) in (OFF, DISCHARGE) else get("I", MAX_CHARGE)
        return within(watts, charge_w, 0 if get("I", MODE) in (OFF, CHARGE) else get("I", MAX_DISCHARGE))

    def show(self, flow: Flow) -> None:
        self.holding.put("i", {30775: flow.ac_w, 30845: flow.charge_pct})
        self.holding.put("I", {30865: max(0, flow.grid_w), 30867: max(0, -flow.grid_w)})
        self.holding.put("I", {31393: max(0, -flow.dc_w), 31395: max(0, flow.dc_w)})


Sma().serve()
