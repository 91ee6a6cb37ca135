"""Goes just up to, and just past, the bounds of docs/reference/limits.md."""
import http.client
import json
import ssl
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial

from ..history import History, now
from .mistakes import CSV, JSON, UNUSED_SEQ
from .mqtt import dismissal
from .protobuf import nested
from .unit import Unit
from .web import Reply, Web

# The docs give no time for a refusal.
AT_ONCE_S = 2
KIB = 1024
NOTICE_STREAMS = 64
TARGET_BURST, TARGETS_PER_S = 200, 50
MAX_TRIES = 3000


def try_http(operator: Web, admin: Web, address: str, pool: str, history: History) -> None:
    def expect(what: str, status: int, ask: Callable[[], Reply]) -> None:
        asked = now()
        got, took_s = ask().outline(), now() - asked
        history.probe("limits", what, status, got if took_s <= AT_ONCE_S else f"{got} after {took_s:.1f} s")

    def post(web: Web, path: str, body: str, headers: dict[str, str]) -> Callable[[], Reply]:
        return partial(web.ask, address, "POST", path, body, headers, 10)

    targets, absurd = f"/v1/pools/{pool}/targets", json.dumps({"seq": UNUSED_SEQ, "target_kw": 1e7})
    expect("a JSON body of 64 KiB", 422, post(operator, targets, absurd.ljust(64 * KIB), JSON))
    expect("one byte more", 413, post(operator, targets, absurd.ljust(64 * KIB + 1), JSON))
    expect("a pools table of over 4 MiB", 413, post(admin, "/v1/pools?dry_run=true", "\n" * (4 * KIB * KIB + 1), CSV))
    # On a connection that is not used again, since the node would take the next request for the rest of the table.
    expect("a units table announced at over 400 MiB", 413, post(
        Web(admin.tls), "/v1/units?dry_run=true", "unit\n", {**CSV, "Content-Length": str(400 * KIB * KIB + 1)}))
    for size, status in (31 * KIB, 200), (33 * KIB, 400):
        expect(f"headers of {size} bytes", status,
               partial(admin.ask, address, "GET", "/v1/health", None, {"Padding": "x" * size}, 10))
        expect(f"a request line of {size} bytes", status, partial(admin.get, address, "/v1/health?" + "&" * size))
    with ExitStack() as streams:
        opened = [_stream(admin.tls, address, streams).status for _ in range(NOTICE_STREAMS)]
        history.probe("limits", f"of {NOTICE_STREAMS} notice streams, those served", NOTICE_STREAMS, opened.count(200))
        expect("one stream more", 503, partial(_stream, admin.tls, address, streams))
    _hurry(post(operator, targets, '{"seq": 1, "target_kw": 0.125}', JSON), history)


def _stream(tls: ssl.SSLContext, address: str, streams: ExitStack) -> Reply:
    connection = streams.enter_context(closing(http.client.HTTPSConnection(address, timeout=10, context=tls)))
    connection.request("GET", "/v1/notices")
    response = streams.enter_context(connection.getresponse())
    return Reply(response.status, b"" if response.status == 200 else response.read())


def _hurry(send_outdated: Callable[[], Reply], history: History) -> None:
    """A client that is too slow to pass the limit shows nothing."""
    start, passed = now(), 0
    while (reply := send_outdated()).status == 409 and passed < MAX_TRIES:
        passed += 1
    allowed = TARGET_BURST + TARGETS_PER_S * (now() - start)
    if reply.status != 409 or passed > allowed:
        history.probe("limits", f"the target after {passed} in a burst", 503, reply.outline())
        history.probe("limits", f"{passed} is nine tenths to all of the {allowed:.0f} allowed", True,
                      0.9 * TARGET_BURST <= passed <= allowed + 1)


def try_mqtt(tls: ssl.SSLContext, address: str, unit: Unit, history: History) -> None:
    hello = (unit.pool, "hello", nested(1, unit.name.encode()))
    unknown_field = 15
    for what, code, messages in [
            ("a packet of 15 KiB", None, [(unit.pool, "hello", hello[2] + nested(unknown_field, bytes(15 * KIB)))]),
            ("a packet of 17 KiB", 0x95, [(unit.pool, "hello", hello[2] + nested(unknown_field, bytes(17 * KIB)))]),
            ("450 packets at once", None, [hello] * 450), ("600 packets at once", 0x96, [hello] * 600),
            ("four pools", None, [(f"{unit.pool}-{number}", *hello[1:]) for number in range(4)]),
            ("five pools", 0x97, [(f"{unit.pool}-{number}", *hello[1:]) for number in range(5)])]:
        ending = dismissal(address, tls, messages, AT_ONCE_S)
        history.probe("limits", f"a unit's DISCONNECT for {what}, and whether it has a reason",
                      code and (code, True), ending and (ending.code, ending.has_reason))
