"""Checks Tidewell's promises from outside. Exits with 0 if all are kept, 1 if one is not, and 2 if the run failed."""
import argparse
import gc
import logging
import re
import signal
import sys
from pathlib import Path

from . import threads
from .checks.verdict import judge
from .client.fleet import Setup
from .client.web import await_true
from .history import History, read_spans
from .launcher import Launcher
from .local.trial import audit_here
from .run import Run

MAX_WAIT_S = 900
NEVER = 1 << 30


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    local = modes.add_parser("local", help="start a cluster on this machine, and put load and faults on it")
    staged = modes.add_parser("staged", help="the same, with faults aimed at targets, and the runbook's cases")
    answers = modes.add_parser("answers", help="the same, with what could draw a wrong notice, status or statement")
    rejoin = modes.add_parser("rejoin", help="the same, with quick failovers, and dead nodes that come back")
    steps = modes.add_parser("steps", help="the same, with a fault at each sharp step of the target")
    moves = modes.add_parser("moves", help="the same, with a fault at each stage of a split, a drain and a mending")
    schedule = modes.add_parser("schedule", help="the same, with an energy schedule on top of the targets")
    links = modes.add_parser("links", help="the same, with single cut links, hung disks and faults in a wind-down")
    outages = modes.add_parser("outages", help="the same, with a held IEC 104 setpoint, long outages and vouches")
    resize = modes.add_parser("resize", help="the same, with changes of replicas, and a catalog with no majority")
    changes = modes.add_parser("changes", help="the same, with units that change while unheard, and rival masters")
    backups = modes.add_parser("backups", help="the same, with faults in backups, a lost pool, and a restore")
    orders = modes.add_parser("orders", help="the same, with a fault at each order of the control room")
    prequalify = modes.add_parser("prequalify", help="the same, with a group under a test that meets faults")
    starts = modes.add_parser("starts", help="the same, with lost shared files, starved nodes and warm-ups")
    batteries = modes.add_parser("batteries", help="the same, with stale charge and dead agents, and a month's pay")
    gateway = modes.add_parser("gateway", help="the same, with a pool behind a maker's web API")
    spares = modes.add_parser("spares", help="the same, with disks that stay full or hung, and one vouch for all")
    overload = modes.add_parser("overload", help="the same, with many pools on starved nodes")
    upgrade = modes.add_parser("upgrade", help="start an earlier release, and upgrade all nodes at once under load")
    upgrade.add_argument("--earlier", type=Path, required=True, help="the launcher in a checkout of that release")
    upgrade.add_argument("--crash", action="store_true", help="kill its nodes, in place of an orderly stop")
    here = [local, staged, answers, rejoin, steps, moves, schedule, links, outages, resize, changes, backups, orders,
            prequalify, starts, batteries, gateway, spares, overload, upgrade]
    remote = modes.add_parser("remote", help="use a running cluster, whose faults are yours to cause")
    again = modes.add_parser("judge", help="judge a saved history again")
    for mode in *here, remote:
        mode.add_argument("--tidewell", type=Path, default=Path("tidewell"), help="the launcher")
        mode.add_argument("--seed", type=int, required=True)
        mode.add_argument("--duration-s", type=int, default=150, help="how long targets are sent")
        mode.add_argument("--shards", type=int, default=0, help="how many shards each of the audit's pools has")
        mode.add_argument("--units", type=int, default=120, help="in each of the audit's pools")
        mode.add_argument("--hardware", choices=["ideal", "real"], default="ideal", help="of the audit's own units")
        mode.add_argument("--agents", choices=["notes", "undated", "counters", "plain"], default="notes",
                          help="whether their records have counters")
    parser.set_defaults(founders=0)
    local.add_argument("--founders", type=int, choices=[5, 6], default=0, help="more nodes than a pool has replicas")
    for mode in moves, resize:
        mode.set_defaults(founders=5)
    spares.set_defaults(founders=4)
    backups.set_defaults(founders=6)
    for mode in orders, prequalify:
        mode.set_defaults(duration_s=30)
    for mode in here:
        mode.add_argument("--replicas", type=int, choices=[3, 4, 5], default=3)
        mode.add_argument("--split", type=int, default=0, help="split the running pools into this many shards")
        mode.add_argument("--load-units", type=int, default=1500, help="simulated units in other pools")
    remote.add_argument("--nodes", required=True, help="HTTP addresses, as HOST:PORT,...")
    remote.add_argument("--iec104", default="", help="IEC 104 addresses, in the same form")
    remote.add_argument("--until", type=Path, help="go on sending targets until this file exists")
    remote.add_argument("--pki", type=Path, required=True, help="the folder of `tidewell pki init`, with its authority")
    for mode in remote, again:
        mode.add_argument("--faults", type=Path, help="a table of do,node,start_us,end_us, read at the end")
    for mode in *here, remote, again:
        mode.add_argument("--out", type=Path, required=True, help="the folder for the history and logs")
    return parser.parse_args()


def _named(options: argparse.Namespace) -> str:
    """The mode and options as they were given, but for the seed and this machine's paths."""
    given = re.sub(r" --(seed|out|earlier|tidewell|pki|faults|until)[ =]\S+", "", " ".join(sys.argv[1:]))
    return f"run {options.seed}: {given}"


def record(options: argparse.Namespace) -> History:
    options.out.mkdir(parents=True, exist_ok=True)
    if any(options.out.iterdir()):
        raise RuntimeError(f"{options.out} is not empty: give a new folder")
    print(_named(options), flush=True)
    tidewell = Launcher(options.tidewell, options.out.resolve())
    setup = Setup(options.seed, options.units, options.shards, options.hardware, options.agents)
    if options.mode != "remote":
        history = audit_here(tidewell, setup, options)
    else:
        stations = options.iec104.split(",") if options.iec104 else []
        run = Run(tidewell, options.pki, options.nodes.split(","), stations, setup)
        run.prepare()
        run.dispatch(options.duration_s, lambda: options.until and await_true(options.until.exists, MAX_WAIT_S))
        history = run.collect()
        run.stop()
    history.save(options.out)
    return history


def main() -> int:
    options = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A full collection walks the whole history, and would stop the clocks by which notices are judged.
    gc.set_threshold(700, 10, NEVER)
    # It would warn of every write to a node that has just been killed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    try:
        history = History.load(options.out) if options.mode == "judge" else record(options)
        if options.mode in ("remote", "judge") and options.faults:
            history.spans += read_spans(options.faults)
    except (RuntimeError, OSError) as error:
        print(f"audit: {error}", file=sys.stderr)
        return 2
    sound = judge(history)
    if threads.failures:
        print(f"audit: {len(threads.failures)} of its own threads failed, so the run proves nothing", file=sys.stderr)
        return 2
    return 0 if sound else 1


if __name__ == "__main__":
    sys.exit(main())
