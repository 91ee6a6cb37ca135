"""Prints what this machine and one process on it use, as a CSV row for each second: watch.py PID_FILE UNTIL_S."""
import csv
import os
import sys
import time
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def machine() -> dict[str, float]:
    """Totals since the machine started."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {f"{state}_s": int(count) * TICK_S for state, count in zip(CPU_STATES, ticks)}
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busiest = max((link for link in links if link[0] != "lo"), key=lambda link: int(link[1]))
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(disks, key=lambda fields: int(fields[9]))
    return totals | {
        "received_bytes": int(busiest[1]),
        "sent_bytes": int(busiest[9]),
        "written_bytes": int(disk[9]) * SECTOR_BYTES,
        "disk_busy_s": int(disk[12]) / 1000,
    }


def threads(pid: str) -> dict[str, tuple[float, float]]:
    """The seconds that each thread has run, and has waited for a core."""
    times = {}
    for thread in Path("/proc", pid, "task").glob("*"):
        try:
            ran, waited, _ = (thread / "schedstat").read_text().split()
        except OSError:
            continue  # It has just ended.
        times[str(thread)] = (int(ran) / 1e9, int(waited) / 1e9)
    return times


def resident_bytes(pid: str) -> int:
    try:
        return int(Path("/proc", pid, "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def main(pid_file: Path, until_s: int) -> None:
    before = machine()
    threads_before: dict[str, tuple[float, float]] = {}
    table = csv.writer(sys.stdout, lineterminator="\n")
    table.writerow(["until_s", *before, "process_s", "queued_s", "busiest_thread_s", "resident_bytes"])
    while (second := int(time.time()) + 1) <= until_s:
        time.sleep(max(0.0, second - time.time()))
        pid = pid_file.read_text().strip()
        now, threads_now = machine(), threads(pid)
        spans = [
            (ran - threads_before[thread][0], waited - threads_before[thread][1])
            for thread, (ran, waited) in threads_now.items()
            if thread in threads_before
        ] or [(0.0, 0.0)]
        running, queued = zip(*spans)
        used = [now[name] - before[name] for name in now] + [sum(running), sum(queued), max(running)]
        table.writerow([second, *(round(amount, 3) for amount in used), resident_bytes(pid)])
        before, threads_before = now, threads_now


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
