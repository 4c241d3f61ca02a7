"""Withdrawals while other holders are absent."""

import pytest

from tests.sync.log.ledger_fleet import LedgerFleet
from tests.sync.log.support import run_round
from tests.sync.log.test_deletion_forks import get_head, replace_samples
from tests.sync.log.test_privacy_budget import create_fleet


@pytest.mark.parametrize("step_count", [12, 100])
def test_departed_holder_hides_no_later_withdrawal(step_count):
    fleet = LedgerFleet()
    fleet.run_steps(100, (6400, 0), (8100, 0))
    fleet.run_steps(step_count, (6400, 0), (0, 8100))
    fleet.run_steps(step_count, (6400, 0))

    assert fleet.run_steps(1, (1600, 6400)).step_count < 10
    retrained = fleet.run_steps(100, (1600, 6400))
    assert (retrained.training_fraction, retrained.step_count > 100) == (1, True)


def test_return_of_a_holder_is_no_withdrawal():
    fleet = LedgerFleet()
    for holders in ([(6400, 0), (8100, 0)], [(6400, 0), (0, 8100)], [(6400, 0)], [(1600, 6400)]):
        retrained = fleet.run_steps(100, *holders)

    assert fleet.run_steps(1, (1600, 6400), (0, 8100)).step_count == retrained.step_count + 1


def test_window_of_samples_withdraws_nothing_from_an_absent_holder():
    fleet = LedgerFleet()
    coverage = fleet.run_steps(100, (500, 0), (4000, 0)).coverage

    for turnover_count in range(1, 20):
        progress = fleet.run_steps(6, (500, 250 * turnover_count))

    assert progress.coverage >= coverage - 22
    assert progress.training_fraction < 0.5
    assert fleet.tip.ledger.label_count > 4000


@pytest.mark.parametrize("window_size", [20, 450])
def test_window_of_samples_withdraws_nothing_from_holders_with_spent_budgets(window_size):
    simulation = create_fleet(window_size, 100, 100, 100)
    run_round(simulation, 50)
    evidence = get_head(simulation, 1).fields.ledger.label_count
    for round_number in range(50, 66, 2):
        replace_samples(simulation, 0, window_size, round_number)
    run_round(simulation, 85)

    progress = get_head(simulation, 1).fields.progress
    assert get_head(simulation, 1).fields.ledger.label_count > 0.5 * evidence
    assert progress.coverage > 21  # The weight of the larger window.


def test_holder_withdraws_at_most_its_weight_until_the_log_has_subtracted_it():
    fleet = LedgerFleet()
    fleet.run_steps(60, (36, 0))
    assert [fleet.survey_holder(0, 36, 36 * index).deleted.weight for index in (1, 2, 3)] == [6, 6, 6]
    fleet.run_steps(60, (36, 108))
    assert fleet.survey_holder(0, 36, 108).deleted is None
    assert fleet.survey_holder(0, 36, 144).deleted.weight == 6
