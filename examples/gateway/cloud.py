#!/usr/bin/env python3
"""A mock of a maker's cloud, with OAuth2, pages, batches and a rate limit. It serves maker.yaml, on loopback only."""
from __future__ import annotations

import argparse
import base64
import collections
import contextlib
import dataclasses
import http.server
import json
import math
import random
import secrets
import threading
import time
import urllib.parse
from typing import Any

CLIENT, TOKEN_LIFE_S, PAGE, RATED_W = b"tidewell:not-a-secret", 60, 1_000, 5_000


@dataclasses.dataclass
class Battery:
    """It stands idle without a setpoint, and is always half full."""

    setpoint_w: float = 0
    until_s: float = 0
    shown_w: float = 0
    written_w: list[float] = dataclasses.field(default_factory=list)

    def watts(self) -> float:
        return self.setpoint_w if time.monotonic() < self.until_s else 0

    def follow(self, setpoint_w: float, seconds: float) -> None:
        self.setpoint_w, self.until_s = setpoint_w, time.monotonic() + seconds


class Cloud(http.server.ThreadingHTTPServer):
    request_queue_size = 128
    keeps_writes = False

    def __init__(self, port: int, count: int, per_minute: int, read_every_s: float, write_delay_s: float) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.batteries = {f"b{number}": Battery() for number in range(1, count + 1)}
        self.ids, self.per_minute, self.lock = list(self.batteries), per_minute, threading.Lock()
        self.read_every_s, self.write_delay_s, self.read_s = read_every_s, write_delay_s, -math.inf
        self.token_ends_s: dict[str, float] = {}
        self.asked_s: collections.deque[float] = collections.deque()

    def within_rate(self) -> bool:
        with self.lock:
            while self.asked_s and self.asked_s[0] < time.monotonic() - 60:
                self.asked_s.popleft()
            if allowed := len(self.asked_s) < self.per_minute:
                self.asked_s.append(time.monotonic())
            return allowed

    def page(self, start: int) -> dict[str, Any]:
        """Power is in kW, and positive for charging."""
        if start == 0 and time.monotonic() >= self.read_s + self.read_every_s:
            self.read_s = time.monotonic()
            for battery in self.batteries.values():
                battery.shown_w = random.gauss(battery.watts(), 3)
        return {"next": str(start + PAGE) if start + PAGE < len(self.ids) else None, "data": [
            {"id": name, "online": True, "soc": 0.5, "kw": round(-self.batteries[name].shown_w) / 1e3}
            for name in self.ids[start:start + PAGE]]}

    def command(self, commands: list[dict[str, Any]]) -> dict[str, Any]:
        for each in commands:
            if battery := self.batteries.get(each["id"]):
                write = max(-RATED_W, min(-1e3 * each.get("kw", 0), RATED_W)), each.get("seconds", 0)
                if self.keeps_writes:
                    battery.written_w.append(write[0])
                if self.write_delay_s:
                    threading.Timer(random.uniform(0.1, 1) * self.write_delay_s, battery.follow, write).start()
                else:
                    battery.follow(*write)
        return {"failed": [each["id"] for each in commands if each["id"] not in self.batteries]}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Cloud

    def serve(self) -> None:
        body, url = self.rfile.read(int(self.headers.get("Content-Length", 0))), urllib.parse.urlparse(self.path)
        scheme, _, credential = self.headers.get("Authorization", "").partition(" ")
        if url.path == "/truth":
            self.answer(200, {"kw": sum(battery.watts() for battery in self.server.batteries.values()) / 1e3})
        elif url.path == "/writes":
            self.answer(200, {name: battery.written_w for name, battery in self.server.batteries.items()})
        elif url.path == "/token" and (scheme, credential.encode()) == ("Basic", base64.b64encode(CLIENT)):
            self.server.token_ends_s[token := secrets.token_hex()] = time.monotonic() + TOKEN_LIFE_S
            self.answer(200, {"access_token": token, "token_type": "Bearer", "expires_in": TOKEN_LIFE_S})
        elif self.server.token_ends_s.get(credential, 0) < time.monotonic():
            self.answer(401, {})
        elif not self.server.within_rate():
            self.answer(429, {})
        elif url.path == "/v1/batteries":
            self.answer(200, self.server.page(int(urllib.parse.parse_qs(url.query).get("cursor", ["0"])[0])))
        elif url.path == "/v1/commands":
            self.answer(200, self.server.command(json.loads(body)["commands"]))
        else:
            self.answer(404, {})

    do_GET = do_POST = serve

    def answer(self, status: int, content: dict[str, Any]) -> None:
        body = json.dumps(content).encode()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            if status == 429:
                self.send_header("Retry-After", "2")
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, format: str, *_: Any) -> None:
        pass


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7500)
    parser.add_argument("--batteries", type=int, default=8, help="their ids are b1, b2 and so on")
    parser.add_argument("--requests-per-minute", type=int, default=3_000)
    parser.add_argument("--read-every-s", type=float, default=0, help="it shows the same readings for so long")
    parser.add_argument("--write-delay-s", type=float, default=0, help="a write takes up to so long, in any order")
    parser.add_argument("--keep-writes", action="store_true", help="lists every battery's setpoints at /writes")
    options = parser.parse_args()
    Cloud.keeps_writes = options.keep_writes
    with contextlib.suppress(KeyboardInterrupt):
        Cloud(options.port, options.batteries, options.requests_per_minute, options.read_every_s,
              options.write_delay_s).serve_forever()
