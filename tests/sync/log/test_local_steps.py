from dataclasses import replace

from sheafmesh.model import stepped
from sheafmesh.model.steps import LocalOptimizer, scale_step_count
from sheafmesh.sync import cohort, plan
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, create_line, get_relay, run_round


def test_holders_take_fewer_local_steps_once_their_log_is_long(monkeypatch):
    step_counts, start_round = [], LocalOptimizer.start_round

    def record_step_count(instance, weights, fusion, samples, step_count, *arguments):
        step_counts.append(step_count)
        start_round(instance, weights, fusion, samples, step_count, *arguments)

    monkeypatch.setattr(LocalOptimizer, "start_round", record_step_count)
    monkeypatch.setattr(plan, "PARAMETERS", plan.PlanParameters(full_rate_step_count=2, rate_exponent=2))
    run_round(create_line(["camera"] * 2, sample_count=UNLIMITED_SAMPLE_COUNT), 10)
    assert step_counts[:4] == [20] * 4
    assert step_counts[-4:] == [4] * 4


def test_only_members_take_local_steps_and_all_holders_stay_in_the_survey(monkeypatch, contributor_counts):
    monkeypatch.setattr(cohort, "PARAMETERS", replace(cohort.PARAMETERS, member_count=3))
    monkeypatch.setattr(stepped, "MAX_PARAMETER_COUNT", 0)
    series_count, start_round = 0, LocalOptimizer.start_round

    def count_series(*arguments):
        nonlocal series_count
        series_count += 1
        start_round(*arguments)

    simulation = create_line(["camera"] * 10, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 5)
    monkeypatch.setattr(LocalOptimizer, "start_round", count_series)
    run_round(simulation, 13)

    contribution_count = sum(contributor_counts[-8:])
    assert 2 * 8 <= contribution_count <= 4 * 8
    assert abs(series_count - contribution_count) <= 5  # The two periods differ by one step.
    assert get_relay(simulation, 0).state.position.head.fields.cohort.holder_count == 10


def test_steps_follow_the_root_of_the_rows_within_limits():
    assert [scale_step_count(10, row_count) for row_count in (2, 25, 100, 400, 8_000)] == [4, 5, 10, 20, 20]
