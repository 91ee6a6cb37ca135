"""Wrong requests, with the statuses that docs/reference/http-api.md gives them. None changes anything."""
import json

from ..history import History
from .web import Web

JSON, CSV = {"Content-Type": "application/json"}, {"Content-Type": "text/csv"}
UNUSED_SEQ = 1 << 40
BAD_SETTINGS = {"period_ms": 499, "deadline_ms": 900_001, "band_pct": 51, "band_floor_pct": 0, "fence_ms": 3001,
                "keep_target_ms": 3999, "replicas": 8, "common_address": 65_535, "sold_kw": 0, "period_s": 2}


def try_http(operator: Web, admin: Web, address: str, pool: str, history: History) -> None:
    def ask(what: str, status: int, named: str, web: Web, method: str, path: str, body: str | None = None,
            headers: dict[str, str] | None = None) -> None:
        reply = web.ask(address, method, path, body, headers or {}, 10)
        history.probe("mistakes", what, status, reply.outline())
        if named:
            history.probe("mistakes", f"{what}: {reply.body[:200]!r} names {named}", True, named.encode() in reply.body)

    targets, absurd = f"/v1/pools/{pool}/targets", {"seq": UNUSED_SEQ, "target_kw": 1e7}
    for field, value in [("seq", None), ("seq", 1.5), ("seq", "one"), ("seq", 1 << 64), ("target_kw", None),
                         ("target_kw", "much"), ("age_ms", -1), ("target_mw", 1)]:
        body = {name: given for name, given in {**absurd, field: value}.items() if given is not None}
        ask(f"a target with {field} {value}", 400, field, operator, "POST", targets, json.dumps(body), JSON)
    for text in ["", "{", "[]", json.dumps(absurd) + "x", f'{{"seq": {UNUSED_SEQ}, "target_kw": NaN}}']:
        ask(f"the target {text!r}", 400, "", operator, "POST", targets, text, JSON)
    ask("an outdated seq", 409, "", operator, "POST", targets, '{"seq": 1, "target_kw": 0.125}', JSON)
    ask("a target that is too old", 422, "", operator, "POST", targets,
        json.dumps({"seq": UNUSED_SEQ, "target_kw": 0, "age_ms": 3500}), JSON)
    ask("a target as text/csv", 415, "", operator, "POST", targets, json.dumps(absurd), CSV)
    ask("a target from another site's page", 403, "", operator, "POST", targets, json.dumps(absurd),
        {**JSON, "Origin": "https://example.invalid"})
    ask("a table as JSON", 415, "", admin, "POST", "/v1/units?dry_run=true", "unit\n", JSON)
    ask("an unknown key on a change", 400, "dryrun", admin, "POST", "/v1/pools?dryrun=true",
        f"pool,offtake_positive\n{pool},false\n", CSV)
    ask("an unknown key on a read", 400, "units", admin, "GET", f"/v1/pools/{pool}/settlement.csv?units=u1")
    ask("a key that this read would not heed", 400, "owner", admin, "GET", f"/v1/pools/{pool}/revisions.csv?owner=a")
    ask("a key on a route that takes none", 400, "pool", admin, "GET", f"/v1/status?pool={pool}")
    ask("an option in the body", 400, "no body", admin, "POST", "/v1/nodes/rebalance?dry_run=true",
        '{"dry_run": true}', JSON)
    ask("a column that is not read", 400, "until", admin, "POST", "/v1/pools?dry_run=true",
        f"pool,band_pct,until\n{pool},5,2027-01-01\n", CSV)
    ask("a wrong method", 405, "", admin, "DELETE", "/v1/status")
    for path in ["/v1/nothing", "/v1/pools/nothing/revisions.csv", "/v1/units/nothing",
                 f"/v1/pools/{pool}/epochs/{UNUSED_SEQ}"]:
        ask(path, 404, "", admin, "GET", path)
    for setting, number in BAD_SETTINGS.items():
        ask(f"{setting} of {number}", 400, setting, admin, "POST", "/v1/pools?dry_run=true",
            f"pool,{setting}\n{pool},{number}\n", CSV)
