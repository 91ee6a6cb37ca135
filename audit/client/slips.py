"""What the desk can try with no effect: dry runs, and tables and orders that must be refused."""
from datetime import UTC, datetime, timedelta

from ..history import History
from .web import Directory, Reply

LISTINGS = ["pools", "schedule", "limits"]
READS = ["/v1/status", "/v1/health", "/v1/ready", "/v1/pools", "/v1/nodes", "/v1/schedule", "/v1/limits",
         "/v1/openapi.yaml", "/v1/nothing"]
UNIT = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\nslip,{},slip,cloud,{},5,10\n"


def _hour(days: float) -> str:
    return f"{datetime.now(UTC) + timedelta(days):%Y-%m-%dT%H}:00:00Z"


class Slips:
    """On a pool that has no units, no awards and no order."""

    def __init__(self, nodes: Directory, pool: str, history: History) -> None:
        self.nodes, self.pool, self.history = nodes, pool, history

    def try_all(self) -> None:
        before = self._fleet()
        self._tables()
        self._bids()
        self._dry_runs()
        self._manual_orders()
        self.history.probe("dry-run", "the fleet after dry runs and refusals", before, self._fleet())
        for address in self.nodes.http.values():
            self._reads(address)

    def _fleet(self) -> list[object]:
        own = [[row for row in self.nodes.listing(kind) if row.get("pool", self.pool) == self.pool]
               for kind in LISTINGS]
        return [*own, self.nodes.get(f"/v1/pools/{self.pool}/units").json()["units"]]

    def _dry(self, check: str, kind: str, table: str, status: int, named: str) -> Reply:
        reply = self.nodes.insist(lambda address: self.nodes.admin.post(address, f"/v1/{kind}?dry_run=true", table))
        self.history.probe(check, f"{table!r} got {reply.body[:300]!r}, which must name {named}", (status, True),
                           (reply.status, named.encode() in reply.body))
        return reply

    def _tables(self) -> None:
        self._dry("tables", "pools", "pool;sold_kw\nslip;1.500\n", 400, "1.500")
        self._dry("tables", "pools", f"pool,sold_kw\n{self.pool.upper()},10\n", 400, self.pool)
        self._dry("tables", "units", UNIT.format(self.pool, 5000), 400, "5000")
        self._dry("tables", "schedule", f"pool,from,until,up_kw\n{self.pool},{_hour(-2)},{_hour(-1)},1\n", 400, "past")
        self._dry("areas", "limits", "area,max_up_kw\nslip,1\n", 400, "slip")

    def _bids(self) -> None:
        block = f"{self.pool},{_hour(1)},{_hour(2)}"
        self._dry("bids", "schedule", f"pool,from,until,up_kw,up_mw,bid\n{block},2,,a\n{block},,0.005,b\n", 200,
                  "up_kw 7 ")
        self._dry("bids", "schedule", f"pool,from,until,up_kw\n{block},2\n{block},5\n", 400, "line")
        self._dry("bids", "schedule", f"pool,from,until,up_kw,bid\n{block},2,a\n{block},5,a\n", 400, "line")

    def _dry_runs(self) -> None:
        self._dry("dry-run", "units", UNIT.format(self.pool, 5), 200, "slip")
        self._dry("dry-run", "pools", f"pool,market\n{self.pool},de-afrr\n", 200, "300000")
        reply = self._dry("dry-run", "pools", f"pool,market,deadline_ms\n{self.pool},de-afrr,123000\n", 200, "123000")
        self.history.probe("dry-run", "a market's deadline beside the row's own", False, b"-> 300000" in reply.body)

    def _manual_orders(self) -> None:
        path = f"/v1/pools/{self.pool}/order"
        last = self.nodes.get(path).json()["number"]
        sound = {"action": "manual", "after": last, "kw": 1, "until": _hour(0.25), "reason": "a slip"}
        for field, value in [("kw", None), ("kw", 1e6), ("kw", -1e6), ("reason", None), ("until", None),
                             ("until", _hour(1.1))]:
            order = {name: given for name, given in {**sound, field: value}.items() if given is not None}
            reply = self.nodes.insist(lambda address: self.nodes.admin.post(address, path, order))
            self.history.probe("manual", f"{order} got {reply.body[:200]!r}", True, reply.status in (400, 422))
        self.history.probe("manual", "the last order after those", last, self.nodes.get(path).json()["number"])

    def _reads(self, address: str) -> None:
        for path in READS:
            whole, head = (self.nodes.admin.ask(address, method, path, None, {}, 10) for method in ("GET", "HEAD"))
            if 503 not in (whole.status, head.status) and whole.status > 0:
                self.history.probe("head", f"HEAD {path} at {address}", whole.status, head.status)
