from sheafmesh.model.steps import LocalOptimizer, scale_step_count
from sheafmesh.sync import plan
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, create_line, run_round


def test_holders_take_fewer_local_steps_once_their_log_is_long(monkeypatch):
    step_counts, start_round = [], LocalOptimizer.start_round

    def record_step_count(instance, weights, fusion, samples, step_count, step_scales):
        step_counts.append(step_count)
        start_round(instance, weights, fusion, samples, step_count, step_scales)

    monkeypatch.setattr(LocalOptimizer, "start_round", record_step_count)
    monkeypatch.setattr(plan, "PARAMETERS", plan.PlanParameters(full_rate_step_count=2, rate_exponent=2))
    run_round(create_line(["camera"] * 2, sample_count=UNLIMITED_SAMPLE_COUNT), 10)
    assert step_counts[:4] == [20] * 4
    assert step_counts[-4:] == [4] * 4


def test_steps_follow_the_root_of_the_rows_within_limits():
    assert [scale_step_count(10, row_count) for row_count in (2, 25, 100, 400, 8_000)] == [4, 5, 10, 20, 20]
