"""Revokes an operator and a node, as docs/operating/security.md describes."""
import shutil
import time
from functools import partial

from ..client.web import Reply, Web, await_true
from ..history import NO_ANSWER
from ..run import Run
from .cluster import Cluster

# A node looks at its folder once a second.
REVOCATION_S = 5


def revoke(cluster: Cluster, run: Run) -> None:
    """The second operator has connections open, and is revoked. The first is not."""
    def replies(web: Web) -> dict[int, Reply]:
        return {node: web.get(address, "/v1/status") for node, address in run.nodes.http.items()}

    def served(web: Web) -> list[int]:
        return [node for node, reply in replies(web).items() if reply.status == 200]

    def after_restart(question: str, web: Web, expected: list[int]) -> None:
        """A kept connection may have died with its node, and so hides the answer. A new one is what is judged."""
        kept, new = replies(web), replies(Web(web.tls))
        told = {node: [reply.outline() for reply in (kept[node], new[node])] for node in nodes}
        probe(f"{question} (the replies on a kept and on a new connection: {told})", expected,
              [node for node in nodes if new[node].status == 200])
        probe(f"{question}, on a kept connection", [], [
            node for node in nodes if (kept[node].status == 200) != (node in expected)
            and (node, kept[node].status) != (nodes[0], NO_ANSWER)])

    def hand_out(name: str) -> None:
        for node in nodes:
            shutil.copy(run.pki / name, run.pki / f"node-{node}/crl.pem")

    def status_fails(node: int) -> bool:
        return run.tidewell.run("status", "--node", run.nodes.http[node], "--tls", run.pki / "admin") == 2

    probe, nodes = partial(run.history.probe, "revoked"), list(run.nodes.http)
    probe("nodes that serve an operator", nodes, served(run.operators.second))
    shutil.copy(run.pki / "authority/crl.pem", run.pki / "older.pem")
    run.tidewell.must("pki", "revoke", run.pki, "operator", run.operator_names[1])
    hand_out("authority/crl.pem")
    await_true(lambda: not served(run.operators.second), REVOCATION_S)
    probe("nodes that serve it once it is revoked", [], served(run.operators.second))

    hand_out("older.pem")
    probe("nodes that serve the other", nodes, served(run.operators.first))
    cluster.kill(nodes[:1])
    cluster.start(nodes[0])
    time.sleep(REVOCATION_S)
    run.await_ready()
    after_restart("nodes that serve it after an older list and a restart", run.operators.second, [])
    after_restart("nodes that still serve the other", run.operators.first, nodes)

    run.tidewell.must("pki", "revoke", run.pki, "node", nodes[0])
    probe("whether a command refuses a revoked node, and another", [True, False], [*map(status_fails, nodes[:2])])
