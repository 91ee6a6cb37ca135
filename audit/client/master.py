"""An IEC 60870-5-104 master that steers one pool, with each setpoint through any node, paused or not."""
import asyncio
import itertools
import random
import ssl
import struct
import threading
from contextlib import suppress

from ..history import Confirmation, History, Setpoint, now
from .gateway import DelayLine
from .mqtt import LINK_ERRORS, PATIENCE_S

START_BYTE = 0x68
SUPERVISORY, STARTDT, STARTDT_CONFIRMED, TEST_FRAME, TEST_FRAME_CONFIRMED = 0x01, 0x07, 0x0B, 0x43, 0x83
SETPOINT_TYPE, SETPOINT_OBJECT = 50, (1).to_bytes(3, "little")
# Type, number of objects, cause, originator, common address, object address, value, qualifier.
SETPOINT = struct.Struct("<BBBBH3sfB")
ACTIVATION, CONFIRMATION, CAUSE_BITS, NEGATIVE_BIT, TEST_BIT = 6, 7, 0x3F, 0x40, 0x80
SEQUENCE_MODULUS = 1 << 15
SOLD_KW = 1000
SPACING_S = 2.01
CLOSE_BEHIND_S = [0, 0.01, 0.2, 0.7]


class Link:
    def __init__(self, writer: asyncio.StreamWriter, line: DelayLine | None) -> None:
        self.writer, self.line = writer, line
        self.sent = self.received = 0

    def control(self, function: int) -> None:
        self._frame(function, self.received << 1 if function == SUPERVISORY else 0, b"")

    def send(self, asdu: bytes) -> None:
        self._frame(self.sent << 1, self.received << 1, asdu)
        self.sent = (self.sent + 1) % SEQUENCE_MODULUS

    def _frame(self, first: int, second: int, asdu: bytes) -> None:
        def write() -> None:
            if not self.writer.is_closing():
                self.writer.write(struct.pack("<BBHH", START_BYTE, 4 + len(asdu), first, second) + asdu)

        if self.line:
            self.line.carry(write)
        else:
            write()


class Master:
    def __init__(self, stations: list[str], tls: ssl.SSLContext, common_address: int, history: History) -> None:
        self.stations, self.tls, self.common_address, self.history = stations, tls, common_address, history
        self.started: dict[int, Link] = {}
        self.dead = False
        # What its frames take to each node, from the next connection on.
        self.lines: dict[int, DelayLine] = {}

    def drive(self, over: threading.Event) -> None:
        asyncio.run(self._drive(over))

    async def _drive(self, over: threading.Event) -> None:
        async with asyncio.TaskGroup() as tasks:
            keepers = [tasks.create_task(self.keep_link(node)) for node in range(len(self.stations))]
            for kw in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
                self.send(kw, ACTIVATION, True)
                if random.random() < 0.1:
                    self.send(kw + 0.5, ACTIVATION | TEST_BIT, False)
                    self.send(kw + 10 * SOLD_KW, ACTIVATION, False)
                if random.random() < 0.2:
                    await asyncio.sleep(random.choice(CLOSE_BEHIND_S))
                    self.send(kw + 0.25, ACTIVATION, True)
                await asyncio.sleep(SPACING_S)
            for keeper in keepers:
                keeper.cancel()

    def send(self, kw: float, cause: int, valid: bool, through: int | None = None) -> None:
        if links := [each for each in self.started.items() if through in (None, each[0])]:
            node, link = random.choice(links)
            self.history.setpoints.append(Setpoint(kw, valid, node, now()))
            link.send(SETPOINT.pack(SETPOINT_TYPE, 1, cause, 0, self.common_address, SETPOINT_OBJECT, kw, 0))

    async def keep_link(self, node: int) -> None:
        host, port = self.stations[node].rsplit(":", 1)
        while not self.dead:
            with suppress(*LINK_ERRORS):
                reader, writer = await asyncio.wait_for(asyncio.open_connection(host, port, ssl=self.tls), PATIENCE_S)
                try:
                    await self._converse(node, reader, Link(writer, self.lines.get(node)))
                finally:
                    self.started.pop(node, None)
                    writer.transport.abort()
            await asyncio.sleep(0.5)

    async def _converse(self, node: int, reader: asyncio.StreamReader, link: Link) -> None:
        link.control(STARTDT)
        while True:
            async with asyncio.timeout(PATIENCE_S):
                frame = await reader.readexactly((await reader.readexactly(2))[1])
            if self.dead:
                await asyncio.Event().wait()
            elif frame[0] == STARTDT_CONFIRMED:
                self.started[node] = link
            elif frame[0] == TEST_FRAME:
                link.control(TEST_FRAME_CONFIRMED)
            elif frame[0] % 2 == 0:
                link.received = (link.received + 1) % SEQUENCE_MODULUS
                link.control(SUPERVISORY)
                if frame[4] == SETPOINT_TYPE:
                    _, _, cause, _, _, _, kw, _ = SETPOINT.unpack(frame[4:])
                    if cause & CAUSE_BITS == CONFIRMATION:
                        self.history.confirmations.append(Confirmation(kw, not cause & NEGATIVE_BIT, now()))
