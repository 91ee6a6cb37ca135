"""Loses every disk and follows docs/operating/backup.md. The units run on, with all that they remember."""
import time
from typing import Any

from ..checks.cases import address
from ..client.fleet import units_table
from ..client.rights import is_dismissed_for_reporting
from ..client.web import Reply, await_true
from ..history import Delivery, Pool, now
from ..run import PATIENCE_S, Run, say
from .cluster import Cluster

STEERING_S = 10
IN_FLIGHT_S = 2


def restore(cluster: Cluster, run: Run, interrupted: bool = False) -> None:
    late = run.fleet.pool(run.fleet.late_pool, len(cluster.founders))
    pools, probe = [*run.history.pools, late], run.history.probe
    pools_csv, units_csv = run.tidewell.out / "pools.csv", run.tidewell.out / "units.csv"
    pools_csv.write_text(run.pools_table([late]))
    # The other order gives the newcomers other slots than they had.
    units_csv.write_text(units_table(run.fleet.newcomers[::-1]))

    say("creating a pool and enrolling units that the backup lacks")
    run.nodes.post("/v1/pools", pools_csv.read_text())
    run.nodes.post("/v1/units", units_table(run.fleet.newcomers))
    await_true(lambda: all(unit.slot is not None for unit in run.fleet.newcomers), PATIENCE_S)
    with run.targets(pools):
        time.sleep(STEERING_S)

    fleet = _fleet(run)
    say("losing every disk, and restoring the backup")
    # These clouds return only once targets flow again, and report under the slots that they remember.
    absent = [gateway for gateway in run.fleet.gateways if gateway.cloud][1:]
    for cloud in absent:
        cloud.offline = True
    cluster.kill_all()
    # What the old cluster sent is still on the units' slow links.
    time.sleep(IN_FLIGHT_S)
    lost = now()
    for node in cluster.founders:
        cluster.data(node).rename(cluster.data(node).with_suffix(".lost"))
        cluster.start(node)
    one_is_missing = cluster.spare in run.nodes.http
    run.nodes.http = dict(enumerate(cluster.addresses("http_port")))
    await_true(run.nodes.all_ready, PATIENCE_S)
    command = ["restore", run.records.backup, "--pools", pools_csv, "--units", units_csv]
    if interrupted:
        first = run.tidewell.start("restore", *command, *run.records.through())
        await_true(lambda: first.poll() is not None or any(cluster.data(0).glob("archive/*/*")), PATIENCE_S)
        first.kill()
    asked = run.nodes.any()
    if one_is_missing:
        node = next(node for node, http in run.nodes.http.items() if http == asked)
        probe("restore", "the vouch for the node that it asks exits with", 0,
              run.tidewell.run("vouch", node, "--node", asked, "--tls", run.pki / f"node-{node}"))
    probe("restore", "restore exits with", 0, run.tidewell.run(*command, "--node", asked, "--tls", run.pki / "admin"))
    probe("restore", "every node becomes ready", True, await_true(run.nodes.all_ready, PATIENCE_S))
    run.records.compare_sealed("restore")
    with run.targets(pools):
        time.sleep(STEERING_S / 2)
        for cloud in absent:
            cloud.offline = False
        time.sleep(STEERING_S)
    probe("restore", f"of {len(fleet)} pools, units, awards and schedules, those that differ", [],
          sorted(fleet ^ _fleet(run))[:4])
    _probe_units(run, lost)
    _probe_old_cloud(run)
    for pool in pools:
        _probe_record(run, pool, lost)


def _fleet(run: Run) -> set[str]:
    """All that the desk can list, but for the slots, which a restore gives out anew."""
    rows = run.nodes.listing("schedule")
    for listing in ["pools", "list", "--csv"], ["units", "list"]:
        code, table = run.tidewell.said(*listing, *run.records.through())
        run.history.probe("restore", f"{listing} exits with", 0, code)
        rows += Reply(200, table.encode()).table()
    return {str({column: cell for column, cell in row.items() if column != "slot"}) for row in rows}


def _probe_units(run: Run, lost: float) -> None:
    commands = [command for command in run.history.commands if command.arrived > lost]
    run.history.probe("restore", "commands refused for their token", 0,
                      sum(command.outcome == "stale_token" for command in commands))
    obeying = {(command.pool, command.unit) for command in commands if command.outcome == "applied"}
    for pool in [*run.fleet.pools, run.fleet.late_pool]:
        run.history.probe("restore", f"units of {pool} apply commands", True, any(pool == each for each, _ in obeying))
        slots = {each["unit"]: each["slot"] for each in run.nodes.get(f"/v1/pools/{pool}/units").json()["units"]}
        units = [unit for unit in [*run.desk.serving(), *run.fleet.newcomers] if unit.pool == pool]
        run.history.probe("restore", f"units of {pool} without the slot that is listed", [],
                          [unit.name for unit in units if unit.slot != slots.get(unit.name, "a listing")])
        await_true(lambda: _heard(run, pool) == len(units), STEERING_S)
        idle = [(unit.name, unit.slot_version, gateway.sets_slots_version) for gateway in run.fleet.gateways
                for unit in gateway.units.values()
                if unit in units and unit.link == "direct" and (pool, unit.name) not in obeying]
        run.history.probe("restore", f"units that {pool} hears (direct ones that applied nothing, with their "
                          f"slots_version and whether they send it: {idle})", len(units), _heard(run, pool))


def _heard(run: Run, pool: str) -> int:
    return int(min(view["answering"] for node in run.nodes.http.values()
                   for view in run.nodes.admin.get(node, "/v1/status").json()["pools"] if view["pool"] == pool))


def _probe_old_cloud(run: Run) -> None:
    unit = next(each for each in run.desk.serving() if each.link == "cloud")
    gateway = run.fleet.gateway(unit)
    shards = gateway.layouts[unit.pool][1]
    unit = next(each for each in run.desk.serving()
                if each in gateway.units.values() and each.pool == unit.pool and (each.slot or 0) % len(shards) == 0)
    run.history.probe("restore", "a cloud that sets no slots_version is refused, with a reason", True,
                      is_dismissed_for_reporting(shards[0][0], gateway.tls, unit, gateway.cloud))


def _probe_record(run: Run, pool: Pool, lost: float) -> None:
    """What units still held is stored, under the right unit, and no record is invented."""
    receipts = [each for each in run.history.receipts if each.pool == pool.name]
    before = {each.unit: (each.epoch, each.revision) for each in receipts if each.received < lost}
    after = {each.unit: (each.epoch, each.revision) for each in receipts}
    stored: set[tuple[Any, ...]] = {
        (*address(row), row.delivered_w, row.in_force_ms) for row in run.records.rows(pool.name)
        if row.delivered_w is not None}
    stored |= {(pool.name, row["unit"], *(int(row[name]) for name in Delivery._fields[2:6]))
               for row in run.nodes.get(f"/v1/pools/{pool.name}/unmatched.csv").table()}
    made: set[tuple[Any, ...]] = {each[:6] for each in run.history.deliveries if each.pool == pool.name}
    reported = {each[:6] for each in run.history.open_records}
    owed = {each for each in made if before.get(each[1], (0, 0)) < each[2:4] <= after.get(each[1], (0, 0))}
    run.history.probe("restore", f"records of {pool.name} that no such unit made", [],
                      sorted(stored - made - reported)[:3])
    run.history.probe("restore", f"of {len(owed)} receipted since, those missing", [], sorted(owed - stored)[:3])
