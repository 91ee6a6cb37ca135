"""A pool behind two makers' web APIs, each with its `tidewell gateway`, as coordinators and gateways fail."""
import json
import math
import random
import signal
import threading
import time
from functools import partial

from ..checks import notices, verdicts
from ..checks.gateway import DELAY_MS
from ..client.cloud import DESCRIPTION, RATED_W, TIMER_S, Cloud
from ..client.operators import Operators
from ..client.web import await_true
from ..history import SAMPLE_S, History, Pool, Sample, now
from ..run import PATIENCE_S, Run, say
from ..threads import spawn
from .cluster import EXIT_S, free_ports
from .harm import Harm, NodeFault
from .runbook import SOON_S

UNITS = 30
SOLD_KW = 200
LOST_S = 6
CALM_S = 12
STANDING_S = 30
# Requests that had left before the first 429 came.
IN_FLIGHT_S = 1


def play(seed: int, harm: Harm) -> None:
    pool = WebPool(harm, seed)
    over = threading.Event()
    threads = [spawn(pool.sample, over), spawn(pool.operators.drive, pool.pool, now() + 1, over)]
    try:
        with pool.operators.shaped(pool.pool.name, lambda due: SOLD_KW * (0.5 + 0.4 * math.sin(due / 4))):
            time.sleep(2 * CALM_S)
            for lose in harm.ways_to_lose():
                pool.fail_over_while_paused(lose)
                pool.fail_over_while_busy(lose)
        with pool.operators.shaped(pool.pool.name, lambda _: 0.8 * SOLD_KW):
            pool.end_gateways()
    finally:
        over.set()
        for each in pool.gateways:
            each.process.kill()
    for thread in threads:
        thread.join()
    pool.judge()


class Gateway:
    def __init__(self, run: Run, pool: str, maker: str, port: int, chance: random.Random) -> None:
        self.run, self.maker, self.file = run, maker, run.tidewell.out / f"{maker}.yaml"
        self.units = [f"{maker}-u{number}" for number in range(UNITS)]
        self.cloud = Cloud(port, self.units, run.history.writes, chance)
        spawn(self.cloud.serve_forever)
        table = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n" + "".join(
            f"{unit},{pool},{maker},cloud,{RATED_W / 1000},{RATED_W / 1000},40\n" for unit in self.units)
        self.file.with_suffix(".csv").write_text(table)
        run.nodes.post("/v1/units", table)
        run.tidewell.must("pki", "issue", run.pki, "maker", maker)
        self.file.write_text(f"maker: {maker}\nnodes: {json.dumps(run.nodes.mqtt)}\ntls: pki/maker-{maker}\n"
                             f"units: {maker}.csv\njournal: {maker}-journal\nurl: http://127.0.0.1:{port}\n"
                             f"delay_ms: {DELAY_MS}\n{DESCRIPTION}")
        self.start()

    def start(self) -> None:
        self.process = self.run.tidewell.start(self.maker, "gateway", self.file)

    def loaded(self) -> set[str]:
        return {*self.cloud.reverts}


class WebPool:
    """It has a history of its own, since the other checks need the units' side of each command."""

    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run, self.chance = harm, harm.run, random.Random(f"web {seed}")
        self.probe = partial(self.run.history.probe, "gateway")
        self.pool = Pool(f"audit{seed}-web", SOLD_KW, harm.cluster.replicas)
        self.history = History(pools=[self.pool], spans=self.run.history.spans)
        self.operators = Operators([self.run.add_pool(self.pool.name, SOLD_KW)] * 2, self.run.nodes, self.history, seed)
        self.operators.listen_to_new_nodes()
        self.port_holder, ports = free_ports()
        self.gateways = [Gateway(self.run, self.pool.name, f"web-{name}", port, self.chance)
                         for name, port in zip("ab", ports)]
        if not await_true(lambda: self.run.nodes.view(self.pool.name, 0).get("answering") == 2 * UNITS, PATIENCE_S):
            raise RuntimeError("the gateways' units do not answer: see web-a.log")

    def sample(self, over: threading.Event) -> None:
        while not over.wait(SAMPLE_S):
            watts = sum(sum(each.cloud.powers_w().values()) for each in self.gateways)
            self.history.samples.append(Sample(self.pool.name, now(), watts / 1000))

    def fail_over_while_paused(self, lose: NodeFault) -> None:
        """The old coordinator's commands lie in one gateway's socket, while the other follows the new one."""
        paused, victim = self.chance.choice(self.gateways).process, self._coordinator()
        paused.send_signal(signal.SIGSTOP)
        time.sleep(self.chance.uniform(1, 2))
        with lose(victim):
            time.sleep(self.chance.uniform(LOST_S / 2, LOST_S))
            paused.send_signal(signal.SIGCONT)
        time.sleep(CALM_S)

    def fail_over_while_busy(self, lose: NodeFault) -> None:
        """They wait in its queue, while its API turns requests away. The other API answers slowly."""
        busy, slow = (each.cloud for each in self.chance.sample(self.gateways, 2))
        victim = self._coordinator()
        busy.turned_away.clear()
        busy.busy_until, slow.slow_s = now() + LOST_S, 0.6 * DELAY_MS / 1000
        time.sleep(self.chance.uniform(0, 1))
        with lose(victim):
            time.sleep(LOST_S)
        self.probe("requests that came before their Retry-After had passed", [],
                   [at for at in busy.turned_away if at > busy.turned_away[0] + IN_FLIGHT_S])
        time.sleep(CALM_S)
        slow.slow_s = 0

    def end_gateways(self) -> None:
        crashed, stopped = self.gateways
        time.sleep(STANDING_S)
        say("killing a gateway under load")
        loaded, since = crashed.loaded(), now()
        crashed.process.kill()
        crashed.process.wait()
        crashed.start()
        time.sleep(TIMER_S - 1)
        released = {each.unit for each in self.run.history.writes if each.at > since and each.watts is None}
        self.probe(f"of {len(loaded)} loaded batteries, those not released after a crash", set(), loaded - released)
        time.sleep(STANDING_S)
        say("stopping a gateway under load")
        loaded = stopped.loaded()
        stopped.process.terminate()
        stopped.process.wait(EXIT_S)
        self.probe(f"of {len(loaded)} loaded batteries, those not released by a stop", set(), stopped.loaded())
        time.sleep(SOON_S)

    def judge(self) -> None:
        self.operators.await_answers()
        self.operators.listening = False
        self.run.history.gateway_rows += self.run.records.rows(self.pool.name)
        last_due = self.history.samples[-1].at - notices.DEADLINE_S
        epochs = {each.epoch for each in self.history.attempts if each.due < last_due}
        self.history.revisions = [each for each in self.run.records.revisions(self.pool.name) if each.epoch in epochs]
        for check in notices.misses_are_told, verdicts.good_news_is_true, verdicts.shortfalls_are_true:
            for kept, evidence in check(self.history):
                self.probe(f"{check.__name__}: {evidence}", True, kept)
        taken = notices.targets(self.history)
        say(f"behind the gateways, {sum(notices.reached(self.history, each) for each in taken)} of {len(taken)} "
            f"targets were reached, and {len({each.seq for each in self.history.verdicts if each.kind == 'met'})} met")

    def _coordinator(self) -> list[int]:
        self.run.await_ready()
        named = (self.run.nodes.coordinator(self.pool.name, asked) for asked in self.harm.cluster.founders)
        return [next((node for node in named if node is not None), 0)]
