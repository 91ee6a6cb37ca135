"""Starts on an earlier release, upgrades by docs/operating/runbook.md under load, and uses what that release left."""
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..client.fleet import MAKERS
from ..client.web import await_true
from ..history import Span, now
from ..launcher import Launcher
from ..run import PATIENCE_S, Run, say
from . import disks
from .cluster import Cluster
from .harm import Harm

EARLIER_S = 40
SETTLE_S = 10
WAITS_S = 5
AGENT_S = 20
FORMS = ["csv", "parquet"]
WAITING = "Restart all nodes on one release"
REFUSING = "Run a newer release"


def _contents(folder: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def _changed(before: dict[Path, bytes], folder: Path) -> list[str]:
    after = _contents(folder)
    return sorted(str(file) for file in {*before, *after} if before.get(file) != after.get(file))


class Upgrade:
    """Until the upgrade, the launcher that everybody shares starts the earlier release."""

    def __init__(self, tidewell: Launcher, earlier: Path, crash: bool) -> None:
        self.stop = signal.SIGKILL if crash else signal.SIGTERM
        self.tidewell, self.later = tidewell, tidewell.program
        self.earlier = Launcher(earlier, tidewell.out)
        self.stored = tidewell.out / "earlier"
        self.day = time.strftime("%Y-%m-%d", time.gmtime())
        tidewell.program = self.earlier.program

    def play(self, harm: Harm) -> None:
        run, cluster, start = harm.run, harm.cluster, now()
        with self._example_agent(run):
            time.sleep(EARLIER_S)
            self._store(run)
            say("upgrading")
            self._upgrade_one_by_mistake(harm)
            self._restart_together(harm, start)
            self._refuse_the_way_back(harm)
            run.statements.note_upgrade()
            self._use_documented_commands(run)
            self._use_documented_requests(run)
            self._follow_earlier_load(run)
            with harm.killed("empty_disk", nodes := harm.coordinator_first()[:1]):
                disks.empty_disk(cluster.data(nodes[0]), run.fleet.chance)
            run.await_ready()

    def open_what_was_stored(self, cluster: Cluster, run: Run) -> None:
        probe, pool = partial(run.history.probe, "upgrade"), run.fleet.pools[0]
        for copy in "backup", *FORMS:
            probe(f"verify of the earlier {copy} exits with", 0, self.tidewell.run(
                "verify", self.stored / copy, "--checkpoint", self.stored / "kept.txt",
                *(["--checkpoint", self.stored / f"kept-{copy}.txt"] if copy in FORMS else [])))
        probe("a backup into the earlier one's folder, and its verify, exit with", [0, 0], [
            run.records.command("backup", continued := shutil.copytree(self.stored / "backup", self.stored / "more")),
            self.tidewell.run("verify", continued, "--checkpoint", self.stored / "kept.txt")])
        say("restoring the earlier release's backup")
        cluster.kill_all()
        for node in cluster.founders:
            shutil.rmtree(cluster.data(node))
            cluster.start(node)
        run.await_ready()
        probe("its restore exits with", 0, run.records.command("restore", self.stored / "backup"))
        run.await_ready()
        restored = {(row.unit, row.epoch, row.revision): row for row in run.records.rows(pool)}
        probe(f"of {len(self.rows)} reported commands from before the backup, those missing or changed", [],
              [row for row in self.rows if restored.get((row.unit, row.epoch, row.revision)) != row][:3])

    def _store(self, run: Run) -> None:
        self.stored.mkdir()
        pool = run.fleet.pools[0]
        self.rows = [row for row in run.records.rows(pool) if row.delivered_w is not None]
        for command in [["checkpoint", "--pool", pool, "--out", self.stored / "kept.txt"],
                        ["backup", self.stored / "backup"],
                        *(["export", "--pool", pool, "--format", form, "--out", self.stored / form]
                          for form in FORMS)]:
            run.history.probe("upgrade", f"the earlier {command[0]} exits with", 0, run.records.command(*command))
        # An export has newer segments than the first checkpoint, and fails unless a kept one covers them.
        for form in FORMS:
            for checkpoint in (self.stored / form).rglob("checkpoint.txt"):
                shutil.copy(checkpoint, self.stored / f"kept-{form}.txt")

    def _upgrade_one_by_mistake(self, harm: Harm) -> None:
        """The node must wait with its disk as it was, so that the earlier release can take it back."""
        probe, cluster = partial(harm.run.history.probe, "upgrade"), harm.cluster
        node = harm.coordinator_first()[0]
        log = self.tidewell.out / f"node{node}.log"
        with harm.killed("kill", [node]):
            before = _contents(cluster.data(node))
            self.tidewell.program = self.later
            cluster.start(node)
            probe("a new node among earlier ones says what to do", True,
                  await_true(lambda: WAITING in log.read_text(), PATIENCE_S))
            time.sleep(WAITS_S)
            cluster.kill([node], signal.SIGTERM)
            probe("files that it changed", [], _changed(before, cluster.data(node)))
            self.tidewell.program = self.earlier.program
        harm.run.await_ready()
        time.sleep(SETTLE_S)

    def _restart_together(self, harm: Harm, first_start: float) -> None:
        run, cluster = harm.run, harm.cluster
        self.tidewell.program = self.later
        stopping = now()
        with harm.span("kill", [cluster.founders], partial(cluster.kill, cluster.founders, self.stop)):
            stopped = now()
        run.history.spans.append(Span("earlier_release", cluster.founders, first_start, first_start, stopped))
        for node in cluster.founders:
            cluster.start(node)
        run.await_ready()
        time.sleep(SETTLE_S)
        for pool in run.fleet.pools:
            new = {each.epoch for each in run.history.attempts
                   if each.pool == pool and each.answer == "accepted" and not each.outdated and each.sent > stopped}
            again = min((each.handled for each in run.history.commands
                         if each.pool == pool and each.outcome == "applied" and each.epoch in new
                         and each.handled > stopped), default=0)
            run.history.probe("upgrade", f"{pool} is dispatched again", True, again > 0)
            say(f"{pool}: a unit followed a new target {again - stopping:.1f} s after the nodes were told to stop")

    def _refuse_the_way_back(self, harm: Harm) -> None:
        """From 0.6.0 on, a release reads its folder only once no node of another release answers it."""
        probe, cluster = partial(harm.run.history.probe, "upgrade"), harm.cluster
        node = harm.coordinator_first()[-1]
        links = [(node, other) for other in cluster.founders if other != node]
        log = self.tidewell.out / "way-back.log"
        with harm.killed("kill", [node]):
            before = _contents(cluster.data(node))
            earlier = self.earlier.start(log.stem, "node", self.tidewell.out / f"node{node}.yaml")
            try:
                probe("the earlier release does not start among upgraded nodes, and says why", True, await_true(
                    lambda: any(words in log.read_text() for words in (WAITING, REFUSING)), PATIENCE_S))
                cluster.relays.cut(links, True)
                await_true(lambda: earlier.poll() is not None, PATIENCE_S)
            finally:
                earlier.kill()
                cluster.relays.cut(links, False)
            probe("it refuses an upgraded folder", (2, True), (earlier.wait(), REFUSING in log.read_text()))
            probe("files that it changed", [], _changed(before, cluster.data(node)))
        harm.run.await_ready()

    def _use_documented_commands(self, run: Run) -> None:
        """As the earlier docs give them, with today's launcher and with the earlier one."""
        pool, unit, load = run.fleet.pools[0], self.rows[0].unit, self.tidewell.out / "load"
        for name, launcher in ("later", self.tidewell), ("earlier", self.earlier):
            out = self.stored / f"by-{name}"
            out.mkdir()
            for line in ["pools list --csv", f"pools set {pool} ramp_down_ms=4000", f"units show {unit}",
                         f"units list {pool}", f"units change {unit} owner=Ada --dry-run", "nodes list",
                         "nodes rebalance", "iec104-points", f"pools create by-{name} sold_kw=20000",
                         f"pools apply {load}/pools.csv", f"units apply {load}/fleet.csv --dry-run",
                         f"backup {out}/backup", f"export --pool {pool} --format parquet --out {out}/export",
                         f"query epoch --pool {pool} --epoch 7",
                         f"query commands --pool {pool} --unit {unit}", f"query unreported --pool {pool}",
                         f"statement --pool {pool} --day {self.day} --out {out}/statements",
                         f"checkpoint --pool {pool} --out {out}/kept.txt",
                         f"prove --pool {pool} --unit {unit} --day {self.day} --checkpoint {out}/kept.txt "
                         f"--out {out}/proof.json"]:
                code = launcher.run(*line.split(), "--node", run.nodes.any(), "--tls", run.pki / "admin")
                if launcher is self.tidewell or not self._lacks_a_format(line.split()[0], code):
                    run.history.probe("upgrade", f"the {name} launcher's `{line}` exits with", 0, code)
            verifier = self.earlier.program.parent / "examples/verify/verify-proof.mjs"
            run.history.probe("upgrade", "the earlier verifier of that proof exits with", 0, subprocess.run(
                ["node", verifier, out / "proof.json", out / "kept.txt"], capture_output=True).returncode)

    def _lacks_a_format(self, command: str, code: int) -> bool:
        """The commands that read segments themselves cannot know a later format, and must say so."""
        return ((command, code) in [("backup", 1), ("export", 2)]
                and "which needs a newer release" in (self.tidewell.out / f"{command}.log").read_text())

    def _use_documented_requests(self, run: Run) -> None:
        """The earlier docs' lines for curl."""
        def curl(who: str, path: str, *options: str) -> str:
            folder = run.pki / who
            return subprocess.run(
                ["curl", "--silent", "--max-time", "8", "--cacert", folder / "ca.pem", "--cert", folder / "cert.pem",
                 "--key", folder / "key.pem", *options, f"https://{run.nodes.any()}{path}"],
                capture_output=True, text=True).stdout

        probe, pool = partial(run.history.probe, "upgrade"), "by-earlier"
        run.tidewell.must("pki", "issue", run.pki, "operator", pool, "--pools", pool)
        run.await_ready()
        probe("curl sends a target", '{"answer":"accepted","epoch":1}', curl(
            f"operator-{pool}", f"/v1/pools/{pool}/targets", "-H", "Content-Type: application/json",
            "-d", '{"seq": 1, "target_kw": 1200.5, "age_ms": 0}').strip())
        requests: list[tuple[str, str, list[str], str]] = [
            (f"operator-{pool}", "/v1/notices", ["-N"], f'data: {{"pool":"{pool}","epoch":1'),
            ("admin", f"/v1/pools/{pool}/epochs/1?limit=5", [], '"target_kw":1200.5'),
            ("viewer", "/v1/ready", ["-w", "%{http_code}"], "200"),
            ("admin", "/v1/units?dry_run=true", ["-w", "%{http_code}", "-H", "Content-Type: text/csv",
                                                 "--data-binary", f"@{self.tidewell.out}/load/fleet.csv"], "200")]
        for who, path, options, words in requests:
            said = curl(who, path, *options)
            probe(f"curl on {path} says {said[:300]!r}, which has {words}", True, words in said)

    def _follow_earlier_load(self, run: Run) -> None:
        """The load's operator and simulated units are the earlier release's programs."""
        since = now()
        time.sleep(SETTLE_S)
        run.history.probe("upgrade", "the earlier operator's new targets are delivered by the earlier units", True, any(
            row.delivered_w and row.setpoint_w for row in run.records.rows("p02") if row.proposed > since)
            and any(each.revision == 0 and each.proposed > since for each in run.records.revisions("p02")))

    @contextmanager
    def _example_agent(self, run: Run) -> Iterator[None]:
        """The earlier release's, in a pool of the load, from before the upgrade until after it."""
        def applied() -> int:
            return sum(row.unit == "garage" and row.outcome == "applied" for row in run.records.rows("p01"))

        home, folder = self.earlier.program.parent, self.tidewell.out / "agent"
        folder.mkdir()
        subprocess.run(["protoc", "-I", home / "protocol/src/main/protobuf/tidewell/v1", f"--python_out={folder}",
                        "unit.proto"], check=True)
        run.tidewell.must("pki", "issue", run.pki, "unit", "garage")
        run.nodes.post("/v1/units", "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n"
                                    f"garage,p01,{MAKERS[0]},direct,5,5,10\n")
        with (folder / "log").open("wb") as log:
            agent = subprocess.Popen(
                ["/usr/bin/python3", home / "examples/agent/agent.py", "--nodes", run.nodes.mqtt[0], "--pool", "p01",
                 "--unit", "garage", "--journal", folder / "journal.db", "--tls", run.pki / "unit-garage"],
                stdout=log, stderr=log, env={**os.environ, "PYTHONPATH": str(folder), "PYTHONDONTWRITEBYTECODE": "1"})
        try:
            yield
            before = applied()
            time.sleep(AGENT_S)
            run.history.probe("upgrade", f"the earlier example agent, with {before} records, is still dispatched", True,
                              before > 0 and await_true(lambda: applied() > before, PATIENCE_S))
        finally:
            agent.kill()
