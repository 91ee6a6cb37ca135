"""Tries each role at what docs/operating/security.md allows it and denies it."""
import asyncio
import ssl
from pathlib import Path

from ..history import History
from .mqtt import LINK_ERRORS, Connection, dismissal
from .protobuf import fixed64, nested, uint
from .unit import Unit
from .web import Directory, Web, identity

STRANGER = "operator-audit-stranger"
WELCOME_S = 5


def try_http(pki: Path, nodes: Directory, pool: str, unit: Unit, operator: str, history: History) -> None:
    """No request here changes anything if it is let through: the target is absurd, and the rest are dry runs."""
    readers = {"admin", "viewer"}
    requests: list[tuple[str, str | dict[str, float] | None, int, set[str]]] = [
        (f"/v1/pools/{pool}/targets", {"seq": 1 << 40, "target_kw": 1e7}, 422, {operator}),
        ("/v1/units?dry_run=true", f"unit,owner\n{unit.name},Ada\n", 200, {"admin"}),
        ("/v1/pools?dry_run=true", f"pool,band_pct\n{pool},5\n", 200, {"admin"}),
        ("/v1/nodes/rebalance?dry_run=true", "", 200, {"admin"}),
        *((f"/v1/pools/{pool}/{page}", None, 200, readers | {operator})
          for page in ["revisions.csv", "notices.csv", "units", f"settlement.csv?unit={unit.name}"]),
        *((path, None, 200, readers)
          for path in ["/v1/nodes", "/v1/overview", "/metrics", f"/v1/pools/{pool}/roster.csv"])]
    for role in ["admin", "viewer", operator, STRANGER, f"maker-{unit.maker}", f"unit-{unit.name}"]:
        web = Web(identity(pki / role))
        for path, body, status, allowed in requests:
            reply = nodes.insist(lambda node: web.get(node, path) if body is None else web.post(node, path, body), 20)
            history.probe("rights", f"{role} on {path}", status if role in allowed else 403, reply.status)
    stranger = Web(identity(pki / STRANGER))
    for path in ["/v1/status", "/v1/pools", f"/v1/units/{unit.name}"]:
        reply = nodes.insist(lambda node: stranger.get(node, path), 20)
        shown = reply.status == 200 and pool.encode() in reply.body
        history.probe("rights", f"{path} shows a pool to another pool's operator", False, shown)
    old = identity(pki / "admin")
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    for name, tls in [("TLS 1.2", old), ("no certificate", ssl.create_default_context(cafile=pki / "admin/ca.pem"))]:
        reply = Web(tls).get(nodes.any(), "/v1/health")
        history.probe("rights", f"HTTP with {name} is answered", False, reply.status > 0)


def try_mqtt(pki: Path, holder: str, unit: Unit, rival: Unit, operator: str, history: History) -> None:
    """The rival is another maker's unit of the same pool. It is in bucket 0, which the holder holds."""
    for role, named, admitted in [(f"maker-{unit.maker}", rival, False), (f"unit-{unit.name}", rival, False),
                                  ("viewer", unit, False), ("admin", unit, False), (operator, unit, False),
                                  (f"maker-{unit.maker}", unit, True), (f"unit-{unit.name}", unit, True)]:
        got = asyncio.run(_admitted(holder, identity(pki / role), named))
        history.probe("rights", f"{role} gets a slot for {named.name}", admitted, got)
    for role in [f"maker-{unit.maker}", f"unit-{unit.name}"]:
        thrown_out = is_dismissed_for_reporting(holder, identity(pki / role), rival)
        history.probe("rights", f"{role} is disconnected for a report in the name of {rival.name}", True, thrown_out)


def is_dismissed_for_reporting(holder: str, tls: ssl.SSLContext, unit: Unit, cloud: str = "") -> bool:
    """The report has no slots_version."""
    batch = nested(2, cloud.encode()) + nested(3, uint(1, unit.slot or 0) + fixed64(2, 1))
    ending = dismissal(holder, tls, [(unit.pool, "reports", batch)], WELCOME_S)
    return ending is not None and ending.has_reason


async def _admitted(holder: str, tls: ssl.SSLContext, unit: Unit) -> bool:
    try:
        link = await Connection.dial(holder, tls)
    except LINK_ERRORS:
        return False
    try:
        link.publish(unit.pool, "hello", nested(1, unit.name.encode()))
        async with asyncio.timeout(WELCOME_S):
            while True:
                for welcome in (await link.downlink())[1].messages(1):
                    for admission in welcome.messages(3):
                        return 2 in admission.numbers
    except LINK_ERRORS:
        return False
    finally:
        link.close()
