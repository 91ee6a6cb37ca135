"""The jobs of docs/operating/membership.md, done while targets come."""
import random
import shlex
import signal
import time

from ..client.web import await_true
from ..history import Removal, Span, now
from ..run import PATIENCE_S, Run, say
from ..threads import spawn
from .cluster import Cluster

RESTARTED_NODES = 2
SPLIT_AFTER_S = 15
SPLIT_S = 300


def change_membership(cluster: Cluster, run: Run, seed: int, duration_s: float) -> None:
    """Adds the spare node, and later drains and removes a founder."""
    def drained() -> bool:
        return not any(node["pools"] for node in nodes.listing("nodes") if node["id"] == leaver)

    def left() -> bool:
        asked, listed = now(), nodes.refresh()
        if listed and leaver in nodes.http:
            member_at.append(asked)
        return listed and leaver not in nodes.http and cluster.spare in nodes.http

    nodes, chance = run.nodes, random.Random(f"membership {seed}")
    time.sleep(duration_s * chance.uniform(0.1, 0.2))
    say(f"adding node {cluster.spare}")
    cluster.start(cluster.spare)
    nodes.post("/v1/nodes", cluster.entry(cluster.spare))
    time.sleep(duration_s * 0.2)
    leaver = chance.choice(cluster.founders)
    say(f"draining node {leaver}")
    nodes.post(f"/v1/nodes/{leaver}/drain")
    run.history.probe("membership", f"node {leaver} is drained", True,
                      await_true(drained, duration_s * 0.7 + PATIENCE_S))
    say(f"removing node {leaver}")
    member_at = [now()]
    nodes.post(f"/v1/nodes/{leaver}/remove")
    run.history.probe("membership", f"node {leaver} leaves and node {cluster.spare} stays", True,
                      await_true(left, PATIENCE_S))
    run.history.removals.append(Removal(leaver, member_at[-1]))


def split_pools(run: Run, shards: int) -> None:
    """A split waits while a node is down, so the faults may draw it out."""
    def done() -> bool:
        return all(len({each.shard for each in run.history.commands[-5000:] if each.pool == pool} - {-1}) >= shards
                   for pool in run.fleet.pools)

    time.sleep(SPLIT_AFTER_S)
    say(f"splitting the pools into {shards} shards")
    run.nodes.post("/v1/pools", "pool,shards\n" + "".join(f"{pool},{shards}\n" for pool in run.fleet.pools))
    run.history.probe("membership", "every new shard commands its units", True, await_true(done, SPLIT_S))


def restart_in_turn(cluster: Cluster, run: Run) -> None:
    """`tidewell nodes restart` asks for each restart by making a file, since the processes are the audit's."""
    await_true(run.nodes.all_ready, PATIENCE_S)
    busiest = sorted(run.nodes.listing("nodes"), key=lambda node: -len({*node["coordinates"]} & {*run.fleet.pools}))
    named = [node["id"] for node in busiest if node["id"] in run.nodes.http][:RESTARTED_NODES]
    say(f"rolling restart of {named}")
    start, restarted = now(), []
    ask = f"touch {shlex.quote(str(run.tidewell.out))}/restart-$NODE_ID"
    command = spawn(lambda: run.history.probe("membership", "nodes restart exits with", 0, run.records.command(
        "nodes", "restart", "--timeout", PATIENCE_S, "--with", ask, *named)))
    while command.is_alive():
        for node in named:
            if node not in restarted and (run.tidewell.out / f"restart-{node}").exists():
                (run.tidewell.out / f"restart-{node}").unlink()
                cluster.kill([node], signal.SIGTERM)
                cluster.start(node)
                restarted.append(node)
        time.sleep(0.1)
    run.history.probe("membership", "the nodes that were restarted", sorted(named), sorted(restarted))
    run.history.spans.append(Span("rolling_restart", named, start, start, now()))
