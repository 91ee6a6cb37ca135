#!/usr/bin/env python3
"""Checks the five promises for one pool of agents, a quick cloud and a slow cloud, on real processes, in seven minutes.

The target first moves, and then stands beyond what the quick units can give, so that the slow ones take a load. Under
that load the coordinator is paused, and its successor is killed. At the end two nodes of three are killed. It exits
with 1 if a promise is broken, a target is falsely told as met, or a cloud's energy is outside the bounds of its pay.
"""
from __future__ import annotations

import argparse
import bisect
import collections
import contextlib
import csv
import datetime
import gzip
import io
import itertools
import json
import math
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from trial import BAND, DEADLINE_S, HERE, PERIOD_S, Trial, ask, background

POOL = "/v1/pools/p01"
EACH, SOLD_KW, HIGH_KW = 30, 360, 330
MOVING_S, HIGH_S, FAULTS_S, END_S = 10, 40, 215, 275
SLOW_FILE = {"maker: mock": "maker: slow", "timer_s: 15": "timer_s: 600\nwrite_delay_ms: 15000\nwrites_per_day: 288",
             "every_ms: 500": "every_ms: 20000"}
Rows = list[dict[str, str]]


def rows(text: str) -> Rows:
    return list(csv.DictReader(io.StringIO(text)))


def stamp(row: dict[str, str]) -> tuple[int, int]:
    return int(row["epoch"]), int(row["revision"])


def follows(written: list[float], commanded: list[float]) -> bool:
    """Whether each load that was written is a command of the record, in the record's order. A release needs none."""
    left = iter(commanded)
    return all(any(abs(watts - each) < 1 for each in left) for watts, _ in itertools.groupby(filter(None, written)))


class Mixed(Trial):
    """Times are seconds of the wall clock, which the simulator's files have too."""

    def __init__(self, options: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(options, folder, stack)
        self.clouds = {"mock": options.port, "slow": options.port + 1}
        self.cloud_kw: dict[str, list[tuple[float, float]]] = {maker: [] for maker in self.clouds}
        self.epochs: dict[int, int] = {}  # of the accepted targets, by seq
        self.warned_s: dict[int, float] = {}  # when each seq had its first notice

    def enrol(self) -> None:
        header = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh"
        agents = [f"a{number},p01,own,direct,5,5,100" for number in range(1, EACH + 1)]
        fleet = f"{header},id,reading_every_ms,writes_per_day,command_delay_ms\n" + "".join(
            [f"{row},none,0,0,0\n" for row in agents]
            + [f"{maker}{number},p01,{maker},cloud,5,5,100,b{number},{limits}\n" for number in range(1, EACH + 1)
               for maker, limits in (("mock", "0,0,0"), ("slow", "20000,288,16000"))])
        pools, example = f"pool,sold_kw\np01,{SOLD_KW}\n", (HERE / "maker.yaml").read_text()
        files = {"batteries.csv": fleet, "pools.csv": pools, "targets.csv": "at_s,pool,target_kw\n0,p01,0\n",
                 "agents.csv": f"{header},sim_drops_per_h\n" + "".join(f"{row},0\n" for row in agents),
                 "agents.yaml": "{name: agents, seed: 1, duration_s: 900, nodes: 3, replicas: 3, pools: pools.csv,"
                                " fleet: agents.csv, targets: targets.csv}",
                 "client-secret.txt": (HERE / "client-secret.txt").read_text()}
        for maker, port in self.clouds.items():
            files[f"{maker}.yaml"] = example.replace("7500", str(port))
        for quick, slow in SLOW_FILE.items():
            files["slow.yaml"] = files["slow.yaml"].replace(quick, slow)
        for name, text in files.items():
            (self.folder / name).write_text(text)
        self.post(pools, fleet)

    def start_units(self) -> subprocess.Popen[bytes]:
        nodes = "--nodes=" + ",".join(f"127.0.0.1:{port + 5}" for port in self.http)
        for maker, port in self.clouds.items():
            slowly = ["--read-every-s=19", "--write-delay-s=15"] if maker == "slow" else []
            self.start(f"cloud-{maker}", sys.executable, str(HERE / "cloud.py"), f"--port={port}",
                       f"--batteries={EACH}", "--keep-writes", *slowly)
            self.start(maker, *self.options.tidewell, "gateway", f"{maker}.yaml", f"--journal={maker}", nodes)
        return self.start("agents", *self.options.tidewell, "simulate", "agents.yaml", nodes, "--free-running",
                          "--out=agents")

    def offer(self, seq: int, port: int) -> bool:
        due_s, kw = self.targets[seq - 1]
        target = {"seq": seq, "target_kw": kw, "age_ms": round(1e3 * (time.time() - due_s))}
        if answer := ask(port, f"{POOL}/targets", json.dumps(target)):
            self.epochs[seq] = json.loads(answer)["epoch"]
        return bool(answer)

    def operate(self) -> None:
        def offer_to_all(seq: int) -> None:
            for port in itertools.islice(itertools.cycle(self.http), 6):
                if seq not in self.epochs:
                    background(self.offer, seq, port)
                    time.sleep(0.25)

        began_s = time.time()
        for step in itertools.takewhile(lambda _: not self.resting, itertools.count()):
            at_s = step * PERIOD_S
            time.sleep(max(0, began_s + at_s - time.time()))
            kw = 0 if at_s < MOVING_S or at_s >= END_S else HIGH_KW if at_s >= HIGH_S else 100 + 20 * math.sin(step / 3)
            self.targets.append((began_s + at_s, round(kw, 1)))
            background(offer_to_all, len(self.targets))

    def meter(self) -> None:
        while True:
            for maker, port in self.clouds.items():
                if answer := ask(port, "/truth"):
                    self.cloud_kw[maker].append((time.time(), json.loads(answer)["kw"]))
            time.sleep(0.05)

    def hear(self, kind: str, seq: int) -> None:
        super().hear(kind, seq)
        if kind in ("short", "unconfirmed"):
            self.warned_s.setdefault(seq, time.time())

    def coordinator(self) -> int:
        return int(self.status()["coordinator"])

    def status(self) -> dict[str, Any]:
        return dict(*json.loads(self.fetch("/v1/status"))["pools"])

    def fetch(self, path: str) -> str:
        give_up_s = time.monotonic() + 90
        for port in itertools.cycle(self.http):
            if (answer := ask(port, path)) is not None:
                break
            assert time.monotonic() < give_up_s, f"no node gives {path}"
            time.sleep(0.5)
        return (answer or b"").decode()

    def suffer(self, nodes: list[subprocess.Popen[bytes]]) -> None:
        paused = nodes[self.coordinator()]
        paused.send_signal(signal.SIGSTOP)
        time.sleep(10)
        paused.send_signal(signal.SIGCONT)
        time.sleep(10)
        killed = self.coordinator()
        nodes[killed].kill()
        time.sleep(10)
        nodes[killed] = self.start_node(killed)

    def minority_refuses(self, nodes: list[subprocess.Popen[bytes]]) -> bool:
        """Its target is one that no unit may ever be sent."""
        left = self.coordinator()
        others = [node for node in range(len(nodes)) if node != left]
        for node in others:
            nodes[node].kill()
        time.sleep(3)
        self.targets.append((time.time(), -HIGH_KW))
        refuses = not self.offer(len(self.targets), self.http[left])
        for node in others:
            nodes[node] = self.start_node(node)
        return refuses

    def run(self) -> bool:
        nodes = [self.start_node(node) for node in range(len(self.http))]
        self.enrol()
        agents = self.start_units()
        while self.status().get("answering") != 3 * EACH:
            assert agents.poll() is None, (self.folder / "agents.log").read_text()
            time.sleep(1)
        for port in self.http:
            background(self.listen, port)
        background(self.meter)
        background(self.operate)
        time.sleep(FAULTS_S)
        self.suffer(nodes)
        time.sleep(END_S + 70 - (time.time() - self.targets[0][0]))
        troubles, self.resting = self.status()["suspects"], True
        time.sleep(25)
        refuses = self.minority_refuses(nodes)
        commands = rows(self.fetch(f"{POOL}/settlement.csv?seal=true"))
        agents.send_signal(signal.SIGTERM)
        agents.wait()
        findings = self.judge(commands, refuses) | {"no unit is listed as faulty": not troubles}
        for finding, kept in findings.items():
            print("kept  " if kept else "BROKEN", finding)
        return all(findings.values())

    def history(self, folder: str) -> Rows:
        return rows(gzip.decompress((self.folder / "agents" / folder / "part-0.csv.gz").read_bytes()).decode())

    def judge(self, commands: Rows, refuses: bool) -> dict[str, bool]:
        revisions = [row for row in rows(self.fetch(f"{POOL}/revisions.csv")) if row["carried_on"] != "true"]
        firsts = {int(row["seq"]): row for row in revisions if row["revision"] == "0"}
        return {
            f"1: all {len(self.epochs)} accepted targets are in the record": all(
                seq in firsts and (int(firsts[seq]["epoch"]), float(firsts[seq]["target_kw"]))
                == (epoch, self.targets[seq - 1][1]) for seq, epoch in self.epochs.items()),
            **self.judge_order(commands),
            **self.judge_power(firsts),
            **self.judge_record(commands),
            "5: a minority refuses a target, and it never takes effect": refuses and len(self.targets) not in firsts,
            **self.judge_pay(),
        }

    def judge_order(self, commands: Rows) -> dict[str, bool]:
        applied = sorted((row for row in self.history("commands") if row["outcome"] == "applied"),
                         key=lambda row: int(row["handled_us"]))
        tokens = [int(row["token"]) for row in applied]
        stamps, commanded = collections.defaultdict(list), collections.defaultdict(list)
        for row in applied:
            stamps[row["unit"]].append(stamp(row))
        for row in sorted(commands, key=stamp):
            commanded[row["unit"]].append(float(row["setpoint_w"]))
        writes = {maker + battery[1:]: written for maker, port in self.clouds.items()
                  for battery, written in json.loads(ask(port, "/writes") or "{}").items()}
        slow_writes = [len(written) for unit, written in writes.items() if unit.startswith("slow")]
        return {
            f"2: agents applied {len(applied)} commands in order, under {len(set(tokens))} rising tokens":
                tokens == sorted(tokens) and len(set(tokens)) >= 3
                and all(each == sorted(set(each)) for each in stamps.values()),
            f"2: the clouds got {sum(map(len, writes.values()))} writes, in the record's order":
                len(writes) == 2 * EACH and all(follows(written, commanded[unit]) for unit, written in writes.items()),
            f"the slow batteries got {sum(slow_writes)} writes, and none over {max(slow_writes)}":
                0 < max(slow_writes) <= 288 / 6,
        }

    def judge_power(self, firsts: dict[int, dict[str, str]]) -> dict[str, bool]:
        for row in self.history("power"):
            at_s = int(row["t_us"]) / 1e6
            self.truth.append((at_s, float(row["delivered_kw"]) + sum(
                seen[max(0, bisect.bisect(seen, (at_s, math.inf)) - 1)][1] for seen in self.cloud_kw.values())))
        missed = {seq for seq in self.epochs if not self.was_reached(seq, SOLD_KW)}
        unallocated = {seq for seq in self.epochs if seq in firsts and abs(
            float(firsts[seq]["allocated_kw"]) - self.targets[seq - 1][1]) > BAND * max(
                SOLD_KW / 10, abs(self.targets[seq - 1][1]))}
        untold = [seq for seq in sorted(missed | unallocated)
                  if self.warned_s.get(seq, math.inf) > self.targets[seq - 1][0] + DEADLINE_S]
        faulty = range(FAULTS_S // PERIOD_S, END_S // PERIOD_S)
        reached = [seq for seq in faulty if self.was_reached(seq, SOLD_KW)]
        if self.options.verbose:
            print("".join("+" if self.was_reached(seq, SOLD_KW) else "." for seq in range(1, len(self.targets))))
            print("".join(" m"[seq in self.met] for seq in range(1, len(self.targets))))
        return {
            f"3: {len(missed | unallocated)} targets were missed or not allocated, and {len(untold)} not told in time":
                not untold,
            f"{len(self.met)} targets were told as met, {len(self.met & missed)} of them falsely":
                not self.met & missed,
            f"with the slow units' load, {len(reached)} of {len(faulty)} targets were reached through the failovers":
                len(reached) >= 0.8 * len(faulty),
        }

    def judge_record(self, commands: Rows) -> dict[str, bool]:
        by_key = {(row["unit"], stamp(row)): row for row in commands}
        handled = all(by_key.get((row["unit"], stamp(row)), {}).get("setpoint_w") == row["setpoint_w"]
                      for row in self.history("commands"))
        reported = all(by_key.get((row["unit"], stamp(row)), {}).get("delivered_w") == row["delivered_w"]
                       for row in self.history("reports"))
        unheard = sum(row["outcome"] == "unheard" for row in commands)
        return {f"4: the record has each of {len(commands)} commands once, and {unheard} lack their outcome":
                len(by_key) == len(commands) and handled and reported and not unheard}

    def judge_pay(self) -> dict[str, bool]:
        days = {datetime.datetime.fromtimestamp(at_s, datetime.timezone.utc).date() for at_s, _ in self.truth}
        energy = [row for day in days for row in rows(self.fetch(f"{POOL}/energy.csv?day={day}"))]
        findings = {}
        for maker, seen in self.cloud_kw.items():
            true = sum(max(0, kw) * (next_s - at_s) for (at_s, kw), (next_s, _) in zip(seen, seen[1:])) / 3600
            low, paid, high = (sum(float(row[column]) for row in energy if row["unit"].startswith(maker))
                               for column in ("up_kwh_low", "up_kwh", "up_kwh_high"))
            findings[f"the {maker} cloud gave {true:.3f} kWh, and is paid {paid:.3f}, from {low:.3f} to {high:.3f}"] = (
                low <= true <= high)
        return findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7500, help="it takes the twenty from here")
    parser.add_argument("--tidewell", type=shlex.split, default=[str(HERE.parents[1] / "tidewell")])
    parser.add_argument("--out", type=Path, help="keeps the logs and the nodes' data in this new folder")
    parser.add_argument("--verbose", action="store_true", help="also prints each target's fate")
    parser.set_defaults(nodes=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as stack:
        if options.out:
            options.out.mkdir()
        sys.exit(not Mixed(options, options.out or Path(temporary), stack).run())


if __name__ == "__main__":
    main()
