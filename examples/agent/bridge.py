#!/usr/bin/env python3
"""The agent of a battery that only its maker's web API can reach. Replace Cloud's two requests with that API's.

It takes the options of agent.py too. docs/operating/sites.md says what such a unit can and cannot do.
"""
from __future__ import annotations

import argparse
import json
import threading
import time
import urllib.request

import agent
import unit_pb2 as pb

POLL_S, TIMEOUT_S, OVERDUE_MS = 0.25, 1.0, 3_000


class Cloud(agent.Battery):
    """Polls in the background, and answers from the last reading."""

    def __init__(self, url: str, limit_w: int, revert_ms: int, command_delay_ms: int) -> None:
        super().__init__(limit_w)
        self.url, self.revert_ms, self.command_delay_ms = url, revert_ms, command_delay_ms
        self.last: tuple[dict[str, float], int] = {}, -OVERDUE_MS
        threading.Thread(target=self.poll, daemon=True).start()

    def poll(self) -> None:
        while True:
            with agent.going_on("poll the cloud"), urllib.request.urlopen(self.url, timeout=TIMEOUT_S) as answer:
                self.last = json.load(answer), agent.clock_ms()
            time.sleep(POLL_S)

    def steer(self, setpoint_w: int) -> None:
        body = json.dumps({"setpoint_w": setpoint_w}).encode()
        request = urllib.request.Request(self.url, body, {"Content-Type": "application/json"}, method="PUT")
        urllib.request.urlopen(request, timeout=TIMEOUT_S).close()

    def delivered_joules(self) -> float:
        reading, read_ms = self.last
        if agent.clock_ms() - read_ms >= OVERDUE_MS:
            raise TimeoutError("the cloud has given no reading lately")
        return reading["delivered_j"]

    def readings(self) -> pb.Report:
        reading, read_ms = self.last
        if (age_ms := agent.clock_ms() - read_ms) >= OVERDUE_MS:
            return pb.Report()
        return pb.Report(delivered_w=round(reading["delivered_w"]), meter_age_ms=age_ms, meter_span_ms=0, baseline_w=0,
                         charge_pct=round(reading["charge_pct"]),
                         discharge_limit_w=self.limit_w, charge_limit_w=self.limit_w)


def revert_ms(text: str) -> int:
    return agent.NEVER if text == "never" else millis(text)


def millis(text: str) -> int:
    if not 0 <= int(text) < agent.NEVER:
        raise ValueError(text)
    return int(text)


def main() -> None:
    parser = agent.arguments(__doc__)
    parser.add_argument("--url", required=True, help="the battery's address in the maker's API")
    parser.add_argument("--revert-ms", required=True, type=revert_ms,
                        help="how long the battery keeps a setpoint after the last request, or never")
    parser.add_argument("--command-delay-ms", required=True, type=millis,
                        help="the longest that a setpoint takes from here to the battery")
    options: argparse.Namespace = parser.parse_args()
    agent.serve(Cloud(options.url, options.limit_w, options.revert_ms, options.command_delay_ms), options)


if __name__ == "__main__":
    main()
