"""The audit's own figures, on histories whose truth is known. Run it as `python3 -m audit.checks.test_statements`."""
import unittest
from collections.abc import Iterable
from unittest import mock

from ..client.fleet import Fleet, Setup
from ..client.gateway import Gateway
from ..history import Attempt, Figure, History, Keep, Notice, Pool, Revision, Sample, now
from .cases import Check, own_stall
from .notices import silence_is_true
from .scores import pjm_scores_are_true
from .statements import paid_energy_is_true, requested_energy_is_true, shortfall_is_true, true_steps
from .targets import carried_epochs_keep_the_target

START = 1_800_000_000.0


def history_of(targets: Iterable[tuple[float, float]], samples: Iterable[tuple[float, float]]) -> History:
    """Each is a second and its kW."""
    history = History(pools=[Pool("p", 100, 3)], samples=[Sample("p", START + at, kw) for at, kw in samples])
    for epoch, (second, kw) in enumerate(targets, 1):
        due = START + second
        history.attempts.append(Attempt("p", epoch, kw, due, due, due, 0, "accepted", epoch, 200, ""))
        history.revisions.append(Revision("p", epoch, 0, epoch, kw, kw, 0, 0, 0, due, -1))
    return history


def passes(check: Check, history: History, margin: float = 0.005, **stated: float) -> bool:
    """Each figure has bounds of this share either way."""
    history.figures = [Figure("p", "", START, column + end, value * share) for column, value in stated.items()
                       for end, share in (("_low", 1 - margin), ("", 1), ("_high", 1 + margin))]
    return all(kept for kept, _ in check(history))


def standing(*keeps: tuple[float, float, float]) -> History:
    """360 kW until the 100th second, kept for 300 s. A change is the new keep, its request and its answer."""
    history = history_of([(0, 360), (100, 0)], [(0, 0), (200, 0)])
    history.keeps = [Keep("p", keep_s, START + answered, START + asked)
                     for keep_s, asked, answered in [(300, -5, -5), *keeps]]
    return history


class OwnFigures(unittest.TestCase):
    def test_a_lapse_counts_in_full_though_it_has_few_samples(self) -> None:
        history = history_of([(0, 100)], [*((tenth / 10, 100) for tenth in range(50)), (5, 0), (10.1, 0)])
        lacking_kwh = 5.05 * 97 / 3600
        self.assertTrue(passes(shortfall_is_true, history, shortfall_kwh=lacking_kwh, requested_up_kwh=0.28))
        self.assertFalse(passes(shortfall_is_true, history, shortfall_kwh=0.97 * lacking_kwh, requested_up_kwh=0.28))

    def test_a_schedule_that_ran_alone_is_no_edge_of_the_next_target(self) -> None:
        history = history_of([(0, 0), (50, 100)], [(-1, 0), (70, 0)])
        history.revisions.append(history.revisions[0]._replace(epoch=9, proposed=START + 45, carried_on=True))
        self.assertTrue(passes(shortfall_is_true, history, shortfall_kwh=10 * 97 / 3600, requested_up_kwh=0.28))

    def test_a_second_without_a_sample_is_not_one_without_power(self) -> None:
        history = history_of([(0, 50), (10, 100)], [(-1, 50), (5, 50), (9, 100), (15, 100), (19, 0), (30, 0)])
        self.assertTrue(passes(pjm_scores_are_true, history, pjm_precision=1))
        self.assertFalse(passes(pjm_scores_are_true, history, pjm_precision=0.94))

    def test_wide_bounds_excuse_no_figure_that_is_far_off(self) -> None:
        history = history_of([(0, 360)], [(tenth / 10, 180) for tenth in range(101)])
        for share, passed in (1, True), (0.85, False):
            self.assertEqual(passed, passes(paid_energy_is_true, history, 1, delivered_up_kwh=0.5 * share))
            self.assertEqual(passed, passes(shortfall_is_true, history, 1, shortfall_kwh=0.47 * share,
                                            requested_up_kwh=1))
            self.assertEqual(passed, passes(pjm_scores_are_true, history, 1, pjm_precision=0.5 * share ** 2))

    def test_power_is_known_for_the_time_that_the_audit_was_held_up(self) -> None:
        history = History()
        fleet = Fleet(Setup(1, 40, 0, "ideal", "notes"), history)
        unit, start = fleet.units[0], now()
        unit.battery.steer(start + 0.1, 3600)
        unit.battery.steer(start + 1.1, 0)
        fleet.sample(start - 0.1, start)
        fleet.sample(start, start + 2.5)

        self.assertAlmostEqual(sum(kwh for _, kwh in true_steps(history, unit.pool)), 0.001, delta=5e-6)
        self.assertAlmostEqual(fleet.energies()[0].up_kwh, 0.001, delta=5e-6)
        self.assertIn("2.40 s", own_stall(history, start, start + 2))

    def test_a_cut_that_is_undone_at_once_counts_only_if_the_pool_says_so(self) -> None:
        history = standing((10, 50, 50), (300, 50.01, 50.04))
        self.assertEqual([10], self.allowed_kwh(history))
        history.notices.append(Notice("steady", 0, "", "p", 1, "operator_silent", START + 50.1, START + 50.2, 1, 360))
        self.assertEqual([5], self.allowed_kwh(history))

    def test_a_cut_that_stands_counts_from_between_its_request_and_its_answer(self) -> None:
        self.assertEqual([5], self.allowed_kwh(standing((10, 50, 50), (300, 51, 51))))
        self.assertEqual([5, 6], self.allowed_kwh(standing((10, 50, 60))))

    def test_a_target_may_count_from_as_much_later_as_the_audit_took_to_write_it(self) -> None:
        history = standing()
        self.assertEqual([10], self.allowed_kwh(history))
        history.attempts[0] = history.attempts[0]._replace(unwritten_s=10, answered=START + 10)
        self.assertEqual([9, 10], self.allowed_kwh(history))

    def test_but_not_by_an_attempt_that_cannot_have_dated_it(self) -> None:
        history = standing()
        slow = history.attempts[0]._replace(unwritten_s=10, answered=START + 10)
        history.attempts.append(slow._replace(answer="unknown"))
        self.assertEqual([10], self.allowed_kwh(history))
        history.attempts = [history.attempts[1], slow._replace(unwritten_s=0), slow._replace(answer="refused"),
                            slow._replace(answer="unknown", target_kw=1)]
        self.assertEqual([10], self.allowed_kwh(history))

    def test_the_operator_may_be_called_silent_from_the_request_for_a_cut(self) -> None:
        for said, is_true in (49, False), (50.1, True):
            history = standing((10, 50, 52))
            history.verdicts = [Notice("steady", 0, "", "p", 1, "operator_silent", START + said, START + said, 1, 360)]
            self.assertEqual(is_true, passes(silence_is_true, history))

    def test_with_no_schedule_or_shard_only_an_overtaken_target_is_carried_on(self) -> None:
        def carried(allocated_kw: float = 0, newer_at: float = -1, after_s: float = 1, kw: float = 50) -> bool:
            history = history_of([(0, 50), (newer_at, 70)], [])
            first = history.revisions[0]._replace(allocated_kw=allocated_kw)
            later = first._replace(epoch=2, target_kw=kw, proposed=START + after_s, carried_on=True)
            history.revisions = [first, later]
            return passes(carried_epochs_keep_the_target, history)

        self.assertTrue(carried())
        self.assertEqual([False] * 4, [carried(allocated_kw=50), carried(newer_at=0.5), carried(after_s=0.5),
                                       carried(kw=70)])

    @staticmethod
    def allowed_kwh(history: History) -> list[int]:
        return [kwh for kwh in range(12) if passes(requested_energy_is_true, history, requested_up_kwh=kwh)]

    def test_a_report_is_linked_only_if_the_links_stand_as_its_batch_leaves(self) -> None:
        history = History()
        unit = mock.Mock(pool="p", maker="m", link="cloud")
        cloud = Gateway([unit], mock.Mock(), [], history)
        cloud.layouts["p"] = (1, [["holder"]])
        with mock.patch("audit.client.gateway.now", return_value=START - 7):
            for closes in (False, True):
                cloud.links["holder"] = mock.Mock()
                cloud._relay(unit, 0, 1, b"", "available")
                if closes:
                    cloud.links.clear()
                cloud._send("p", 0)
        self.assertEqual([report.linked for report in history.reports], [True, False])


if __name__ == "__main__":
    unittest.main()
