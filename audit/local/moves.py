"""A fault at each stage of a split, of a drain, and of the mending that follows a node's death."""
import random
import re
import time
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

from ..client.web import await_true
from ..history import now
from ..run import PATIENCE_S, say
from .harm import Harm
from .runbook import SOON_S, dispatches

SHARDS = 3
# From a parent's last command for a unit until it hands that unit over.
HANDOVER_S = 14
DEAD_S = 180
JOB_S = 300
LOOK_S = 0.05
STAGES = "copying|units are leaving|releasing"


def play(seed: int, harm: Harm) -> None:
    time.sleep(SOON_S)
    moves = Moves(harm, seed)
    before = len(harm.run.desk.joined)
    moves.split()
    joined = harm.run.desk.joined[before:]
    moves.drain()
    moves.lose_for_long()
    loaded = {each.unit for each in harm.run.history.commands[:] if each.shard >= 0 and each.setpoint_w}
    for unit in joined:
        harm.run.history.probe("joined", f"a shard gives {unit.name} a load", True, unit.name in loaded)


class Moves:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run, self.nodes = harm, harm.run, harm.run.nodes
        self.pool = self.run.fleet.pools[0]
        self.chance = random.Random(f"moves {seed}")
        self.probe = partial(self.run.history.probe, "membership")
        self.listed: dict[str, Any] = {"nodes": [], "moves": []}

    def split(self) -> None:
        def commanding() -> set[int]:
            return {each.shard for each in self.run.history.commands[-1000:] if each.pool == self.pool} - {-1}

        def stages() -> set[Hashable]:
            """The shards are started. In turn each has its units taken to zero, gets them, and commands them."""
            if self._logs():
                turns.setdefault(len(commanding()), now() + self.chance.uniform(0, 5))
            return {*self._logs(), *commanding(), *((turn, after_s) for turn, began in turns.items()
                                                    for after_s in (0, HANDOVER_S) if now() > began + after_s)}

        turns: dict[int, float] = {}
        say(f"splitting the pools into {SHARDS} shards")
        self.nodes.post("/v1/pools", "pool,shards\n" + "".join(f"{pool},{SHARDS}\n" for pool in self.run.fleet.pools))
        self.probe("every new shard commands its units", True,
                   self._strike_at_each(stages, lambda: len(commanding()) >= SHARDS))

    def drain(self) -> None:
        leaver = self.harm.coordinator_first()[0]
        say(f"draining node {leaver}")
        self.nodes.post(f"/v1/nodes/{leaver}/drain")
        self.probe(f"node {leaver} is drained", True,
                   self._strike_at_each(self._stages_of_moves, partial(self._holds_nothing, leaver), leaver))
        self.nodes.post(f"/v1/nodes/{leaver}/resume")

    def lose_for_long(self) -> None:
        """Its replicas are copied with no command. It then comes back with its old ones."""
        dead = self.harm.coordinator_first()[0]
        with self.harm.killed("kill", [dead]):
            self.probe(f"the replicas of dead node {dead} move within {DEAD_S + PATIENCE_S} s", True,
                       await_true(lambda: self._look() and self.listed["moves"], DEAD_S + PATIENCE_S))
            self.probe(f"dead node {dead} is left with no replica", True,
                       self._strike_at_each(self._stages_of_moves, partial(self._holds_nothing, dead)))
            with self.harm.killed("kill", self._victim()):
                self.probe("the copies stand in for a further loss", True,
                           await_true(partial(dispatches, self.run, now()), SOON_S))
        self.run.await_ready()
        self.probe(f"node {dead} deletes its old replicas", True,
                   await_true(lambda: not any((self.harm.cluster.data(dead) / "pools").iterdir()), PATIENCE_S))

    def _strike_at_each(self, stages: Callable[[], set[Hashable]], done: Callable[[], bool], *involved: int) -> bool:
        """Once for each stage, as soon as it shows. True if the job got done."""
        seen: set[Hashable] = set()
        deadline = now() + JOB_S
        while now() < deadline:
            if self._look() and (new := stages() - seen):
                seen |= new
                say(f"at {new}")
                with self.chance.choice(self.harm.ways_to_lose())(self._victim(*involved)):
                    time.sleep(self.chance.uniform(0.5, 3))
            elif done():
                return True
            time.sleep(LOOK_S)
        return False

    def _look(self) -> bool:
        reply = self.nodes.admin.get(self.nodes.http[self.chance.choice(self._running())], "/v1/nodes", 1)
        if reply.status == 200:
            self.listed = reply.json()
        return reply.status == 200

    def _running(self) -> list[int]:
        return list(self.harm.cluster.processes)

    def _is_own(self, log: str) -> bool:
        return log.partition("~")[0] == self.pool

    def _logs(self) -> set[str]:
        return {log for node in self.listed["nodes"] for log in node["pools"] if self._is_own(log)} - {self.pool}

    def _stages_of_moves(self) -> set[Hashable]:
        return {found for move in self.listed["moves"] for found in re.findall(rf"({self.pool}\S*).*({STAGES})", move)}

    def _holds_nothing(self, node: int) -> bool:
        held = [each["pools"] for each in self.listed["nodes"] if each["id"] == node]
        return held == [[]] and not self.listed["moves"]

    def _victim(self, *involved: int) -> list[int]:
        """One that leads the pool or a shard of it, or that the job is about."""
        leaders = [node["id"] for node in self.listed["nodes"] if any(map(self._is_own, node["coordinates"]))]
        return [self.chance.choice([each for each in [*leaders, *involved] if each in self._running()]
                                   or self._running())]
