"""Two operators who repeat, reorder and contradict each other's targets, and listen to every node."""
import http.client
import itertools
import json
import queue
import random
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from typing import NamedTuple

from ..history import NOT_SENT, Alarm, Attempt, History, Notice, Pool, Silence, now
from ..threads import spawn
from .web import WEB_ERRORS, Directory, Web

PERIOD_S = 2
NEXT_NODE_AFTER_S = 0.3
ANSWER_TIMEOUT_S = 15
STREAM_TIMEOUT_S = 3


class Target(NamedTuple):
    pool: str
    seq: int
    kw: float
    due: float


class Operators:
    def __init__(self, identities: list[ssl.SSLContext], nodes: Directory, history: History, seed: int) -> None:
        self.first, self.second = (Web(tls) for tls in identities)
        self.nodes, self.history, self.seed = nodes, history, seed
        self.sending: list[threading.Thread] = []
        self.listened: set[int] = set()
        self.listening = True
        self.periods: Counter[str] = Counter()
        self.diverted: dict[str, Callable[[Target], object]] = {}

    def drive(self, pool: Pool, start: float, over: threading.Event) -> None:
        """Sends a target each period, whatever became of the earlier ones."""
        chance = random.Random(f"targets {self.seed} {pool.name}")
        share = 0.0
        sent: list[Target] = []
        for due in itertools.count(start, PERIOD_S):
            if over.wait(max(0, due - now())):
                return
            share = chance.uniform(-1, 1) if chance.random() < 0.15 else max(-1, min(1, chance.gauss(share, 0.1)))
            impossible = chance.random() < 0.03
            kw = round(pool.sold_kw * (5 if impossible else share), 3)
            self.periods[pool.name] += 1
            target = Target(pool.name, 2 * self.periods[pool.name] - 1, kw, due)
            if divert := self.diverted.get(pool.name):
                divert(target)
                continue
            sent.append(target)
            self.send(target)
            for delay_s, rival in self._rivals(sent, pool, chance):
                self.sending.append(spawn(self._interfere, delay_s, rival))

    def send(self, target: Target) -> None:
        self.sending.append(spawn(self._insist, target))

    @contextmanager
    def diversion(self, pool: str) -> Iterator["queue.Queue[Target]"]:
        """The pool's targets are handed over, and not sent."""
        targets: queue.Queue[Target] = queue.Queue()
        self.diverted[pool] = targets.put
        yield targets
        del self.diverted[pool]

    @contextmanager
    def shaped(self, pool: str, kw: Callable[[float], float]) -> Iterator[None]:
        """The pool's targets have the value that this gives for their due time, and no rivals."""
        self.diverted[pool] = lambda target: self.send(target._replace(kw=round(kw(target.due), 3)))
        yield
        del self.diverted[pool]

    def send_once(self, target: Target, node: int) -> None:
        self.sending.append(spawn(self._attempt, self.first, target, node, self.nodes.http[node], threading.Event()))

    def await_answers(self) -> None:
        while self.sending:
            self.sending.pop().join()

    def listen_to_new_nodes(self) -> None:
        for node, address in self.nodes.http.items():
            if node not in self.listened:
                self.listened.add(node)
                spawn(self._listen, "steady", self.first.tls, node, address, float("inf"))
                spawn(self._listen, "verdicts", self.first.tls, node, address, float("inf"))
                spawn(self._listen, "fitful", self.second.tls, node, address, 2)
                spawn(self._follow_alarms, node, address)

    @staticmethod
    def _rivals(sent: list[Target], pool: Pool, chance: random.Random) -> list[tuple[float, Target]]:
        """The second operator's copy, other value, old target and overtaken target. Odd seqs are the first's."""
        target = sent[-1]
        other_kw = round(target.kw + pool.sold_kw * chance.uniform(0.01, 0.1), 3)
        choices = [(0.7, chance.choice([0, 0.5]), target),
                   (0.4, chance.choice([0, 0, 0.2, 1]), target._replace(kw=other_kw)),
                   (0.4, chance.random(), chance.choice(sent)),
                   (0.2, chance.choice([0, 0.01, 0.3]), target._replace(seq=target.seq - 1, kw=other_kw))]
        return [(delay_s, rival) for likelihood, delay_s, rival in choices if chance.random() < likelihood]

    def _insist(self, target: Target) -> None:
        settled = threading.Event()
        nodes = list(self.nodes.http.items())
        random.shuffle(nodes)
        attempts: list[threading.Thread] = []
        while now() < target.due + PERIOD_S and not settled.is_set():
            attempts.append(spawn(self._attempt, self.first, target, *nodes[len(attempts) % len(nodes)], settled))
            settled.wait(NEXT_NODE_AFTER_S)
        for attempt in attempts:
            attempt.join()

    def _interfere(self, delay_s: float, target: Target) -> None:
        time.sleep(delay_s)
        self._attempt(self.second, target, *random.choice(list(self.nodes.http.items())), threading.Event())

    def _attempt(self, web: Web, target: Target, node: int, address: str, settled: threading.Event) -> None:
        # A connection that is slow to open would make age_ms untrue, so one is opened first.
        reply = web.warm(address, PERIOD_S)
        sent = now()
        if reply is None:
            body = {"seq": target.seq, "target_kw": target.kw, "age_ms": max(0, round((sent - target.due) * 1000))}
            reply = web.post(address, f"/v1/pools/{target.pool}/targets", body, ANSWER_TIMEOUT_S)
        said = reply.json() if reply.status > 0 else {}
        answer = said.get("answer", "refused" if reply.status == NOT_SENT else "unknown")
        self.history.attempts.append(Attempt(*target, sent, now(), node, answer, said.get("epoch", 0), reply.status,
                                             "" if reply.status == 200 else reply.body.decode(),
                                             outdated=said.get("outdated", False),
                                             unwritten_s=max(0, reply.written - sent)))
        if reply.status in (200, 409):
            settled.set()

    def _listen(self, listener: str, tls: ssl.SSLContext, node: int, address: str, hang_up_s: float) -> None:
        last_id = event_id = ""
        path, heard = ("/v1/verdicts", self.history.verdicts) if listener == "verdicts" else (
            "/v1/notices", self.history.notices)
        while self.listening:
            connection = http.client.HTTPSConnection(address, timeout=STREAM_TIMEOUT_S, context=tls)
            beat, fresh, began = None, not last_id, None
            try:
                connection.request("GET", path, headers={"Last-Event-ID": last_id} if last_id else {})
                stream = connection.getresponse()
                until = now() + hang_up_s
                while stream.status == 200 and now() < until and (line := stream.readline().decode()).endswith("\n"):
                    field, _, value = line.strip().partition(": ")
                    began = began or now()
                    if line.startswith(":") and listener == "steady":
                        beat = self._end_silence(node, beat)
                    elif field == "id":
                        event_id = value
                    elif field == "data" and "pool" in (said := json.loads(value)):
                        last_id = event_id
                        raised = datetime.fromisoformat(said["raised"]).timestamp()
                        as_of = datetime.fromisoformat(said["as_of"]).timestamp() if "as_of" in said else None
                        heard.append(Notice(listener, node, event_id, said["pool"], said["epoch"], said["kind"], raised,
                                            now(), said.get("seq"), said["kw"], said.get("repeat", 0),
                                            said.get("awaiting_meters", False), said.get("cause", ""),
                                            said.get("least_kw"), said.get("most_kw"), as_of, began if fresh else None,
                                            said.get("epoch_unconfirmed", False)))
            except TimeoutError:
                self._end_silence(node, beat)
            except WEB_ERRORS:
                pass
            connection.close()
            time.sleep(2 if listener == "fitful" else 0.2)

    def _follow_alarms(self, node: int, address: str) -> None:
        while self.listening:
            connection = http.client.HTTPSConnection(address, timeout=STREAM_TIMEOUT_S, context=self.first.tls)
            with suppress(*WEB_ERRORS):
                connection.request("GET", "/v1/alarms")
                stream = connection.getresponse()
                while stream.status == 200 and (line := stream.readline().decode()).endswith("\n"):
                    if line.startswith("data: "):
                        said = json.loads(line.removeprefix("data: "))
                        self.history.alarms.append(Alarm(node, said["pool"], said["id"], said["severity"],
                                                         said["cause"], "end" in said, now()))
            connection.close()
            time.sleep(0.2)

    def _end_silence(self, node: int, since: float | None) -> float:
        if since is not None:
            self.history.silences.append(Silence(node, since, now()))
        return now()
