"""Withdrawals while other holders are absent."""

import msgspec
import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.withdrawals import WithdrawalCounter
from sheafmesh.sync.progress import Progress
from tests.sync.log.support import run_round
from tests.sync.log.test_deletion_forks import get_head, replace_samples
from tests.sync.log.test_privacy_budget import create_fleet


class Fleet:
    def __init__(self):
        self.progress, self._counters = Progress(), [WithdrawalCounter("radar", {}) for _ in range(2)]

    def run_steps(self, step_count, *holders):
        """Each of `holders`, which are the first ones, is its label count and its withdrawn count."""
        for _ in range(step_count):
            survey = LabelSummary()
            for counter, (label_count, withdrawn_count) in zip(self._counters, holders, strict=False):
                update = EncoderUpdate(np.zeros(1, np.float32), label_count, withdrawn_count=withdrawn_count)
                weights = {"withdrawn_weight": counter.record_update(update), "recent_weight": counter.recent_weight}
                survey = survey.merge(LabelSummary.from_update(update, **weights))
            self.progress = survey.advance_progress(self.progress, survey.holder_weight)
        return self.progress


@pytest.mark.parametrize("step_count", [12, 100])
def test_departed_holder_hides_no_later_withdrawal(step_count):
    fleet = Fleet()
    fleet.run_steps(100, (6400, 0), (8100, 0))
    fleet.run_steps(step_count, (6400, 0), (0, 8100))
    fleet.run_steps(step_count, (6400, 0))

    assert fleet.run_steps(1, (1600, 6400)).step_count < 10
    retrained = fleet.run_steps(100, (1600, 6400))
    assert (retrained.training_fraction, retrained.step_count > 100) == (1, True)


def test_return_of_a_holder_is_no_withdrawal():
    fleet = Fleet()
    for holders in ([(6400, 0), (8100, 0)], [(6400, 0), (0, 8100)], [(6400, 0)], [(1600, 6400)]):
        retrained = fleet.run_steps(100, *holders)

    assert fleet.run_steps(1, (1600, 6400), (0, 8100)).step_count == retrained.step_count + 1


def test_window_of_samples_withdraws_nothing_from_an_absent_holder():
    fleet = Fleet()
    coverage = fleet.run_steps(100, (500, 0), (4000, 0)).coverage

    for turnover_count in range(1, 20):
        progress = fleet.run_steps(6, (500, 250 * turnover_count))

    assert progress.coverage >= coverage - 22
    assert progress.training_fraction < 0.5
    assert progress.remaining_evidence > 4000


@pytest.mark.parametrize("window_size", [20, 450])
def test_window_of_samples_withdraws_nothing_from_holders_with_spent_budgets(window_size):
    simulation = create_fleet(window_size, 100, 100, 100)
    run_round(simulation, 50)
    evidence = get_head(simulation, 1).fields.progress.valid_evidence
    for round_number in range(50, 66, 2):
        replace_samples(simulation, 0, window_size, round_number)
    run_round(simulation, 85)

    progress = get_head(simulation, 1).fields.progress
    assert progress.valid_evidence > 0.5 * evidence
    assert progress.coverage > 21  # The weight of the larger window.


def test_holder_withdraws_at_most_its_weight_until_the_log_has_subtracted_it():
    counter = WithdrawalCounter("radar", {})
    updates = (EncoderUpdate(np.zeros(1, np.float32), 36, withdrawn_count=36 * index) for index in range(6))
    weights = [counter.record_update(next(updates), known_weight=known) for known in (0, 0, 0, 0, 30, 30)]
    assert weights == [0, 6, 6, 6, 6, 12]


def test_labels_that_an_earlier_release_contributed_may_be_on_any_branch_of_the_log():
    counter = WithdrawalCounter("radar", {"radar/withdrawals": msgspec.msgpack.encode((0.0, 400, 0))})
    for index in (50, 51):
        counter.follow_chain(Chain((Entry.create(EntryFields(index=index)),)))
        assert counter.record_update(EncoderUpdate(np.zeros(1, np.float32), 0, withdrawn_count=400)) == 20
    assert counter.compute_unshared_weight(departure_index=0) == 0
