"""An operator that loses its count, on a pool with no units."""
import time
from typing import Any

from ..history import History, now
from .operators import PERIOD_S
from .web import Directory, Web, await_true

SILENCE_S = 10
HUGE_SEQ = 1 << 62


class Counter:
    def __init__(self, pool: str, operator: Web, nodes: Directory, history: History) -> None:
        self.pool, self.operator, self.nodes, self.history = pool, operator, nodes, history
        self.followed: list[int] = []
        self.followed_at = 0.0

    def lose_count(self) -> None:
        probe = self.history.probe
        for seq in 1, 2, 3, 500:
            probe("seq", f"seq {seq} is followed", True, self._follows(seq))
        self._start_again("with the very targets that it began with", 1)
        probe("seq", "a huge seq is followed", True, self._follows(HUGE_SEQ))
        self._start_again("after a huge seq", 1000)
        probe("seq", "the highest seq is refused", "refused", self._send((1 << 63) - 1).get("answer"))
        firsts = {int(row["epoch"]): int(row["seq"])
                  for row in self.nodes.get(f"/v1/pools/{self.pool}/revisions.csv").table()}
        probe("seq", "the seqs of the record's epochs", self.followed, [firsts[epoch] for epoch in sorted(firsts)])

    def _start_again(self, how: str, first: int) -> None:
        """Three targets after the last repeat, and once the silence is long enough, the count must be followed."""
        silent_since = self.followed_at
        seq = next((seq for seq in range(first, first + 8) if self._follows(seq)), None)
        self.history.probe("seq", f"counting again from {first}, {how}, is followed (at {seq}), and not too soon", True,
                           seq is not None and self.followed_at >= silent_since + SILENCE_S - 1)
        self.history.probe("seq", "so is the next", True, seq is not None and self._follows(seq + 1))

    def _follows(self, seq: int) -> bool:
        """Takes a period. What the answer says must be what the pool does."""
        sent, answer = now(), self._send(seq)
        claimed = answer.get("answer") == "accepted" and not answer.get("outdated")
        shown = await_true(lambda: any(self.nodes.view(self.pool, node).get("seq") == seq for node in self.nodes.http),
                           PERIOD_S / 2)
        self.history.probe("seq", f"the status has seq {seq}, whose answer was {answer}", claimed, shown)
        if claimed and shown:
            self.followed.append(seq)
            self.followed_at = sent
        time.sleep(max(0, sent + PERIOD_S - now()))
        return claimed and shown

    def _send(self, seq: int) -> dict[str, Any]:
        body = {"seq": seq, "target_kw": 1 + seq % 50}
        reply = self.nodes.insist(lambda node: self.operator.post(node, f"/v1/pools/{self.pool}/targets", body), 5)
        return dict(reply.json()) if reply.status > 0 else {}
