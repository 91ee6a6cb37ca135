"""Sets single nodes' wall clocks, with libfaketime. Their monotonic clocks stay true."""
from pathlib import Path

from .cluster import Cluster

HOUR_S = 3600


class WallClocks:
    """Must be made before the nodes start."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
        if library is None:
            raise RuntimeError("this mode needs libfaketime: apt install libfaketime")
        for node in cluster.ports:
            self.set(node, 0)
            cluster.environments[node] = {
                "LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(self._file(node)),
                "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def set(self, node: int, ahead_s: int) -> None:
        """Takes effect within a second."""
        draft = self._file(node).with_suffix(".draft")
        draft.write_text(f"{ahead_s:+d}\n")
        draft.replace(self._file(node))

    def _file(self, node: int) -> Path:
        return self.cluster.data(node).with_suffix(".clock")
