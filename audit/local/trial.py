"""A whole audit on one machine: a cluster, its load, the faults, and a restore from the backup."""
import shutil
import subprocess
import time
from pathlib import Path

from ..client.web import Web, await_true
from ..history import History, now
from ..launcher import Launcher
from ..run import PATIENCE_S, Run, say
from ..threads import spawn
from .cluster import HOST, Cluster
from .faults import Faults

LOAD_POOLS = 3
LOAD_LEAD_S = 10
TARGETS_AFTER_RESTORE = 6
REVOCATION_S = 5


def audit_here(tidewell: Launcher, seed: int, replicas: int, load_units: int, duration_s: int) -> History:
    pki, scenario = tidewell.out / "pki", tidewell.out / "load"
    cluster = Cluster(tidewell, pki, replicas)
    load: list[subprocess.Popen[bytes]] = []
    try:
        tidewell.must("generate", "--out", scenario, "--seed", seed, "--units", load_units, "--pools", LOAD_POOLS,
                      "--duration-s", duration_s, "--nodes", replicas, "--replicas", replicas, "--direct-share", 0.02)
        tidewell.must("pki", "init", pki, "--hosts", ",".join([HOST] * len(cluster.ports)),
                      "--pools", scenario / "pools.csv", "--fleet", scenario / "fleet.csv")
        for node in cluster.founders:
            cluster.start(node)
        run = Run(tidewell, pki, cluster.addresses("http_port"), seed)
        run.prepare()
        load = _start_load(tidewell, cluster, pki, scenario / "scenario.yaml")
        faults = Faults(cluster, run, seed)
        changes = [spawn(faults.inject, duration_s), spawn(faults.change_membership, duration_s)]
        run.dispatch(duration_s)
        for change in changes:
            change.join()
        history = run.collect()
        history.save(tidewell.out)
        faults.revive_crashed()
        for process in load:
            process.kill()
        _restore(cluster, run)
        _revoke(run)
        run.stop()
        history.probes = run.history.probes
        return history
    finally:
        for process in load:
            process.kill()
        cluster.kill_all()


def _start_load(tidewell: Launcher, cluster: Cluster, pki: Path, scenario: Path) -> list["subprocess.Popen[bytes]"]:
    http, mqtt = (",".join(cluster.addresses(kind)) for kind in ["http_port", "mqtt_port"])
    tidewell.must("operate", "enrol", scenario, "--nodes", http, "--tls", pki / "admin")
    start = ["--start-at-us", int((time.time() + LOAD_LEAD_S) * 1e6)]
    return [tidewell.start("load-units", "simulate", scenario, "--nodes", mqtt, "--tls", pki, *start),
            tidewell.start("load-operator", "operate", "run", scenario, "--nodes", http, "--tls", pki / "admin",
                           "--operator-tls", pki / "operator", "--out", scenario.parent / "history", *start)]


def _restore(cluster: Cluster, run: Run) -> None:
    """Follows docs/operating/backup.md. The units run on, with all that they remember."""
    say("losing every disk, and restoring the backup")
    cluster.kill_all()
    for node in cluster.founders:
        cluster.data(node).rename(cluster.data(node).with_suffix(".lost"))
        cluster.start(node)
    run.nodes.http = dict(enumerate(cluster.addresses("http_port")))
    probe = run.history.probe
    await_true(run.nodes.all_ready, PATIENCE_S)
    probe("restore", "restore exits with", 0, run.records.command("restore", run.records.backup))
    probe("restore", "every node becomes ready", True, await_true(run.nodes.all_ready, PATIENCE_S))
    run.records.compare_sealed("restore")
    start = now()
    for driver in [spawn(run.operators.drive, pool, start, TARGETS_AFTER_RESTORE) for pool in run.history.pools]:
        driver.join()
    run.operators.await_answers()
    commands = [command for command in run.history.commands if command.arrived > start]
    probe("restore", "commands refused for their token or epoch", 0,
          sum(command.outcome == "stale_token" for command in commands))
    for pool in run.fleet.pools:
        views = [view for address in run.nodes.http.values()
                 for view in run.nodes.admin.get(address, "/v1/status").json()["pools"] if view["pool"] == pool]
        units = sum(unit.pool == pool for unit in run.fleet.units)
        heard = min(view["answering"] for view in views)
        probe("restore", f"{pool} hears {heard} of {units} units, which is nine tenths", True, heard >= 0.9 * units)
        probe("restore", f"units of {pool} apply commands", True,
              any(command.pool == pool and command.outcome == "applied" for command in commands))


def _revoke(run: Run) -> None:
    """The second operator has connections open, and is revoked. The first is not."""
    def served(web: Web) -> list[int]:
        return [node for node, address in run.nodes.http.items() if web.get(address, "/v1/status").status == 200]

    probe, nodes = run.history.probe, list(run.nodes.http)
    probe("rights", "nodes that serve an operator", nodes, served(run.operators.second))
    run.tidewell.must("pki", "revoke", run.pki, "operator", run.operator_names[1])
    for node in nodes:
        shutil.copy(run.pki / "authority/crl.pem", run.pki / f"node-{node}")
    await_true(lambda: not served(run.operators.second), REVOCATION_S)
    probe("rights", "nodes that serve it once it is revoked", [], served(run.operators.second))
    probe("rights", "nodes that still serve the other", nodes, served(run.operators.first))
