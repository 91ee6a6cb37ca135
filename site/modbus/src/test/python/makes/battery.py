"""What the makes' servers share: a 5 kW battery that feeds a house at night, its registers, and pymodbus's server.

Each make is written from public sources, without sight of its profile, and keeps to what site/modbus/try-profile asks.
Its one argument, in seconds or `inf`, overrides the length of its timer. Addresses are as they are sent.
"""
import asyncio
import math
import os
import random
import struct
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Container
from dataclasses import dataclass

from pymodbus.datastore import ModbusServerContext
from pymodbus.server.async_io import ModbusTcpServer

RATED_W, CAPACITY_WH, HOUSE_W, VOLTS, LOSS, TICK_S = 5000, 10_000, 300, 400, 0.03, 0.05
READ_HOLDING, READ_INPUT, WRITE_ONE, WRITE_MANY = 3, 4, 6, 16


def dc_for(ac_w: float) -> float:
    return ac_w / (1 - LOSS if ac_w > 0 else 1 + LOSS)


def within(watts: float, charge_w: float, discharge_w: float) -> float:
    return max(-charge_w, min(discharge_w, watts))


def spans(*ends: tuple[int, int]) -> set[int]:
    return {address for first, last in ends for address in range(first, last + 1)}


SELF_USE_W = dc_for(HOUSE_W)


@dataclass(frozen=True)
class Flow:
    """Powers are positive for discharge, and the grid's for import."""
    dc_w: float
    charge_pct: float

    @property
    def ac_w(self) -> float:
        return self.dc_w - LOSS * abs(self.dc_w)

    @property
    def grid_w(self) -> float:
        return HOUSE_W - self.ac_w


class Registers:
    """A table whose values are typed by the letters of `struct`."""

    def __init__(self, addresses: set[int], low_first: bool = False, blank: int = 0) -> None:
        self.words = dict.fromkeys(addresses, blank)
        self.order = "<" if low_first else ">"

    def put(self, kind: str, values: dict[int, float]) -> None:
        for address, value in values.items():
            raw = struct.pack(self.order + kind, value if kind == "f" else round(value))
            self.words.update(enumerate(struct.unpack(f"{self.order}{len(raw) // 2}H", raw), address))

    def get(self, kind: str, address: int) -> float:
        words = [self.words[address + i] for i in range(struct.calcsize(kind) // 2)]
        return float(struct.unpack(self.order + kind, struct.pack(f"{self.order}{len(words)}H", *words))[0])


class Timer:
    def __init__(self) -> None:
        self.end_s = -math.inf

    def start(self, seconds: float) -> None:
        self.end_s = time.monotonic() + (float(sys.argv[1]) if sys.argv[1:] else seconds)

    def left_s(self) -> float:
        return max(0, self.end_s - time.monotonic())


class Inverter(ABC):
    """A make. The three methods in camel case are what pymodbus asks of a unit."""
    unit = 1
    holding: Registers
    inputs: Registers | None = None
    writable: Container[int]

    @abstractmethod
    def written(self, addresses: range) -> None:
        """Acts on a write, which is already stored."""

    @abstractmethod
    def battery_w(self) -> float:
        """What the battery is to give now, on its DC side."""

    @abstractmethod
    def show(self, flow: Flow) -> None:
        """Brings the readings up to date."""

    def allows(self, function: int, addresses: range) -> bool:
        known = self.writable if function in (WRITE_ONE, WRITE_MANY) else self.table(function)
        return all(address in known for address in addresses)

    def table(self, function: int) -> dict[int, int]:
        if function == READ_INPUT and self.inputs:
            return self.inputs.words
        return self.holding.words if function in (READ_HOLDING, WRITE_ONE, WRITE_MANY) else {}

    def validate(self, function: int, address: int, count: int = 1) -> bool:
        allowed = self.allows(function, range(address, address + count))
        if not allowed:
            print(f"The server refuses function {function} for {count} registers at {address}.", file=sys.stderr)
        return allowed

    def getValues(self, function: int, address: int, count: int = 1) -> list[int]:
        return [self.table(function)[address + i] for i in range(count)]

    def setValues(self, function: int, address: int, values: list[int]) -> None:
        self.holding.words.update(enumerate(values, address))
        self.written(range(address, address + len(values)))

    def serve(self) -> None:
        asyncio.run(self.run())

    async def run(self) -> None:
        context = ModbusServerContext(slaves={self.unit: self}, single=False)
        server = ModbusTcpServer(context, address=("127.0.0.1", 0))
        serving = asyncio.create_task(server.serve_forever())
        await server.serving
        print(server.server.sockets[0].getsockname()[1], flush=True)
        charge_pct = 55.0
        while not serving.done():
            flow = Flow(within(self.battery_w(), RATED_W, RATED_W) + random.uniform(-2, 2), charge_pct)
            charge_pct -= 100 * flow.dc_w * TICK_S / 3600 / CAPACITY_WH
            self.show(flow)
            if power := os.environ.get("POWER"):
                with open(power + ".new", "w") as file:
                    print(round(flow.ac_w - HOUSE_W), file=file)
                os.replace(power + ".new", power)
            await asyncio.sleep(TICK_S)
