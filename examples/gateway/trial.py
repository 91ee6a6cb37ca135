#!/usr/bin/env python3
"""Runs nodes, cloud.py and a gateway under targets that change every 2 s, and scores them by the cloud's true power.

It prints the gateway's processor time and memory. With --faults it kills each node in turn, stops the cloud for 30 s,
and kills the gateway. It exits with 1 if a target was falsely told as met, or power stayed on at the end.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import math
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PERIOD_S, DEADLINE_S, BAND, WARM_UP_S = 2, 4, 0.03, 40


def ask(port: int, path: str, body: str | None = None, kind: str = "application/json") -> bytes | None:
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body and body.encode() or None,
                                     {"Content-Type": kind})
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=20) as answer:
        return bytes(answer.read())
    return None


def background(task: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, daemon=True).start()


class Trial:
    def __init__(self, options: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
        self.options, self.folder, self.stack = options, folder, stack
        self.http = [options.port + 10 + node for node in range(options.nodes)]
        self.targets: list[tuple[float, float]] = []  # by seq less one: when it was due, and its kW
        self.truth: list[tuple[float, float]] = []
        self.met: set[int] = set()
        self.resting = False

    def start(self, name: str, *command: str) -> subprocess.Popen[bytes]:
        log = self.stack.enter_context((self.folder / f"{name}.log").open("ab"))
        process = self.stack.enter_context(subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log))
        self.stack.callback(process.kill)
        return process

    def start_node(self, node: int) -> subprocess.Popen[bytes]:
        members = [{"id": each, "host": "127.0.0.1", "peer_port": port - 5, "http_port": port, "mqtt_port": port + 5}
                   for each, port in enumerate(self.http)]
        (self.folder / f"{node}.yaml").write_text(json.dumps({"node": node, "data": f"data{node}", "nodes": members}))
        return self.start(f"node{node}", *self.options.tidewell, "node", f"{node}.yaml")

    def start_gateway(self) -> subprocess.Popen[bytes]:
        return self.start("gateway", *self.options.pin, *self.options.tidewell, "gateway", "maker.yaml",
                          "--journal=journal", "--nodes=" + ",".join(f"127.0.0.1:{port + 5}" for port in self.http))

    def enrol(self) -> None:
        fleet = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,id\n" + "".join(
            f"u{number},p01,mock,cloud,5,5,100,b{number}\n" for number in range(1, self.options.units + 1))
        (self.folder / "batteries.csv").write_text(fleet)
        (self.folder / "client-secret.txt").write_text((HERE / "client-secret.txt").read_text())
        (self.folder / "maker.yaml").write_text(
            (HERE / "maker.yaml").read_text().replace("7500", str(self.options.port)))
        self.post(f"pool,sold_kw\np01,{3 * self.options.units}\n", fleet)

    def post(self, pools: str, fleet: str) -> None:
        for path, table in ("pools", pools), ("units?ignore=id", fleet):
            give_up_s = time.monotonic() + 120
            while ask(self.http[0], "/v1/" + path, table, "text/csv") is None:
                assert time.monotonic() < give_up_s, f"the {path} were not enrolled"
                time.sleep(1)

    def operate(self) -> None:
        def offer(seq: int) -> None:
            due_s, kw = self.targets[seq - 1]
            for port in self.http:
                target = {"seq": seq, "target_kw": kw, "age_ms": round(1e3 * (time.monotonic() - due_s))}
                if ask(port, "/v1/pools/p01/targets", json.dumps(target)):
                    return

        while True:
            step = len(self.targets) - len(self.targets) % self.options.repeats
            kw = 0 if self.resting else round(self.options.units * (1.5 + math.sin(step / 10)), 1)
            self.targets.append((time.monotonic(), kw))
            background(offer, len(self.targets))
            time.sleep(PERIOD_S)

    def meter(self) -> None:
        while True:
            if answer := ask(self.options.port, "/truth"):
                self.truth.append((time.monotonic(), json.loads(answer)["kw"]))
            time.sleep(0.1)

    def listen(self, port: int) -> None:
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/verdicts") as lines:
                for line in lines:
                    verdict: dict[str, Any] = json.loads(line[5:]) if line.startswith(b"data:") else {}
                    if "seq" in verdict:
                        self.hear(verdict["kind"], verdict["seq"])
            time.sleep(0.2)

    def hear(self, kind: str, seq: int) -> None:
        if kind == "met":
            self.met.add(seq)

    def was_reached(self, seq: int, sold_kw: float = 0) -> bool | None:
        """None if the cloud was stopped. Between two looks the power passed all values between theirs."""
        due_s, kw = self.targets[seq - 1]
        seen = [each for at_s, each in self.truth if due_s <= at_s <= due_s + DEADLINE_S]
        band_kw = BAND * max(abs(kw), sold_kw / 10)
        return min(seen) <= kw + band_kw and max(seen) >= kw - band_kw if seen else None

    def run(self) -> bool:
        nodes = [self.start_node(node) for node in range(self.options.nodes)]
        cloud = self.start("cloud", sys.executable, str(HERE / "cloud.py"), f"--port={self.options.port}",
                           f"--batteries={self.options.units}")
        self.enrol()
        gateway = self.start_gateway()
        for port in self.http:
            background(self.listen, port)
        background(self.meter)
        background(self.operate)
        time.sleep(WARM_UP_S)
        first, used_s = len(self.targets) + 1, cpu_seconds(gateway)
        time.sleep(self.options.seconds)
        peak = next(line for line in Path(f"/proc/{gateway.pid}/status").read_text().splitlines() if "VmHWM" in line)
        print(f"gateway: {(cpu_seconds(gateway) - used_s) / self.options.seconds:.2f} cores, "
              f"at most {int(peak.split()[1]) // 1024} MB")
        if self.options.faults:
            for node in range(self.options.nodes):
                nodes[node].kill()
                time.sleep(10)
                nodes[node] = self.start_node(node)
                time.sleep(20)
            for event, seconds in (signal.SIGSTOP, 30), (signal.SIGCONT, 30):
                cloud.send_signal(event)
                time.sleep(seconds)
            gateway.kill()
            time.sleep(3)
            self.start_gateway()
            time.sleep(40)
        seqs, self.resting = range(first, len(self.targets) + 1), True
        time.sleep(12)
        false = [seq for seq in seqs if seq in self.met and self.was_reached(seq) is False]
        print(f"{len(seqs)} targets: {sum(bool(self.was_reached(seq)) for seq in seqs)} reached, "
              f"{len(self.met.intersection(seqs))} told as met, {len(false)} of them falsely. "
              f"{self.truth[-1][1]:.1f} kW at the end")
        if self.options.verbose:
            print("".join("?.+"[(self.was_reached(seq) is not None) + bool(self.was_reached(seq))] for seq in seqs))
            print("".join(" m"[seq in self.met] for seq in seqs))
            print((self.folder / "gateway.log").read_text())
        return not false and abs(self.truth[-1][1]) < BAND * self.options.units


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--units", type=int, default=200)
    parser.add_argument("--nodes", type=int, default=3, choices=(1, 3))
    parser.add_argument("--seconds", type=int, default=60, help="how long it is measured, before any fault")
    parser.add_argument("--repeats", type=int, default=1, help="how often each target is sent before it changes")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--port", type=int, default=7500, help="it takes the twenty from here")
    parser.add_argument("--tidewell", type=shlex.split, default=[str(HERE.parents[1] / "tidewell")])
    parser.add_argument("--pin", type=shlex.split, default=[], help="goes before the gateway, as 'taskset -c 3' may")
    parser.add_argument("--verbose", action="store_true", help="also prints each target's fate, and the gateway's log")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        sys.exit(not Trial(options, Path(folder), stack).run())


if __name__ == "__main__":
    main()
