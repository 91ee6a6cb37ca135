"""Quick failovers, and dead members that leave the roster and come back with any disk."""
import random
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from ..checks.cases import accepted
from ..client.web import await_true
from ..history import now
from . import disks
from .harm import IN_FLIGHT_S, Harm
from .runbook import SOON_S, dispatches

Damage = Callable[[Path, random.Random], None]

# A node that went first by a second is not waited for. One that is silent takes 30 s.
HEAD_START_S = 1.5
SILENT_S = 34
START_S = 30
FAILOVERS_OF_A_KIND = 4


def play(seed: int, harm: Harm) -> None:
    rejoining = Rejoining(harm, seed)
    rejoining.keep_old_disks()
    rejoining.fail_over()
    for damage in disks.old_disk, disks.empty_disk:
        rejoining.lose_two_in_turn(damage, None)
        rejoining.lose_two_in_turn(None, damage)
        rejoining.hide_the_last_witness(damage)
        rejoining.lose_leader_at_promotion(damage)
    rejoining.sleep_through_removal()


class Rejoining:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.cluster, self.run = harm, harm.cluster, harm.run
        self.chance = random.Random(f"rejoining {seed}")
        self.pool = self.run.fleet.pools[0]
        self.probe = partial(self.run.history.probe, "rejoin")

    def keep_old_disks(self) -> None:
        time.sleep(SOON_S)
        for node in self.cluster.founders:
            with self.harm.paused([node]):
                time.sleep(IN_FLIGHT_S)
                disks.keep_copy(self.cluster.data(node))

    def fail_over(self) -> None:
        """At any moment of the period, and with commands still on their way to the units."""
        for fault in self.harm.ways_to_lose() * FAILOVERS_OF_A_KIND:
            leader = self._whole()[:1]
            time.sleep(self.chance.uniform(0, 2))
            for line in self.run.fleet.downlinks(self.pool)[::3]:
                line.stall(self.chance.uniform(0.5, 2.5))
            time.sleep(self.chance.uniform(0, 0.5))
            with fault(leader):
                time.sleep(self.chance.uniform(0.5, 3))

    def lose_two_in_turn(self, first: Damage | None, second: Damage | None) -> None:
        """The second restarts while the first stays dead. Only one of them has lost anything."""
        nodes = self._whole()
        dead, restarted = self.chance.choice([nodes[:2], nodes[1::-1], nodes[1:3]])
        with self._damaged(dead, first):
            time.sleep(HEAD_START_S)
            with self._damaged(restarted, second):
                pass
            self.probe(f"dispatch resumes with node {dead} dead, and {restarted} restarted ({_name(second)})", True,
                       await_true(partial(dispatches, self.run, now()), START_S))

    def hide_the_last_witness(self, damage: Damage) -> None:
        """Only a paused node has the newest targets. The two that lack them must not go on without it."""
        if len(self.cluster.founders) != 3:
            return
        witness, forgetful, dead = self._whole()
        with ExitStack() as paused:
            with self._damaged(dead, None):
                time.sleep(SOON_S / 2)
                with self._damaged(forgetful, damage):
                    paused.enter_context(self.harm.paused([witness]))
            since = now()
            await_true(lambda: self._statuses("/v1/health", dead, forgetful) == [200, 200], START_S)
            time.sleep(SOON_S / 2)
            self.probe("without that node, which may alone know what is revoked, an admin's reads get", [503, 503],
                       self._statuses("/v1/status", dead, forgetful))
            self.probe(f"targets accepted without the only node that has the last ones ({_name(damage)})", [],
                       [each for each in accepted(self.run.history) if each.due > since])

    def lose_leader_at_promotion(self, damage: Damage) -> None:
        nodes = self._whole()
        with self._damaged(nodes[1], damage):
            time.sleep(SOON_S / 2)
            self.probe(f"dead node {nodes[1]} still votes", False, nodes[1] in self._voters(nodes[0]))
        deadline = now() + START_S
        while nodes[1] not in self._voters(nodes[0]) and now() < deadline:
            time.sleep(0.005)
        with self.harm.killed("kill", nodes[:1]):
            time.sleep(self.chance.uniform(0, 3))

    def sleep_through_removal(self) -> None:
        """The coordinator wakes up with a roster that no longer has it, while another node restarts."""
        nodes = self._whole()
        with ExitStack() as restart:
            with self.harm.paused(nodes[:1]):
                time.sleep(SILENT_S)
                self.probe(f"silent node {nodes[0]} still votes", False, nodes[0] in self._voters(nodes[1]))
                restart.enter_context(self._damaged(nodes[1], disks.old_disk))
            time.sleep(1)
        self._whole()

    @contextmanager
    def _damaged(self, node: int, damage: Damage | None) -> Iterator[None]:
        with self.harm.killed(_name(damage), [node]):
            if damage:
                damage(self.cluster.data(node), self.chance)
            yield

    def _statuses(self, path: str, *nodes: int) -> list[int]:
        return [self.run.nodes.admin.get(self.run.nodes.http[node], path).status for node in nodes]

    def _voters(self, asked: int) -> list[int]:
        return sorted(self.run.nodes.view(self.pool, asked).get("voters", self.cluster.founders))

    def _whole(self) -> list[int]:
        """The founders, led by the coordinator, once all of them vote again."""
        self.harm.revive_crashed()
        self.run.await_ready()
        self.probe("every replica votes again", True,
                   await_true(lambda: self._voters(self.cluster.founders[0]) == self.cluster.founders, START_S))
        return self.harm.coordinator_first()


def _name(damage: Damage | None) -> str:
    return damage.__name__ if damage else "kill"
