"""Seeded faults on the audit's own nodes, with changes of membership running through them."""
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..client.web import await_true
from ..history import Span, now
from ..run import Run, say
from .cluster import Cluster

# What a relay has already passed on may still be on its way this long after a cut.
IN_FLIGHT_S = 0.05
READY_S = 60
LAST_CALM_S = 15


class Faults:
    def __init__(self, cluster: Cluster, run: Run, seed: int) -> None:
        self.cluster, self.run = cluster, run
        self.chance = random.Random(f"faults {seed}")
        self.minority = (len(cluster.founders) - 1) // 2

    def inject(self, duration_s: float) -> None:
        end = now() + duration_s - LAST_CALM_S
        time.sleep(4)
        for node in self.cluster.founders:
            self._keep_old_disk(node)
        while True:
            episodes: list[Callable[[], None]] = [
                self._kill, self._pause, self._pause, self._blink, self._partition, partial(self._partition, True),
                self._partition, self._two_failovers, partial(self._lose_disks, False), partial(self._lose_disks, True),
                self._blackout]
            self.chance.shuffle(episodes)
            for episode in episodes:
                if now() > end:
                    return
                episode()
                time.sleep(self.chance.uniform(2, 6))
                self.revive_crashed()

    def change_membership(self, duration_s: float) -> None:
        """Adds the spare node, and later removes a founder."""
        nodes, spare = self.run.nodes, self.cluster.spare
        time.sleep(duration_s * self.chance.uniform(0.1, 0.3))
        say(f"adding node {spare}")
        self.cluster.start(spare)
        nodes.post("/v1/nodes", self.cluster.entry(spare))
        time.sleep(duration_s * 0.25)
        leaver = self.chance.choice(self.cluster.founders)
        say(f"removing node {leaver}")
        nodes.post(f"/v1/nodes/{leaver}/remove")
        self.run.history.probe("membership", f"node {leaver} leaves and node {spare} stays", True, await_true(
            lambda: nodes.refresh() and leaver not in nodes.http and spare in nodes.http, duration_s * 0.6 + READY_S))

    def _aim(self, count: int, spared: list[int] | None = None) -> list[int]:
        """Mostly leads with the coordinator of one of the audit's pools."""
        nodes = [node for node in self.run.nodes.http if node in self.cluster.processes and node not in (spared or [])]
        self.chance.shuffle(nodes)
        pool = self.chance.choice(self.run.fleet.pools)
        if self.chance.random() < 0.8:
            reply = self.run.nodes.admin.get(self.run.nodes.http[nodes[0]], "/v1/status", 1)
            views = reply.json()["pools"] if reply.status == 200 else []
            coordinators = [view["coordinator"] for view in views if view["pool"] == pool]
            nodes.sort(key=lambda node: node not in coordinators)
        return nodes[:count]

    @contextmanager
    def _span(self, fault: str, nodes: list[int]) -> Iterator[None]:
        say(f"{fault} {nodes}")
        start = now()
        yield
        self.run.history.spans.append(Span(fault, nodes, start, now()))

    @contextmanager
    def _killed(self, fault: str, nodes: list[int]) -> Iterator[None]:
        with self._span(fault, nodes):
            for node in nodes:
                self.cluster.kill(node)
            yield
        for node in nodes:
            self.cluster.start(node)

    def revive_crashed(self) -> None:
        crashed = self.cluster.ended_by_themselves()
        self.run.history.probe("recovery", "exit codes of nodes that ended by themselves", {}, crashed)
        for node in crashed:
            say(f"node {node} ended by itself, with {crashed[node]}")
            self.cluster.start(node)

    @contextmanager
    def _paused(self, nodes: list[int]) -> Iterator[None]:
        for node in nodes:
            self.cluster.pause(node, True)
        with self._span("pause", nodes):
            yield
        for node in nodes:
            self.cluster.pause(node, False)

    def _some(self) -> list[int]:
        return self._aim(self.chance.randint(1, self.minority))

    def _kill(self) -> None:
        with self._killed("kill", self._some()):
            time.sleep(self.chance.uniform(0, 4))

    def _pause(self) -> None:
        with self._paused(self._some()):
            time.sleep(self.chance.uniform(3, 10))

    def _blink(self) -> None:
        """Pauses of about one election timeout."""
        for _ in range(3):
            with self._paused(self._aim(1)):
                time.sleep(self.chance.uniform(0.6, 1.8))
            time.sleep(1.5)

    def _partition(self, one_way: bool = False) -> None:
        side = self._some()
        links = [(near, far) for near in side for far in self.cluster.ports if far not in side]
        links += [] if one_way else [(far, near) for near, far in links]
        self.cluster.relays.cut(links, True)
        time.sleep(IN_FLIGHT_S)
        with self._span("one_way_partition" if one_way else "partition", side):
            time.sleep(self.chance.uniform(3, 8))
        self.cluster.relays.cut(links, False)

    def _two_failovers(self) -> None:
        first = self._aim(1)
        with self._paused(first):
            time.sleep(self.chance.uniform(0.9, 2))
            with self._killed("kill", self._aim(1, first)):
                time.sleep(1)

    def _blackout(self) -> None:
        with self._killed("kill", list(self.cluster.processes)):
            time.sleep(0.5)

    def _lose_disks(self, roll_back: bool) -> None:
        """The docs allow this only for a minority, and only once every node is ready."""
        ready = await_true(self.run.nodes.all_ready, READY_S)
        self.run.history.probe("recovery", f"every node is ready within {READY_S} s of a fault", True, ready)
        if ready:
            nodes = self._some()
            with self._killed("old_disk" if roll_back else "empty_disk", nodes):
                for node in nodes:
                    self.cluster.wipe(node)
                    if roll_back and self._old_disk(node).exists():
                        shutil.copytree(self._old_disk(node), self.cluster.data(node))

    def _keep_old_disk(self, node: int) -> None:
        with self._paused([node]):
            time.sleep(IN_FLIGHT_S)
            shutil.copytree(self.cluster.data(node), self._old_disk(node))

    def _old_disk(self, node: int) -> Path:
        return self.cluster.data(node).with_suffix(".old")
