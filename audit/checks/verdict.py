"""Prints a verdict for each promise."""
from collections import Counter

from ..history import History
from . import notices
from .cases import own_stall
from .promises import PROMISES

SHOWN_BREACHES = 3


def judge(history: History) -> bool:
    """True if no promise is broken, and every check that had a case fails on a doctored history."""
    sound = True
    for promise in PROMISES:
        cases = list(promise.check(history))
        breaches = [evidence for kept, evidence in cases if not kept]
        if breaches:
            verdict = "BROKEN"
        elif not cases:
            verdict = "untested"
        else:
            verdict = "BLIND" if all(kept for kept, _ in promise.check(promise.doctor(history))) else "kept"
        sound &= verdict in ("kept", "untested")
        print(f"{verdict:9}{promise.name:11}{len(cases) - len(breaches):>7} of {len(cases):<7} {promise.text}")
        for evidence in breaches[:SHOWN_BREACHES]:
            print(f"    {evidence}")
    taken = notices.targets(history)
    print(f"targets: {len({(each.pool, each.due) for each in history.attempts})} periods, {len(taken)} accepted, "
          f"{sum(notices.reached(history, each) for each in taken)} reached, "
          f"{len(notices.excused(history))} left to 3d")
    said = {(each.pool, each.epoch, each.kind) for each in history.verdicts if not each.repeat}
    print("first verdicts of those reached:", dict(Counter(
        kind for each in taken if notices.reached(history, each) for kind in ("met", "unconfirmed", "short")
        if (each.pool, each.epoch, kind) in said)))
    print(f"IEC 104: {sum(each.valid for each in history.setpoints)} valid setpoints, "
          f"{sum(each.positive for each in history.confirmations)} confirmed")
    print(own_stall(history, 0, float("inf")))
    print(f"attempts: {dict(Counter(each.answer for each in history.attempts))}")
    print(f"commands: {dict(Counter(each.outcome for each in history.commands))}")
    print(f"new tokens seen: {len({(each.pool, each.token) for each in history.commands}) - len(history.pools)}")
    print(f"longest life of a command: {max(each.expires - each.arrived for each in history.commands):.2f} s")
    faults = Counter(fault for fault, _ in {(span.fault, span.start) for span in history.spans})
    print(f"faults: {faults.total()} {dict(sorted(faults.items()))}")
    return sound
