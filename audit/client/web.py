"""HTTPS as one identity, and the list of nodes."""
import csv
import http.client
import io
import json
import random
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ..history import NO_ANSWER, NOT_SENT, Node, now

WEB_ERRORS = (OSError, http.client.HTTPException)
MAX_IDLE_S = 8


def identity(folder: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    return context


def await_true(condition: Callable[[], object], limit_s: float) -> bool:
    deadline = now() + limit_s
    while not condition():
        if now() > deadline:
            return False
        time.sleep(0.25)
    return True


class Reply(NamedTuple):
    status: int
    body: bytes
    # When the request had been written, if it was.
    written: float = 0

    def json(self) -> Any:
        return json.loads(self.body)

    def outline(self) -> str:
        """The status, and whether an error has its cause."""
        explained = self.status < 400 or self.body.startswith(b"{") and any(map(self.json().get, ["error", "reason"]))
        return str(self.status) if explained and self.status > 0 else f"{self.status} with {self.body[:200]!r}"

    def table(self) -> list[dict[str, str]]:
        return list(csv.DictReader(io.StringIO(self.body.decode(), newline="")))


class Web:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self.tls = tls
        self.idle: dict[str, deque[tuple[float, http.client.HTTPSConnection]]] = defaultdict(deque)

    def get(self, address: str, path: str, timeout_s: float = 10) -> Reply:
        return self.ask(address, "GET", path, None, {}, timeout_s)

    def post(self, address: str, path: str, body: str | dict[str, Any] | None = None, timeout_s: float = 10) -> Reply:
        if isinstance(body, dict):
            return self.ask(address, "POST", path, json.dumps(body), {"Content-Type": "application/json"}, timeout_s)
        return self.ask(address, "POST", path, body, {"Content-Type": "text/csv"} if body else {}, timeout_s)

    def warm(self, address: str, timeout_s: float) -> Reply | None:
        """Has a connection ready for the next request, or gives the failure."""
        try:
            connection = self._connection(address, timeout_s)
        except WEB_ERRORS as error:
            return Reply(NOT_SENT, repr(error).encode())
        self.idle[address].append((now(), connection))
        return None

    def stock(self, address: str, count: int) -> None:
        """Has this many fresh connections ready, since a paused node completes no handshake."""
        for _ in range(count):
            self.idle[address].append((now(), self._open(address, 10)))

    def ask(self, address: str, method: str, path: str, body: str | None, headers: dict[str, str],
            timeout_s: float) -> Reply:
        try:
            connection = self._connection(address, timeout_s)
        except WEB_ERRORS as error:
            return Reply(NOT_SENT, repr(error).encode())
        written = 0.0
        try:
            connection.sock.settimeout(timeout_s)
            connection.request(method, path, body and body.encode(), headers)
            written = now()
            response = connection.getresponse()
            reply = Reply(response.status, response.read(), written)
        except WEB_ERRORS as error:
            connection.close()
            return Reply(NO_ANSWER, repr(error).encode(), written)
        if not response.will_close:
            self.idle[address].append((now(), connection))
        if reply.status == 307:
            there = urlsplit(response.headers["Location"])
            return self.ask(there.netloc, method, f"{there.path}?{there.query}", body, headers, timeout_s)
        return reply

    def _open(self, address: str, timeout_s: float) -> http.client.HTTPSConnection:
        connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls)
        connection.connect()
        return connection

    def _connection(self, address: str, timeout_s: float) -> http.client.HTTPSConnection:
        while True:
            try:
                since, connection = self.idle[address].pop()
            except IndexError:
                return self._open(address, timeout_s)
            if now() - since < MAX_IDLE_S:
                return connection
            connection.close()


class Directory:
    """The nodes as /v1/nodes lists them, and an administrator who asks any of them until one answers."""

    def __init__(self, addresses: list[str], admin: Web) -> None:
        self.admin = admin
        self.http = dict(enumerate(addresses))
        self.mqtt: list[str] = []
        self.known: dict[int, Node] = {}

    def any(self) -> str:
        return random.choice(list(self.http.values()))

    def refresh(self) -> bool:
        reply = self.admin.get(self.any(), "/v1/nodes", 2)
        if reply.status == 200:
            nodes = [node for node in reply.json()["nodes"] if node["state"] != "removed"]
            self.http = {node["id"]: f"{node['host']}:{node['http_port']}" for node in nodes}
            self.mqtt = [f"{node['host']}:{node['mqtt_port']}" for node in nodes]
            for node, mqtt in zip(nodes, self.mqtt):
                self.known.setdefault(node["id"], Node(node["id"], mqtt, now()))
        return reply.status == 200

    def insist(self, ask: Callable[[str], Reply], limit_s: float = 90) -> Reply:
        deadline = now() + limit_s
        while (reply := ask(self.any())).status in (503, NOT_SENT, NO_ANSWER) and now() < deadline:
            time.sleep(0.3)
        return reply

    def get(self, path: str) -> Reply:
        return self._ok(path, self.insist(lambda address: self.admin.get(address, path)))

    def post(self, path: str, body: str | dict[str, Any] | None = None) -> Reply:
        return self._ok(path, self.insist(lambda address: self.admin.post(address, path, body)))

    def listing(self, kind: str) -> list[dict[str, Any]]:
        return list(self.get(f"/v1/{kind}").json()[kind])

    def pool(self, name: str) -> dict[str, Any]:
        return next(each for each in self.listing("pools") if each["pool"] == name)

    def view(self, pool: str, asked: int, path: str = "/v1/status", timeout_s: float = 5) -> dict[str, Any]:
        """As one node sees it. Empty if it does not say."""
        reply = self.admin.get(self.http[asked], path, timeout_s)
        views = reply.json()["pools"] if reply.status == 200 else []
        return next((view for view in views if view["pool"] == pool), {})

    def coordinator(self, pool: str, asked: int) -> int | None:
        return self.view(pool, asked, timeout_s=1).get("coordinator")

    def all_ready(self) -> bool:
        return all(self.admin.get(address, "/v1/ready", 2).status == 200 for address in self.http.values())

    @staticmethod
    def _ok(path: str, reply: Reply) -> Reply:
        if reply.status != 200:
            raise RuntimeError(f"{path}: {reply}")
        return reply
