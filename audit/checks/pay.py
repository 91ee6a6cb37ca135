"""Promises about what `tidewell pay` gives owners, over all runs of a month."""
from collections import Counter

from ..history import History
from .cases import Cases

# Each of the four kinds is within a cent of the exact share.
ROUNDING_CENTS = 4


def every_cent_is_accounted_for(history: History) -> Cases:
    for closing in history.closings:
        paid = sum(each.cents for each in history.payouts if each.pool == closing.pool and each.run <= closing.run)
        yield paid + closing.kept_cents == closing.entered_cents, (closing, "owners got", paid)


def shares_are_paid_once(history: History) -> Cases:
    for share in history.shares:
        paid = sum(each.cents for each in history.payouts
                   if (each.pool, each.owner) == (share.pool, share.owner) and each.run <= share.run)
        yield abs(paid - share.cents) <= ROUNDING_CENTS, (share, "got", paid)
    for reference, rows in Counter(each.id for each in history.payouts).items():
        yield rows == 1, (reference, "is in", rows, "rows")
