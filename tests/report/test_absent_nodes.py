"""Nodes that are down turn no check off."""

import base64

import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import update_manifest
from sheafmesh.testbed.report.build import build_report
from sheafmesh.testbed.report.city_map import NO_SCORE, build_city_map
from sheafmesh.testbed.report.scores import build_score_sets
from tests.report.support import SyntheticRun, create_event, create_status

ROUND_COUNT = 100
DOWN_INDEX = 3


def create_run_with_outage(directory, start_round, kind="power_cut"):
    events = [create_event("partition", 4, 8), create_event(kind, start_round, ROUND_COUNT, fraction=0.1)]
    synthetic = SyntheticRun(directory, event=events, round_count=ROUND_COUNT)
    node_id = synthetic.ids[DOWN_INDEX]
    synthetic.recorder.record_status(node_id, 1, create_status(node_id, 1), 1)
    synthetic.recorder.record_process_event(node_id, start_round, "exit")
    return synthetic


@pytest.mark.parametrize(("start_round", "kind"), [(2, "power_cut"), (12, "power_cut"), (12, "pause")])
def test_fleet_that_never_agrees_fails_while_one_node_stays_down(tmp_path, start_round, kind):
    synthetic = create_run_with_outage(tmp_path, start_round, kind)
    assert synthetic.add_models(get_disagreement=lambda _: 0.5).build_report().violations["reconvergence"] == 1


def test_heal_time_leaves_out_a_target_that_stays_down(tmp_path):
    synthetic = create_run_with_outage(tmp_path, 6)
    (heal,) = synthetic.add_models(get_disagreement=lambda number: 0.5 * (number < 14)).build_report().heals
    assert (heal.heal_rounds, heal.verdict) == (5, "passed")


def test_node_that_is_down_has_no_status_score(tmp_path):
    synthetic = create_run_with_outage(tmp_path, 6)
    run = synthetic.add_models().load_run()
    frames = build_city_map(run, build_score_sets(run, synthetic.create_references()))["frames"]
    assert [base64.b64decode(frame["held_out_scores"])[DOWN_INDEX] for frame in (frames[2], frames[-1])] == [
        70,
        NO_SCORE,
    ]


def test_group_without_a_scored_node_is_inconclusive(tmp_path):
    synthetic = SyntheticRun(tmp_path, expect={"min_group_gap_closed": 0.9}).add_models()
    scores = synthetic.recorder.block.scores
    scores[:] = [score for score in scores if score.node >= 10]
    (outcome,) = synthetic.build_report().expectations
    assert outcome.verdict == "inconclusive"
    assert "no node of group a" in outcome.message


def test_datagrams_that_were_not_counted_fail_the_run(tmp_path):
    synthetic = SyntheticRun(tmp_path).add_models()
    synthetic.recorder.add_total("emulator_overflowed_datagrams", 3)
    assert "3 datagrams escaped the budget check" in "".join(synthetic.build_report().failures)


def test_shard_that_stopped_early_fails_and_one_of_another_run_is_refused(tmp_path):
    shards = [SyntheticRun(tmp_path / str(index), shard=(index, 2)) for index in range(2)]
    directories, references = [shard.directory for shard in shards], shards[0].add_models().create_references()
    for shard in shards:
        shard.recorder.close()
    update_manifest(directories[1], is_running=True)
    assert build_report(Run(directories), references).failures == ["shards [1] did not finish the run"]
    update_manifest(directories[1], epoch_unix_seconds=1.0)
    with pytest.raises(InputError, match="not shards of one run"):
        Run(directories)


@pytest.mark.parametrize(("targets", "expected_count"), [(["a", "b"], 1), (["a"], 2)])
def test_wait_for_the_epoch_is_exempt_only_if_every_clock_is_slow(tmp_path, targets, expected_count):
    synthetic = SyntheticRun(tmp_path, event=[create_event("clock_step", 0, 19, targets, factor=-50)]).add_models()
    assert synthetic.load_run().is_serving(0, np.array([4.5, 6.5]), 0.0).sum() == expected_count


def test_fleet_that_never_agrees_fails_while_one_disk_stays_full(tmp_path):
    events = [create_event("partition", 4, 8), create_event("full_disk", 2, ROUND_COUNT, fraction=0.1)]
    synthetic = SyntheticRun(tmp_path, event=events, round_count=ROUND_COUNT)
    assert not synthetic.add_models(get_disagreement=lambda _: 0.5).build_report().passed
