"""Fills in the runs and verdicts of promises.md, from files that each hold what one run printed."""
import argparse
import re
from collections import Counter
from functools import cache
from pathlib import Path
from typing import NamedTuple

from .checks.promises import PROMISES

PAGE = Path(__file__).with_name("promises.md")
CHECKS = {promise.name for promise in PROMISES}

OPTIONS = re.compile(r"^run (\d+): (.+)$", re.MULTILINE)
STALL = re.compile(r"^the audit's own longest stall: ([\d.]+) s$", re.MULTILINE)
RESULT = re.compile(r"^(kept|BROKEN|BLIND) +(\S+) +(\d+) of (\d+) ", re.MULTILINE)

PROMISE_ROW = re.compile(r"^(\| [A-Z]\d+ \|.*\| )([^|]+) \| ([^|]+) \|$", re.MULTILINE)
RUN_ROWS = re.compile(r"^(\| seed \| mode.*\n.*\n)(?:\|.*\n)*", re.MULTILINE)
TOTALS = re.compile(r"\d+ promises were kept, \d+ broken, \d+ left to tests, and \d+ unchecked")
TEST_METHOD = re.compile(r"`(\w+Test)\.(\w+)`")


class Result(NamedTuple):
    verdict: str
    check: str
    held: int
    cases: int


class Outcome(NamedTuple):
    seed: int
    options: str
    stall_s: str
    failed: bool
    results: list[Result]


def _read(path: Path) -> Outcome:
    """A run in which the audit itself failed shows no promise to be kept, but its breaches count."""
    text = path.read_text()
    options, stall = OPTIONS.search(text), STALL.search(text)
    if not options or not stall:
        raise SystemExit(f"{path} is not the output of a run that came to its verdicts")
    failed = "the run proves nothing" in text
    return Outcome(int(options[1]), options[2], stall[1], failed, [
        Result(verdict, check, int(held), int(cases)) for verdict, check, held, cases in RESULT.findall(text)
        if verdict != "kept" or not failed])


def _run_row(run: Outcome) -> str:
    broke = ", ".join(f"`{each.check}`" + (" (blind)" if each.verdict == "BLIND" else "")
                      for each in run.results if each.verdict != "kept") or "none"
    remark = ". The run failed, so only these count" if run.failed else ""
    return f"| {run.seed} | `{run.options}` | {run.stall_s} | {broke}{remark} |\n"


@cache
def _tests() -> set[tuple[str, str]]:
    """Each method, with its class."""
    return {(path.stem, method) for path in PAGE.parent.parent.rglob("src/test/java/**/*Test.java")
            for method in re.findall(r"void (\w+)\(", path.read_text())}


def _verdict(cell: str, runs: list[Outcome]) -> str:
    """The cell names checks, then perhaps `in` and the only modes that count, and then tests."""
    named, _, modes = cell.partition(";")[0].partition(" in ")
    checks = [name for name in re.findall(r"`([^`]+)`", named) if "Test" not in name]
    tests = set(TEST_METHOD.findall(cell))
    if unknown := [*sorted(set(checks) - CHECKS), *sorted(tests - _tests())]:
        raise SystemExit(f"{PAGE} names checks or tests that do not exist: {unknown}")
    results = [(run.seed, each) for run in runs if not modes or run.options.split()[0] in modes.split(", ")
               for each in run.results if each.check in checks and each.verdict != "BLIND"]
    if not results:
        return "tested" if tests else "unchecked"
    cases, held = sum(each.cases for _, each in results), sum(each.held for _, each in results)
    if held < cases:
        seeds = sorted({seed for seed, each in results if each.verdict == "BROKEN"})
        return f"**BROKEN** in {cases - held:,} of {cases:,} ({', '.join(map(str, seeds))})"
    idle = ", ".join(f"`{name}`" for name in checks if all(each.check != name for _, each in results))
    return f"kept in {cases:,}" + (f", with no case of {idle}" if idle else "")


def fill(page: str, runs: list[Outcome]) -> str:
    """What follows a verdict's first sentence is a remark, and stays."""
    counts: Counter[str] = Counter()

    def judged(row: re.Match[str]) -> str:
        verdict = _verdict(row[2], runs)
        counts[verdict.split()[0]] += 1
        _, stop, remark = row[3].partition(". ")
        return f"{row[1]}{row[2]} | {verdict}{stop}{remark} |"

    page = PROMISE_ROW.sub(judged, page)
    page = RUN_ROWS.sub(lambda table: table[1] + "".join(map(_run_row, runs)), page)
    return TOTALS.sub(f"{counts['kept']} promises were kept, {counts['**BROKEN**']} broken, "
                      f"{counts['tested']} left to tests, and {counts['unchecked']} unchecked", page)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m audit.tally", description=__doc__)
    parser.add_argument("outputs", type=Path, nargs="+")
    PAGE.write_text(fill(PAGE.read_text(), sorted(map(_read, parser.parse_args().outputs))))
