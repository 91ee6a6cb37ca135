"""An operator that loses its count, on a pool with no units."""
import time
from typing import Any

from ..history import History, now
from .operators import PERIOD_S
from .web import Directory, Web, await_true

SILENCE_S = 12
STALE_TARGETS = 5
HUGE_SEQ = 1 << 62


class Counter:
    def __init__(self, pool: str, operator: Web, nodes: Directory, history: History) -> None:
        self.pool, self.operator, self.nodes, self.history = pool, operator, nodes, history
        self.followed: list[int] = []

    def lose_count(self) -> None:
        probe = self.history.probe
        for seq in 1, 2, 3, 500:
            probe("seq", f"seq {seq} is followed", True, self._follows(seq))
        probe("seq", "the very target that it began with is followed again", False, self._follows(1))
        self._start_again("with seqs that it never used", 4)
        probe("seq", "a huge seq is followed", True, self._follows(HUGE_SEQ))
        self._start_again("after a huge seq", 1000)
        probe("seq", "the highest seq is refused", "refused", self._send((1 << 63) - 1).get("answer"))
        firsts = {int(row["epoch"]): int(row["seq"])
                  for row in self.nodes.get(f"/v1/pools/{self.pool}/revisions.csv").table()}
        probe("seq", "the seqs of the record's epochs", self.followed, [firsts[epoch] for epoch in sorted(firsts)])

    def _start_again(self, how: str, first: int) -> None:
        """Low seqs that come at the period after a silence may be stale. The answer must say where to go on."""
        time.sleep(SILENCE_S)
        self.history.probe("seq", f"counting again from {first}, {how}, is followed at", [],
                           [seq for seq in range(first, first + STALE_TARGETS) if self._follows(seq)])
        last = self._send(first).get("last_seq")
        self.history.probe("seq", "the refusal's last_seq", self.followed[-1], last)
        self.history.probe("seq", "the next two above it are followed", True,
                           last is not None and self._follows(last + 1) and self._follows(last + 2))

    def _follows(self, seq: int) -> bool:
        """Takes a period. What the answer says must be what the pool does."""
        sent, answer = now(), self._send(seq)
        claimed = answer.get("answer") == "accepted" and not answer.get("outdated")
        shown = await_true(lambda: any(self.nodes.view(self.pool, node).get("seq") == seq for node in self.nodes.http),
                           PERIOD_S / 2)
        self.history.probe("seq", f"the status has seq {seq}, whose answer was {answer}", claimed, shown)
        if claimed and shown:
            self.followed.append(seq)
        time.sleep(max(0, sent + PERIOD_S - now()))
        return claimed and shown

    def _send(self, seq: int) -> dict[str, Any]:
        body = {"seq": seq, "target_kw": 1 + seq % 50}
        reply = self.nodes.insist(lambda node: self.operator.post(node, f"/v1/pools/{self.pool}/targets", body), 5)
        return dict(reply.json()) if reply.status > 0 else {}
