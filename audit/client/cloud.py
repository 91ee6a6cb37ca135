"""A maker's web API on loopback, which notes each write. Its batteries are ideal, and have a timer."""
import json
import random
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from ..history import Write, now
from .battery import Battery
from .hardware import IDEAL

RATED_W = 10_000
TIMER_S = 15
# As docs/reference/gateway.md describes an API.
DESCRIPTION = f"""requests_per_minute: 3000
timer_s: {TIMER_S}
own_control: none
read: {{path: /batteries, every_ms: 500, items: /data, id: /id, power_w: /w, charge_pct: /soc}}
set: {{path: /power, batch: 100, body: '${{items}}', item: '{{"id": ${{id}}, "w": ${{power}}}}'}}
release: {{path: /power, batch: 100, body: '${{items}}', item: '{{"id": ${{id}}}}'}}
"""


class Cloud(ThreadingHTTPServer):
    def __init__(self, port: int, units: list[str], writes: list[Write], chance: random.Random) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.batteries = {unit: Battery(IDEAL, RATED_W, now(), chance) for unit in units}
        self.writes, self.chance, self.lock = writes, chance, threading.Lock()
        self.reverts: dict[str, float] = {}
        # How long a request takes, and until when all are turned away.
        self.slow_s = self.busy_until = 0.0
        self.turned_away: list[float] = []

    def powers_w(self) -> dict[str, float]:
        with self.lock:
            for unit in [unit for unit, at in self.reverts.items() if at <= now()]:
                self.batteries[unit].steer(self.reverts.pop(unit), 0)
            return {unit: battery.power_w(now()) for unit, battery in self.batteries.items()}

    def write(self, items: list[dict[str, Any]]) -> None:
        with self.lock:
            for item in items:
                unit, watts = item["id"], round(item["w"]) if "w" in item else None
                self.writes.append(Write(unit, now(), watts))
                self.batteries[unit].steer(now(), watts or 0)
                self.reverts.pop(unit, None)
                if watts:
                    self.reverts[unit] = now() + TIMER_S

    def handle_error(self, *_: object) -> None:
        """A gateway that is killed resets its connections."""


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Cloud

    def do_GET(self) -> None:
        cloud, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if (wait_s := cloud.busy_until - now()) > 0:
            cloud.turned_away.append(now())
            return self._answer(429, {}, int(wait_s) + 1)
        time.sleep(cloud.chance.uniform(0, cloud.slow_s))
        cloud.write(json.loads(body or "[]"))
        self._answer(200, {"data": [{"id": unit, "w": round(watts + cloud.chance.gauss(0, 3)), "soc": 50}
                                    for unit, watts in cloud.powers_w().items()]})

    do_POST = do_GET

    def log_message(self, format: str, *_: Any) -> None:
        pass

    def _answer(self, status: int, content: object, retry_after_s: int = 0) -> None:
        body = json.dumps(content).encode()
        with suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            if retry_after_s:
                self.send_header("Retry-After", str(retry_after_s))
            self.end_headers()
            self.wfile.write(body)
