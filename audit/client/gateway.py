"""One MQTT client with its links to the nodes: a maker's cloud, or a unit with a link of its own."""
import asyncio
import itertools
import random
import ssl
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from ..history import MINUTES_END_S, History, Report, now
from .mqtt import LINK_ERRORS, Connection
from .protobuf import Message, nested, uint
from .unit import Order, Unit

TICKS_PER_S = 6
LINK_S = 0.02
LONELY_S = 5
FIRST_ROUND_TRIP_S = 0.5
# Reports are noted for this long before and after those that a minute's row may be.
MARGIN_S = 4
# Only a restore makes the layout's version leap by this much.
LEAP = 10 ** 9


class DelayLine:
    """Delays what passes through, and keeps its order."""

    def __init__(self, delay_s: float) -> None:
        self.delay_s = delay_s
        self.free_at = 0.0

    def stall(self, for_s: float) -> None:
        self.free_at = max(self.free_at, now() + for_s)

    def carry(self, arrival: Callable[[], object]) -> None:
        self.free_at = max(self.free_at + 1e-4, now() + self.delay_s)
        asyncio.get_running_loop().call_later(self.free_at - now(), arrival)


class Waiting(NamedTuple):
    """A report that waits for its batch to leave."""
    unit: str
    slot_version: int
    report: bytes
    state: str


class Gateway:
    def __init__(self, units: list[Unit], tls: ssl.SSLContext, first_nodes: list[str], history: History) -> None:
        self.units = {unit.name: unit for unit in units}
        self.tls, self.first_nodes, self.history = tls, first_nodes, history
        self.cloud = units[0].maker if units[0].link == "cloud" else ""
        self.up = {name: DelayLine(LINK_S) for name in self.units}
        self.down = {name: DelayLine(LINK_S) for name in self.units}
        self.layouts: dict[str, tuple[int, list[list[str]]]] = {}
        self.by_slot: dict[tuple[str, int], Unit] = {}
        self.links: dict[str, Connection] = {}
        self.diallers: dict[str, asyncio.Task[None]] = {}
        self.batches: dict[tuple[str, int], list[Waiting]] = defaultdict(list)
        self.in_reach_at = now()
        self.offline = False
        self.withheld: set[Unit] = set()
        self.sets_slots_version = True

    async def run(self, tasks: asyncio.TaskGroup) -> None:
        await asyncio.sleep(random.random())
        next_tick = now()
        for tick in itertools.count():
            if tick % TICKS_PER_S == 0:
                self._tend_links(tasks)
            for unit in self.units.values():
                its_turn = (unit.report_phase + tick) % (unit.next_report_ms() * TICKS_PER_S // 1000) == 0
                if (slot := unit.slot) is not None and its_turn and (report := unit.report(slot, now())):
                    self.up[unit.name].carry(partial(self._relay, unit, slot, unit.slot_version, report, unit.state()))
            if self.cloud:
                for pool, (_, shards) in self.layouts.items():
                    for shard in range(len(shards)):
                        self._send(pool, shard)
            # A stated period must be kept, so small delays do not add up. A long stall is not made up for.
            next_tick = max(next_tick + 1 / TICKS_PER_S, now())
            await asyncio.sleep(next_tick - now())

    def withhold(self, unit: Unit, withheld: bool) -> None:
        """Its reports are lost. One with links of its own loses those too."""
        (self.withheld.add if withheld else self.withheld.discard)(unit)
        self.offline = withheld and not self.cloud

    def _relay(self, unit: Unit, slot: int, slot_version: int, report: bytes, state: str) -> None:
        if unit in self.withheld:
            return
        shard = slot % len(self.layouts[unit.pool][1])
        self.batches[unit.pool, shard].append(Waiting(unit.name, slot_version, nested(3, report), state))
        if not self.cloud:
            self._send(unit.pool, shard)

    def _send(self, pool: str, shard: int) -> None:
        batch = self.batches.pop((pool, shard), [])
        payload = uint(1, shard) + nested(2, self.cloud.encode()) + b"".join(each.report for each in batch)
        if self.sets_slots_version and batch:
            payload += uint(4, min(each.slot_version for each in batch))
        holders = self.layouts[pool][1][shard]
        if (MARGIN_S - now()) % 60 < MINUTES_END_S + 2 * MARGIN_S:
            linked = self.links.keys() >= {*holders}
            self.history.reports += (Report(pool, each.unit, now(), linked, each.state) for each in batch)
        for address in holders:
            if address in self.links:
                self.links[address].publish(pool, "reports", payload)

    def _tend_links(self, tasks: asyncio.TaskGroup) -> None:
        shards = [self.layouts[pool][1][slot % len(self.layouts[pool][1])]
                  for (pool, slot), unit in self.by_slot.items() if unit.slot == slot]
        wanted = {address for holders in shards for address in holders}
        if all(self.links.keys() & holders for holders in shards):
            self.in_reach_at = now()
        strangers = [unit for unit in self.units.values() if unit.slot is None]
        lonely = now() - self.in_reach_at > LONELY_S
        if strangers or lonely:
            wanted.update(self.first_nodes, *(holders for _, listed in self.layouts.values() for holders in listed))
        for address in wanted - self.diallers.keys():
            self.diallers[address] = tasks.create_task(self._keep_link(address))
        for address in self.diallers.keys() - wanted:
            self.diallers.pop(address).cancel()
        for link in self.links.values():
            if self.offline and self.withheld:
                link.close()
                continue
            link.ping()
            self._hello(link, list(self.units.values()) if lonely else strangers)

    @staticmethod
    def _hello(link: Connection, units: list[Unit]) -> None:
        for pool in {unit.pool for unit in units}:
            link.publish(pool, "hello", b"".join(nested(1, unit.name.encode()) for unit in units if unit.pool == pool))

    async def _keep_link(self, address: str) -> None:
        while True:
            while self.offline:
                await asyncio.sleep(0.2)
            try:
                link = self.links[address] = await Connection.dial(address, self.tls)
                try:
                    self._hello(link, list(self.units.values()))
                    line = DelayLine(0)
                    line.stall(FIRST_ROUND_TRIP_S)
                    while True:
                        line.carry(partial(self._receive, *await link.downlink(), now(), address))
                finally:
                    del self.links[address]
                    link.close()
            except LINK_ERRORS:
                await asyncio.sleep(random.uniform(0.3, 1.2))

    def _receive(self, pool: str, downlink: Message, arrived: float, sender: str) -> None:
        for welcome in downlink.messages(1):
            self._welcome(pool, welcome)
        for commands in downlink.messages(2):
            for fields in commands.messages(4):
                if unit := self._addressee(pool, fields.uint(1)):
                    order = Order(commands.uint(1), (commands.uint(2), commands.uint(3)), fields, arrived, sender,
                                  commands.uint(14) if 14 in commands.numbers else -1, commands.uint(15))
                    self.down[unit.name].carry(partial(unit.handle, order))
        for receipts in downlink.messages(3):
            for receipt in receipts.messages(1):
                if unit := self._addressee(pool, receipt.uint(1)):
                    stamp = receipt.uint(2), receipt.uint(3)
                    self.down[unit.name].carry(partial(unit.receipt, stamp, receipt.uint(4)))

    def _addressee(self, pool: str, slot: int) -> Unit | None:
        unit = self.by_slot.get((pool, slot))
        if unit is None:
            self.history.probe("rights", "what a client is sent is for", "its own units", f"slot {slot} of {pool}")
        return unit if unit and unit.slot == slot else None

    def _welcome(self, pool: str, welcome: Message) -> None:
        shards, version = [holders.texts(1) for holders in welcome.messages(1)], welcome.uint(2)
        if shards and (pool not in self.layouts or version > self.layouts[pool][0]):
            self.layouts[pool] = (version, shards)
        for admission in welcome.messages(3):
            unit = self.units[admission.texts(1)[0]]
            if version < unit.slot_version:
                continue
            if 2 in admission.numbers and pool in self.layouts:
                restored = version >= unit.slot_version + LEAP
                if unit.slot not in (None, admission.uint(2)) and not restored and not unit.may_change_slot:
                    self.history.probe("fleet", f"a later Welcome's slot for {unit.name}", unit.slot, admission.uint(2))
                unit.slot, unit.slot_version = admission.uint(2), version
                self.by_slot[pool, unit.slot] = unit
            elif admission.texts(3) and version > unit.slot_version:
                unit.slot = None
