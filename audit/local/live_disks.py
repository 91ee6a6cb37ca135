"""What can happen to the disk of a node that runs. No fault needs root."""
import resource
import shutil
import subprocess
from pathlib import Path

from ..history import SLOW_SYNC_S
from .cluster import Cluster


class LiveDisks:
    """Must be made before the nodes start. Without a C compiler no disk can be slow."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.can_be_slow = shutil.which("cc") is not None
        if self.can_be_slow:
            library = cluster.tidewell.out / "slow_sync.so"
            subprocess.run(["cc", "-shared", "-fPIC", f"-DSLOW_US={SLOW_SYNC_S * 1e6:.0f}", "-o", library,
                            Path(__file__).with_name("slow_sync.c")], check=True)
            for node in cluster.ports:
                cluster.environments[node] = {"LD_PRELOAD": str(library),
                                              "AUDIT_SLOW_FLAG": str(self._flag(node, "slow")),
                                              "AUDIT_HUNG_FLAG": str(self._flag(node, "hung"))}

    def slow(self, nodes: list[int], slow: bool, how: str = "slow") -> None:
        for flag in (self._flag(node, how) for node in nodes):
            if slow:
                flag.touch()
            else:
                flag.unlink()

    def fill(self, nodes: list[int], full: bool) -> None:
        """No file may grow past one byte. Writes then fail as on a full disk, though with EFBIG."""
        hard = resource.getrlimit(resource.RLIMIT_FSIZE)[1]
        for node in nodes:
            resource.prlimit(self.cluster.processes[node].pid, resource.RLIMIT_FSIZE, (1 if full else hard, hard))

    def _flag(self, node: int, how: str) -> Path:
        return self.cluster.data(node).with_suffix(f".{how}")
