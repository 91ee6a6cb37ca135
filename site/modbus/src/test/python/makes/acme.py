"""acme.py [SECONDS]: a 5 kW hybrid of the made-up make in acme.yaml, on pymodbus's server.

Its timer takes as long as it is told, or else SECONDS, which may be `inf`.
It keeps to what site/modbus/try-profile asks of a server.
"""
import asyncio
import os
import random
import struct
import sys
import time

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

HOUSE_W, MODE, MINUTES, LOSS = 300, 0x200, 0x210, 0.03
holding = ModbusSequentialDataBlock(MODE, [0] * 17)
inputs = ModbusSequentialDataBlock(100, [0] * 20 + [615, 50, 0])
store, written_s = holding.setValues, 0.0


def written(address: int, values: list[int]) -> None:
    global written_s
    store(address, values)
    written_s = time.monotonic()


def words(layout: str, value: float) -> list[int]:
    return list(struct.unpack("<HH", struct.pack("<" + layout, value)))


def battery_w() -> int:
    if time.monotonic() > written_s + (float(sys.argv[1]) if sys.argv[1:] else 60 * holding.getValues(MINUTES, 1)[0]):
        store(MODE, [0])
    mode, direction, low, high = holding.getValues(MODE, 4)
    return int(low + (high << 16)) * {0xD: 1, 0xC: -1}.get(direction, 0) if mode == 7 else HOUSE_W


async def main() -> None:
    holding.setValues = written
    context = ModbusServerContext(slaves={1: ModbusSlaveContext(hr=holding, ir=inputs, zero_mode=True)}, single=False)
    server = ModbusTcpServer(context, address=("127.0.0.1", 0))
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(server.server.sockets[0].getsockname()[1], flush=True)
    while not serving.done():
        tripped = os.path.exists(os.environ.get("TRIP", ""))
        dc_w = (0 if tripped else battery_w()) + random.uniform(-2, 2)
        ac_w = dc_w - LOSS * abs(dc_w)
        inputs.setValues(100, words("i", round(ac_w)) + words("f", -dc_w))
        inputs.setValues(110, [round((ac_w - HOUSE_W * (1 - LOSS))) & 0xFFFF, 0, 0])
        inputs.setValues(122, [int(tripped)])
        if power := os.environ.get("POWER"):
            with open(power + ".new", "w") as file:
                print(round(ac_w - HOUSE_W * (1 - LOSS)), file=file)
            os.replace(power + ".new", power)
        await asyncio.sleep(0.05)


asyncio.run(main())
