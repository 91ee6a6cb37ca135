"""Orders to the audit's first pool, by docs/operating/control-room.md, each with a fault as it is confirmed."""
import random
import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

from ..checks.cases import same_kw
from ..checks.notices import powers_kw
from ..client.web import Reply, await_true
from ..history import now, stamp
from ..run import PATIENCE_S, say
from . import disks
from .harm import Harm, NodeFault

FAULT_S = 3
MANUAL_S = 3600
SETTLED_S = 14
RESUMED_S = 10
# Of what was sold. It tells an order that is obeyed from one that is not, and is no check of the band.
MARGIN_SHARE = 0.05


class Given(NamedTuple):
    action: str
    asked: float
    confirmed: float


def play(seed: int, harm: Harm) -> None:
    """It comes after the record was collected, since the other checks take every epoch for an operator's."""
    harm.run.fleet.calm()
    room = ControlRoom(harm, seed)
    with harm.run.targets(harm.run.history.pools):
        room.order_through_faults()
        room.compare_statement()
        room.order_through_a_restore()


class ControlRoom:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.cluster, self.run, self.history = harm, harm.cluster, harm.run, harm.run.history
        self.pool = self.history.pools[0]
        self.path = f"/v1/pools/{self.pool.name}/order"
        self.chance = random.Random(f"orders {seed}")
        self.probe = partial(self.history.probe, "orders")
        self.numbers = [0]
        self.given: list[Given] = []

    def order_through_faults(self) -> None:
        strikes: list[Callable[[list[int]], None]] = [
            *(partial(self._lose, fault) for fault in self.harm.ways_to_lose()),
            *(partial(self._damage, damage) for damage in [disks.empty_disk, disks.old_disk, disks.flipped_sync])]
        self.chance.shuffle(strikes)
        for node in self.cluster.founders:
            with self.harm.paused([node]):
                time.sleep(0.1)
                disks.keep_copy(self.cluster.data(node))
        for turn, strike in enumerate([self._black_out, self._black_out, *strikes]):
            kw = round(self.pool.sold_kw * self.chance.choice([-0.4, 0.4])) if turn % 2 else 0
            victim = self.harm.coordinator_first()[:1]
            manual = {"action": "manual", "kw": kw, "until": stamp(now() + MANUAL_S)}
            number = self._give(manual if kw else {"action": "stop"})
            strike(victim)
            self._expect(number, kw)
            self._resume(number, kw)
        listed = [row["name"] for row in self.run.nodes.get(f"/v1/pools/{self.pool.name}/changes.csv").table()
                  if row["subject"] == "order"]
        self.probe("the orders that changes.csv lists", self.numbers[1:], list(map(int, listed)))

    def compare_statement(self) -> None:
        """It counts the seconds whose middle lies under an order."""
        rows = self.run.nodes.get(f"/v1/pools/{self.pool.name}/statement.csv?day={self.run.statements.day}").table()
        for action, column in ("stop", "stopped_s"), ("manual", "manual_s"):
            spans = [(order, resume) for order, resume in pairwise(self.given) if order.action == action]
            least_s = sum(round(resume.asked) - round(order.confirmed) for order, resume in spans)
            most_s = sum(round(resume.confirmed) - round(order.asked) for order, resume in spans)
            stated_s = sum(float(row[column] or 0) for row in rows)
            self.history.probe("ordered", f"{column} of {stated_s} is from {least_s} to {most_s}", True,
                               least_s <= stated_s <= most_s)

    def order_through_a_restore(self) -> None:
        number = self._give({"action": "stop"})
        self.probe("backup under a stop exits with", 0, self.run.records.command("backup", self.run.records.backup))
        with self.harm.killed("empty_disk", self.cluster.founders):
            for node in self.cluster.founders:
                disks.empty_disk(self.cluster.data(node), self.chance)
        await_true(self.run.nodes.all_ready, PATIENCE_S)
        self.probe("its restore exits with", 0, self.run.records.command("restore", self.run.records.backup))
        self._expect(number, 0)
        self._resume(number, 0)

    def _post(self, order: dict[str, Any], after: int) -> Reply:
        body = {**order, "after": after, "reason": "audit"}
        return self.run.nodes.insist(lambda address: self.run.nodes.admin.post(address, self.path, body))

    def _give(self, order: dict[str, Any]) -> int:
        say(f"order {order}")
        asked = now()
        if (reply := self._post(order, self.numbers[-1])).status != 200:
            raise RuntimeError(f"{order}: {reply}")
        self.numbers.append(reply.json()["epoch"])
        self.given.append(Given(order["action"], asked, now()))
        return self.numbers[-1]

    def _lose(self, fault: NodeFault, nodes: list[int]) -> None:
        with fault(nodes):
            time.sleep(FAULT_S)

    def _damage(self, damage: Callable[[Path, random.Random], None], nodes: list[int]) -> None:
        with self.harm.killed(damage.__name__, nodes):
            damage(self.cluster.data(nodes[0]), self.chance)

    def _black_out(self, _: list[int]) -> None:
        self._lose(partial(self.harm.killed, "kill"), self.cluster.founders)

    def _expect(self, number: int, kw: float) -> None:
        self.run.await_ready()
        ready = now()
        time.sleep(SETTLED_S)
        true_kw = fmean(powers_kw(self.history, self.pool.name, now() - 2, now()))
        self.probe(f"under order {number}, power of {true_kw:.1f} kW is {kw} kW", True,
                   abs(true_kw - kw) < MARGIN_SHARE * self.pool.sold_kw)
        self.probe(f"under order {number}, the operator gets 423", True, any(
            (each.pool, each.status) == (self.pool.name, 423) and each.sent > ready for each in self.history.attempts))
        self.probe(f"a resume from before order {number} gets", 409,
                   self._post({"action": "resume"}, self.numbers[-2]).status)
        for node, address in self.run.nodes.http.items():
            shown = self.run.nodes.insist(lambda _: self.run.nodes.admin.get(address, self.path))
            self.probe(f"the order that node {node} shows", number, shown.json().get("number"))

    def _resume(self, number: int, kw: float) -> None:
        def accepted(since: float, until: float) -> list[object]:
            return [each for each in self.history.attempts
                    if (each.pool, each.answer) == (self.pool.name, "accepted") and since <= each.epoch <= until]

        resumed = self._give({"action": "resume"})
        self.probe(f"after resume {resumed} a target is accepted", True,
                   await_true(lambda: accepted(resumed + 1, float("inf")), RESUMED_S))
        self.probe(f"targets that were accepted under order {number}", [], accepted(number, resumed)[:1])
        self.probe(f"revisions under order {number} for other than {kw} kW", [], [
            each for each in self.run.records.revisions(self.pool.name)
            if each.shard < 0 and number <= each.epoch < resumed and not same_kw(each.target_kw, kw)][:1])
