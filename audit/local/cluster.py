"""Node processes on loopback, with TLS, that reach each other only through the relays."""
import json
import os
import random
import re
import signal
import socket
import subprocess
from pathlib import Path

from ..history import Span
from ..launcher import Launcher
from .relays import Relays

HOST = "127.0.0.1"
PORTS_IN_BLOCK = 40
EXIT_S = 60
PORT_KINDS = ["peer_port", "http_port", "mqtt_port"]
ERROR = re.compile(r" ERROR |^(java|tidewell|io)\.\S*(Exception|Error)")
CAUSED = re.compile("is damaged at|File too large|which a person gave up")
MISSING_SYNCS = "folder syncs, where files are missing"
UNMENDED = "was found damaged at an earlier start"
OWN_DAMAGE = {"flipped_byte": ["syncs is damaged.", UNMENDED], "lost_syncs": [MISSING_SYNCS, UNMENDED]}


def free_ports() -> tuple[socket.socket, range]:
    """
    A block below the range that outgoing connections draw from, so that no port is taken while its node is down.
    The socket holds the block's first port, which keeps other audits out of it.
    """
    lowest, highest = map(int, os.environ.get("AUDIT_PORTS", "17000-29999").split("-"))
    while True:
        first = random.randrange(lowest, highest + 2 - PORTS_IN_BLOCK, PORTS_IN_BLOCK)
        ports = range(first + 1, first + PORTS_IN_BLOCK)
        try:
            for port in ports:
                socket.create_server((HOST, port)).close()
            return socket.create_server((HOST, first)), ports
        except OSError:
            continue


class Cluster:
    """The founders, and one spare node that joins later."""

    def __init__(self, tidewell: Launcher, pki: Path, founders: int, replicas: int, sites: int = 0) -> None:
        self.tidewell, self.sites = tidewell, sites
        self.founders = list(range(founders))
        self.spare, self.replicas = founders, replicas
        self.port_holder, block = free_ports()
        ports = iter(block)
        self.ports = {node: {kind: next(ports) for kind in PORT_KINDS} for node in [*self.founders, self.spare]}
        self.station_ports = {node: next(ports) for node in self.ports}
        self.relays = Relays({node: own["peer_port"] for node, own in self.ports.items()})
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.environments: dict[int, dict[str, str]] = {}
        for node in self.ports:
            routes = ", ".join(f'{sink}: "{address}"' for sink, address in self.relays.routes(node).items())
            joins = f"joins: {json.dumps({'host': HOST, **self.ports[node]})}\n" if node == self.spare else ""
            (tidewell.out / f"node{node}.yaml").write_text(
                f"node: {node}\ndata: data{node}\ntls: {json.dumps(str(pki / f'node-{node}'))}\nreplicas: {replicas}\n"
                f"iec104_port: {self.station_ports[node]}\n"
                f"nodes: {json.dumps([self.entry(each) for each in self.founders])}\nroutes: {{{routes}}}\n{joins}")

    def entry(self, node: int) -> dict[str, object]:
        site = {"site": f"site{node % self.sites}"} if self.sites else {}
        return {"id": node, "host": HOST, **self.ports[node], **site}

    def configure(self, line: str) -> None:
        """Before the nodes start."""
        for node in self.ports:
            with (self.tidewell.out / f"node{node}.yaml").open("a") as config:
                config.write(f"{line}\n")

    def addresses(self, kind: str) -> list[str]:
        return [f"{HOST}:{self.ports[node][kind]}" for node in self.founders]

    def data(self, node: int) -> Path:
        return self.tidewell.out / f"data{node}"

    def start(self, node: int) -> None:
        self.processes[node] = self.tidewell.start(f"node{node}", "node", self.tidewell.out / f"node{node}.yaml",
                                                   **self.environments.get(node, {}))

    def kill(self, nodes: list[int], how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait(EXIT_S)
            del self.processes[node]

    def pause(self, nodes: list[int], paused: bool) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def ended_by_themselves(self) -> dict[int, int]:
        """Gives each one's exit code."""
        return {node: code for node, process in list(self.processes.items()) if (code := process.poll()) is not None}

    def logged_errors(self, spans: list[Span]) -> list[str]:
        """But for those that name what the audit did. Only a node whose files were harmed may say so."""
        def harmed(node: int, line: str) -> bool:
            return any(words in line for span in spans if node in span.nodes
                       for words in OWN_DAMAGE.get(span.fault, []))

        return [f"{log.name}: {line}" for log in sorted(self.tidewell.out.glob("node[0-9]*.log"))
                for line in log.read_text(errors="replace").splitlines()
                if ERROR.search(line) and not CAUSED.search(line)
                and not harmed(int(log.stem.removeprefix("node")), line)]

    def kill_all(self) -> None:
        self.kill(list(self.processes))
