"""Nodes that start without their shared files, nodes that warm up, and nodes that are short of processor time."""
import random
import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from ..checks.cases import accepted
from ..client.web import await_true
from ..history import now
from ..run import PATIENCE_S
from . import disks
from .cluster import HOST, MISSING_SYNCS, Cluster
from .harm import Harm
from .runbook import SOON_S, dispatches

START_S = 30
WARM_UP_S = 70
SPARING_REPLICAS = 5
WARMS_UP = "warms up for"
STARVED_S = 20
SLICE_S = 0.1
SHARES = [0.3, 0.1]
SHED_IN_TURN = ["reading", "sealing", "reports", "revisions"]
UNHEARD_S = 5


def play(seed: int, harm: Harm) -> None:
    starts = Starts(harm, seed)
    time.sleep(SOON_S)
    for pattern in "*", "*.shared", "*.inventory":
        starts.lose_syncs(pattern)
    starts.lose_most_syncs()
    starts.cut_off_a_follower()
    for share in SHARES:
        starts.starve(share)
    harm.cluster.configure("warm_up: true")
    for rested in False, True:
        starts.restart(rested)
    for needed in [False, True] if harm.cluster.replicas >= SPARING_REPLICAS else []:
        starts.warm_up(needed)


def ration(cluster: Cluster, nodes: list[int], share: float, for_s: float) -> None:
    """As under a container's limit, the nodes run for only this share of each slice."""
    end = now() + for_s
    while now() < end:
        cluster.pause(nodes, True)
        time.sleep(SLICE_S * (1 - share))
        cluster.pause(nodes, False)
        time.sleep(SLICE_S * share)


class Starts:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.cluster, self.run = harm, harm.cluster, harm.run
        self.probe = harm.run.history.probe
        self.chance = random.Random(f"starts {seed}")

    def lose_syncs(self, pattern: str) -> None:
        node = self._leader_first()[0]
        says = self._listen(node)
        with self.harm.killed("lost_syncs", [node]):
            disks.lose_syncs(self.cluster.data(node), pattern)
        self.probe("syncs", f"node {node} reports the loss of syncs/{pattern}", True,
                   await_true(partial(says, MISSING_SYNCS), START_S))

    def lose_most_syncs(self) -> None:
        """Only a dead node is sure to have the newest targets. The others must not go on without it."""
        keeper, *losers = self._leader_first()
        with self.harm.span("kill", [[keeper]], partial(self.cluster.pause, [keeper, *losers], True)):
            with self.harm.killed("lost_syncs", losers):
                self.cluster.kill([keeper])
                for node in losers:
                    disks.lose_syncs(self.cluster.data(node), "*")
            since = now()
            await_true(lambda: all(map(self._open_ports, losers)), START_S)
            time.sleep(SOON_S)
            self.probe("syncs", "targets accepted without the only node that has its shared files", [],
                       [each for each in accepted(self.run.history) if each.due > since])
            self.cluster.start(keeper)
            await_true(partial(self._open_ports, keeper), START_S)
        # The manual's step for damage on a majority. With the keeper back, it must lose no accepted target.
        with self.harm.span("damaged", [losers], lambda: None):
            time.sleep(SOON_S)
            self.probe("syncs", "vouch --damaged exits with", 0, self.run.tidewell.run(
                "vouch", losers[0], "--damaged", "--yes", "--node", self.run.nodes.http[losers[0]],
                "--tls", self.run.pki / "admin"))
        self.probe("syncs", "dispatch resumes with that node", True,
                   await_true(partial(dispatches, self.run, now()), PATIENCE_S))

    def cut_off_a_follower(self) -> None:
        node = self._leader_first()[1]
        with self.harm.cut_off([node]):
            time.sleep(UNHEARD_S)
            view = self.run.nodes.view(self.run.fleet.pools[0], node)
            self.probe("follower", f"whether cut-off node {node} is ready, and its answering units", (False, 0),
                       (view.get("ready"), view.get("answering")))

    def starve(self, share: float) -> None:
        nodes = self._leader_first()
        time.sleep(SOON_S)
        with self.harm.span("starved", [nodes], lambda: None):
            ration(self.cluster, nodes, share, STARVED_S)
        for node, address in self.run.nodes.http.items():
            shed = self.run.nodes.admin.get(address, "/v1/status").json()["shedding"]
            self.probe("shed", f"what node {node} sheds", SHED_IN_TURN[:max(1, len(shed))], shed)
        self.probe("starved", f"targets are accepted soon after a share of {share}", True,
                   await_true(partial(dispatches, self.run, now()), SOON_S))

    def restart(self, rested: bool) -> None:
        node = self._leader_first()[0]
        says = self._listen(node)
        if rested:
            self.probe("warm-up", "nodes rest exits with", 0, self.run.records.command("nodes", "rest", node))
        with self.harm.span("kill", [[node]], partial(self.cluster.kill, [node])):
            self.cluster.start(node)
            await_true(partial(self._open_ports, node), WARM_UP_S)
        self.probe("warm-up", f"a node of {self.cluster.replicas} replicas warms up (rested: {rested})",
                   self.cluster.replicas >= SPARING_REPLICAS, says(WARMS_UP))

    def warm_up(self, needed: bool) -> None:
        node, other, *_ = self._leader_first()
        says, probe = self._listen(node), partial(self.probe, "warm-up")
        probe("nodes rest exits with", 0, self.run.records.command("nodes", "rest", node))
        with self.harm.span("warm_up", [[node]], lambda: None), ExitStack() as second_fault:
            with self.harm.span("kill", [[node]], partial(self.cluster.kill, [node], signal.SIGTERM)):
                self.probe("stopped", "shared files after an orderly stop", [],
                           [each.name for each in self.cluster.data(node).glob("syncs/*.shared")])
                self.cluster.start(node)
                probe(f"rested node {node} warms up", True, await_true(partial(says, WARMS_UP), START_S))
                probe("targets are accepted meanwhile", True, await_true(partial(dispatches, self.run, now()), SOON_S))
                probe("its ports that are open meanwhile", [], self._open_ports(node))
                if needed:
                    second_fault.enter_context(self.chance.choice(self.harm.ways_to_lose())([other]))
                ending, within_s = ("ends early", SOON_S) if needed else ("", WARM_UP_S)
                probe(f"the warm-up is over within {within_s} s", True,
                      await_true(partial(says, f"the warm-up {ending}"), within_s))
            probe("the warm-up failed", False, says("the warm-up failed"))
            probe("the node starts", True, await_true(lambda: bool(self._open_ports(node)), START_S))
            self.probe("needed" if needed else "warm-up", "targets are accepted then", True,
                       await_true(partial(dispatches, self.run, now()), START_S))

    def _leader_first(self) -> list[int]:
        """At any moment of a period, once the pools have taken targets for a while."""
        self.run.await_ready()
        time.sleep(SOON_S / 2 + self.chance.uniform(0, 2))
        return self.harm.coordinator_first()

    def _listen(self, node: int) -> Callable[[str], bool]:
        """Tells whether the node has logged some words since now."""
        log = self.run.tidewell.out / f"node{node}.log"
        start = log.stat().st_size
        return lambda words: words.encode() in log.read_bytes()[start:]

    def _open_ports(self, node: int) -> list[str]:
        def is_open(port: int) -> bool:
            with socket.socket() as link:
                return link.connect_ex((HOST, port)) == 0

        return [kind for kind, port in self.cluster.ports[node].items() if is_open(port)]
