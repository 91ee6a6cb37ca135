"""inverter.py [percent|124|stuck]: a 5 kW SunSpec battery inverter on pymodbus's server.

It prints the port that it took.
Its owner draws 300 W. Its meter is in tens of watts, and its setpoint in tenths. With `percent` it has no WSet.
With `124` it has the older models, and any request restarts its timer.
It is tripped while the file exists that the variable TRIP names.
With `stuck` its timer never releases it. Its true delivery is kept in the file that POWER names.
The unit identifier 2 is the meter at the grid connection, with model 213 and the import positive.
"""
import asyncio
import os
import struct
import sys
import time

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

BASE, ABSENT, SIGNED_ABSENT, BASELINE_W, RATED_W = 40_000, 0xFFFF, 0x8000, 300, 5_000
IN_PERCENT = sys.argv[1:] == ["percent"]
OLDER = sys.argv[1:] == ["124"]
STUCK = sys.argv[1:] == ["stuck"]

# For each model: its length, and its registers by their offset from the model's id.
MODELS: dict[int, tuple[int, dict[int, int]]] = {
    1: (66, {}),
    701: (153, {5: 1, 10: BASELINE_W // 10, 116: 1}),
    702: (50, {2: RATED_W, 10: 4_000, 11: RATED_W, 45: 0}),
    703: (17, {}),
    704: (65, {22: 0, 23: 0, 24: SIGNED_ABSENT if IN_PERCENT else 0, 25: 0, 28: 0, 30: 1, 31: 0, 32: 0,
               55: -1, 56: -2}),
    713: (7, {4: 615, 8: -1}),
}
OLDER_MODELS: dict[int, tuple[int, dict[int, int]]] = {
    1: (66, {}),
    103: (50, {14: BASELINE_W // 10, 15: 1, 38: 4}),
    120: (26, {3: RATED_W // 10, 4: 1, 23: 4_000, 24: 0}),
    124: (24, {2: RATED_W, 5: 0, 8: 6_150, 12: 10_000, 13: 10_000, 15: 0, 17: 1, 18: 0, 22: -2, 25: -2}),
}
image, starts = [0x5375, 0x6E53], {}
for model, (length, given) in (OLDER_MODELS if OLDER else MODELS).items():
    starts[model] = BASE + len(image)
    image += [model, length] + [given.get(offset, ABSENT) & 0xFFFF for offset in range(2, length + 2)]
image += [0xFFFF, 0]
registers = ModbusSequentialDataBlock(BASE, image)
site_meter = ModbusSequentialDataBlock(BASE, [0x5375, 0x6E53, 213, 124, *[0] * 124, 0xFFFF, 0])
load, store = registers.getValues, registers.setValues
reverts_at_s = float("inf")


def control(offset: int, count: int = 1) -> int:
    words = load(starts[124 if OLDER else 704] + offset, count)
    return int.from_bytes(b"".join(word.to_bytes(2, "big") for word in words), "big", signed=True)


def restart_timer() -> None:
    global reverts_at_s
    reverts_at_s = time.monotonic() + ((control(15) if OLDER else control(31, 2)) or float("inf"))


def written(address: int, values: list[int]) -> None:
    store(address, values)
    restart_timer()


def read(address: int, count: int) -> list[int]:
    if OLDER:
        restart_timer()
    return list(load(address, count))


def follow_setpoint() -> float:
    if time.monotonic() >= reverts_at_s and not STUCK:
        store(starts[704] + 22, [control(30)])
    asked_w = control(24, 2) / 10 if control(23) == 1 else control(28) / 10_000 * RATED_W
    return asked_w if control(22) == 1 else BASELINE_W


def keep_in_window() -> float:
    if time.monotonic() >= reverts_at_s:
        store(starts[124] + 5, [0])
    lowest = -control(13) / 10_000 if control(5) & 1 else -1
    highest = control(12) / 10_000 if control(5) & 2 else 1
    return max(lowest * RATED_W, min(BASELINE_W, highest * RATED_W))


async def main() -> None:
    registers.getValues, registers.setValues = read, written
    devices = {1: registers, 2: site_meter}
    slaves = {number: ModbusSlaveContext(hr=block, zero_mode=True) for number, block in devices.items()}
    context = ModbusServerContext(slaves=slaves, single=False)
    server = ModbusTcpServer(context, address=("127.0.0.1", 0))
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(server.server.sockets[0].getsockname()[1], flush=True)
    while not serving.done():
        await asyncio.sleep(0.05)
        tripped = os.path.exists(os.environ.get("TRIP", ""))
        given_w = 0 if tripped else keep_in_window() if OLDER else follow_setpoint()
        if power := os.environ.get("POWER"):
            with open(power + ".new", "w") as file:
                print(round(given_w - BASELINE_W), file=file)
            os.replace(power + ".new", power)
        if OLDER:
            store(starts[103] + 38, [7 if tripped else 4])
        else:
            store(starts[701] + 5, [0 if tripped else 1])
        store(starts[103] + 14 if OLDER else starts[701] + 10, [round(given_w / 10) & 0xFFFF])
        site_meter.setValues(BASE + 30, list(struct.unpack(">HH", struct.pack(">f", BASELINE_W - given_w))))


asyncio.run(main())
