"""The ways to hurt the audit's own nodes. Each lasts for a block, and is entered in the history."""
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from ..history import Span, now
from ..run import Run, say
from .cluster import Cluster
from .relays import Link

# What a relay has already passed on may still be on its way this long after a cut.
IN_FLIGHT_S = 0.05

NodeFault = Callable[[list[int]], AbstractContextManager[None]]


class Harm:
    def __init__(self, cluster: Cluster, run: Run) -> None:
        self.cluster, self.run = cluster, run

    @contextmanager
    def span(self, fault: str, sides: list[list[int]], begin: Callable[[], object]) -> Iterator[None]:
        say(f"{fault} {sides[0]}")
        earliest = now()
        begin()
        start = now()
        yield
        self.run.history.spans += [Span(fault, side, earliest, start, now()) for side in sides]

    @contextmanager
    def killed(self, fault: str, nodes: list[int]) -> Iterator[None]:
        with self.span(fault, [nodes], partial(self.cluster.kill, nodes)):
            yield
        for node in nodes:
            self.cluster.start(node)

    @contextmanager
    def paused(self, nodes: list[int]) -> Iterator[None]:
        with self.span("pause", [nodes], partial(self.cluster.pause, nodes, True)):
            yield
        self.cluster.pause(nodes, False)

    @contextmanager
    def cut_off(self, side: list[int], one_way: bool = False) -> Iterator[None]:
        def cut() -> None:
            self.cluster.relays.cut(links, True)
            time.sleep(IN_FLIGHT_S)

        even = 2 * len(side) == len(self.cluster.founders) == self.cluster.replicas
        rest = [node for node in list(self.cluster.processes) if node not in side]
        links = [(near, far) for near in side for far in self.cluster.ports if far not in side]
        links += [] if one_way else [(far, near) for near, far in links]
        with self.span("one_way_partition" if one_way else "partition", [side, rest] if even else [side], cut):
            yield
        self.cluster.relays.cut(links, False)

    @contextmanager
    def links_cut(self, links: list[Link]) -> Iterator[None]:
        ends = sorted({node for link in links for node in link})
        with self.span("link_cut", [ends], partial(self.cluster.relays.cut, links, True)):
            yield
        self.cluster.relays.cut(links, False)

    def ways_to_lose(self) -> list[NodeFault]:
        return [partial(self.killed, "kill"), self.paused, self.cut_off]

    @contextmanager
    def slow_links(self, round_trip_s: float) -> Iterator[None]:
        delay_s = self.cluster.relays.delay_s
        with self.span("slow_links", [self.cluster.founders], partial(setattr, delay_s, "value", round_trip_s / 2)):
            yield
        delay_s.value = 0

    def revive_crashed(self) -> None:
        crashed = self.cluster.ended_by_themselves()
        self.run.history.probe("recovery", "exit codes of nodes that ended by themselves", {}, crashed)
        for node in crashed:
            say(f"node {node} ended by itself, with {crashed[node]}")
            self.cluster.start(node)

    def coordinator_first(self) -> list[int]:
        """The founders, led by the coordinator of the audit's first pool, once all are ready."""
        self.run.await_ready()
        named = (self.run.nodes.coordinator(self.run.fleet.pools[0], asked) for asked in self.cluster.founders)
        coordinator = next((node for node in named if node is not None), None)
        return sorted(self.cluster.founders, key=lambda node: node != coordinator)
