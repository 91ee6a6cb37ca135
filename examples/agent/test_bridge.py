"""test_bridge.py FOLDER PORT... -- TIDEWELL...: kills bridges whose batteries keep their setpoints.

Three nodes run on the nine ports, from the command TIDEWELL. Each of two pools has six batteries behind a mock cloud,
and a steady target. In one pool a battery keeps a setpoint for a minute, and in the other for ever.
"""
from __future__ import annotations

import contextlib
import dataclasses
import http.server
import json
import math
import random
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

TIMERS_S = {"minute": 60.0, "ever": math.inf}
UNITS, KILLED, TARGET_KW, BAND_KW, PERIOD_S, DEADLINE_S, PATIENCE_S = 6, 2, 30.0, 0.9, 2.0, 4.0, 120.0


@dataclasses.dataclass
class Battery:
    timer_s: float
    setpoint_w: float = 0
    written_s: float = 0
    joules: float = 0

    def watts(self) -> float:
        return self.setpoint_w if time.monotonic() < self.written_s + self.timer_s else 0


batteries = {f"{pool}-{number}": Battery(timer_s) for pool, timer_s in TIMERS_S.items() for number in range(UNITS)}
true_kw: dict[str, list[tuple[float, float]]] = {pool: [] for pool in TIMERS_S}
due_s: dict[int, float] = {}
verdicts: list[dict[str, Any]] = []


class Cloud(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        battery = batteries[self.path[1:]]
        self.answer({"delivered_w": battery.watts() + random.gauss(0, 10), "delivered_j": battery.joules,
                     "charge_pct": 50})

    def do_PUT(self) -> None:
        battery = batteries[self.path[1:]]
        battery.setpoint_w = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["setpoint_w"]
        battery.written_s = time.monotonic()
        self.answer({})

    def answer(self, body: dict[str, float]) -> None:
        with contextlib.suppress(OSError):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_: Any) -> None:
        pass


def meter() -> None:
    last_s = time.monotonic()
    while True:
        time.sleep(0.05)
        seconds, last_s = time.monotonic() - last_s, time.monotonic()
        for battery in batteries.values():
            battery.joules += battery.watts() * seconds
        for pool, samples in true_kw.items():
            samples.append((last_s, sum(batteries[f"{pool}-{number}"].watts() for number in range(UNITS)) / 1e3))


def post(port: str, path: str, kind: str, body: str) -> bool:
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", body.encode(), {"Content-Type": kind})
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=5):
        return True
    return False


def operate(ports: list[str]) -> None:
    def offer(pool: str, seq: int) -> None:
        for port in ports:
            target = {"seq": seq, "target_kw": TARGET_KW, "age_ms": round(1e3 * (time.monotonic() - due_s[seq]))}
            if post(port, f"pools/{pool}/targets", "application/json", json.dumps(target)):
                return

    while True:
        due_s[seq := len(due_s) + 1] = time.monotonic()
        for pool in TIMERS_S:
            background(offer, pool, seq)
        time.sleep(PERIOD_S)


def listen(port: str) -> None:
    while True:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/verdicts") as stream:
            for line in stream:
                if line.startswith(b"data:") and "seq" in (verdict := json.loads(line[5:])):
                    verdicts.append(verdict)
        time.sleep(0.2)


def background(task: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, daemon=True).start()


def wait_for(what: str, happened: Callable[[], bool]) -> None:
    end_s = time.monotonic() + PATIENCE_S
    while not happened():
        assert time.monotonic() < end_s, f"waited in vain for {what}"
        time.sleep(0.5)


def told(pool: str, kind: str, from_s: float, until_s: float = math.inf) -> list[int]:
    """The targets of that time which have such a verdict. One that only awaits meters is left out."""
    return sorted({each["seq"] for each in list(verdicts) if each["pool"] == pool and each["kind"] == kind
                   and not each.get("awaiting_meters") and from_s <= due_s[each["seq"]] < until_s})


def kw_between(pool: str, from_s: float, until_s: float) -> list[float]:
    return [kw for at_s, kw in list(true_kw[pool]) if from_s <= at_s <= until_s]


def was_reached(pool: str, seq: int) -> bool:
    samples = kw_between(pool, due_s[seq], due_s[seq] + DEADLINE_S)
    return min(samples) <= TARGET_KW + BAND_KW and max(samples) >= TARGET_KW - BAND_KW


def run(folder: Path, ports: list[str], tidewell: list[str], stack: contextlib.ExitStack) -> None:
    def start(name: str, *command: str) -> subprocess.Popen[bytes]:
        log = stack.enter_context((folder / f"{name}.log").open("ab"))
        process = stack.enter_context(subprocess.Popen(command, cwd=folder, stdout=log, stderr=log))
        stack.callback(process.kill)
        return process

    def start_nodes() -> list[subprocess.Popen[bytes]]:
        return [start(f"node{number}", *tidewell, "node", f"node{number}.yaml") for number in range(3)]

    def start_bridge(unit: str) -> subprocess.Popen[bytes]:
        return start(unit, sys.executable, "-B", str(Path(__file__).resolve().with_name("bridge.py")),
                     "--nodes=" + ",".join(f"127.0.0.1:{port}" for port in ports[6:]), f"--unit={unit}",
                     f"--pool={unit.split('-')[0]}", f"--journal={unit}.journal", "--limit-w=10000",
                     f"--url=http://127.0.0.1:{cloud.server_port}/{unit}", "--command-delay-ms=100",
                     "--revert-ms=" + ("60000" if unit.startswith("minute") else "never"))

    members = [{"id": number, "host": "127.0.0.1", "peer_port": int(ports[number]), "http_port": int(ports[3 + number]),
                "mqtt_port": int(ports[6 + number])} for number in range(3)]
    for number in range(3):
        (folder / f"node{number}.yaml").write_text(
            json.dumps({"node": number, "data": f"data{number}", "nodes": members}))
    nodes, cloud = start_nodes(), http.server.ThreadingHTTPServer(("127.0.0.1", 0), Cloud)
    background(cloud.serve_forever)
    background(meter)
    pools = "pool,sold_kw,unfenced_kw\nminute,40,0\never,40,60\n"
    wait_for("the pools", lambda: post(ports[3], "pools", "text/csv", pools))
    fleet = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n" + "".join(
        f"{unit},{unit.split('-')[0]},acme,direct,10,10,200\n" for unit in batteries)
    wait_for("the units", lambda: post(ports[3], "units", "text/csv", fleet))
    bridges = {unit: start_bridge(unit) for unit in batteries}
    for port in ports[3:6]:
        background(listen, port)
    background(operate, ports[3:6])
    wait_for("three targets to be met", lambda: all(len(told(pool, "met", 0)) >= 3 for pool in TIMERS_S))

    loaded = {pool: sorted((unit for unit in batteries if unit.startswith(pool)),
                           key=lambda unit: -batteries[unit].watts())[:KILLED] for pool in TIMERS_S}
    for unit in loaded["minute"] + loaded["ever"]:
        bridges[unit].kill()
    killed_s = time.monotonic()
    time.sleep(25)
    stopped_s = time.monotonic()
    for node in nodes:
        node.kill()
        node.wait()
    start_nodes()
    wait_for("a met once the timers have run out", lambda: bool(told("minute", "met", killed_s + PERIOD_S)))
    back_s = time.monotonic()
    for unit in loaded["ever"]:
        start_bridge(unit)
    wait_for("a met once the bridges are back", lambda: bool(told("ever", "met", back_s)))

    for pool, kept_until_s in ("minute", killed_s + 55), ("ever", back_s - DEADLINE_S):
        met, most_kw = told(pool, "met", 0), max(kw_between(pool, killed_s, kept_until_s))
        alarms = told(pool, "unconfirmed", killed_s, kept_until_s)
        print(f"{pool}: {len(met)} met, {len(alarms)} alarms, at most {most_kw:.1f} kW after the kill")
        assert not [seq for seq in met if not was_reached(pool, seq)], f"{pool} has a false met"
        assert not told(pool, "met", killed_s + PERIOD_S, kept_until_s), f"{pool} has a met that nothing showed"
        assert told(pool, "unconfirmed", killed_s, stopped_s), f"{pool} has no alarm"
        assert most_kw < 1.15 * TARGET_KW, f"{pool} delivered a kept load twice"
    with urllib.request.urlopen(f"http://127.0.0.1:{ports[3]}/v1/pools/ever/roster.csv") as roster:
        assert roster.read().count(b",never,100\n") == UNITS, "the record lacks the stated times"


if __name__ == "__main__":
    with contextlib.ExitStack() as processes:
        run(Path(sys.argv[1]), sys.argv[2:11], sys.argv[12:], processes)
