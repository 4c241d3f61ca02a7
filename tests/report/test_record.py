"""The record's format, its merge, and the checks that span recorders."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.config import InputError
from sheafmesh.storage.types import AppliedUpdate
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import decode_table, encode_table, read_blocks
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.report.build import build_report
from tests.report.support import SyntheticRun, count_run_violations, create_event, create_status


def count_violations(synthetic):
    return count_run_violations(synthetic.load_run())


@settings(derandomize=True, max_examples=50)
@given(st.lists(st.tuples(*[st.integers(-(2**40), 2**40)] * 3), min_size=1))
def test_a_table_survives_encoding(rows):
    assert decode_table("sent", encode_table(rows)).tolist() == [list(row) for row in sorted(rows)]


def test_a_part_that_is_cut_or_zeroed_at_any_byte_keeps_its_complete_blocks(tmp_path):
    synthetic = SyntheticRun(tmp_path)
    synthetic.recorder.flush()
    (path,) = tmp_path.glob("record/*.part")
    first_size = path.stat().st_size
    synthetic.recorder.record_sent(synthetic.ids[0], 1.0, 100)
    synthetic.recorder.close()
    data = path.read_bytes()
    for size in range(len(data)):
        for tail in (b"", b"\0" * 64):
            path.write_bytes(data[:size] + tail)
            assert len(list(read_blocks(path))) == (size >= first_size)


def test_a_rounds_bytes_are_summed_over_recorders_and_the_budget_itself_is_allowed(tmp_path):
    synthetic = SyntheticRun(tmp_path)
    other = Recorder(tmp_path, synthetic.ids)
    for node_id, byte_count in zip(synthetic.ids, (12_000, 12_001), strict=False):
        synthetic.recorder.record_sent(node_id, 3.1, 20_000)
        other.record_sent(node_id, 3.9, byte_count)
        other.record_sent(node_id, 4.0, 32_000)
    other.close()
    report = synthetic.add_models().build_report()
    assert (report.violations["budget"], report.max_round_bytes, report.passed) == (1, 32_001, False)
    assert report.violation_examples["budget"][0].node == synthetic.ids[1]


def test_checks_span_a_power_loss_of_the_recorder(tmp_path):
    synthetic = SyntheticRun(tmp_path)
    node_id = synthetic.ids[0]
    interrupted = Recorder(tmp_path, synthetic.ids)
    interrupted.record_acknowledged_samples(node_id, 2.0, range(10))
    interrupted.record_request(node_id, 5.5, 1.0, 5, 5.5)
    interrupted.flush()
    synthetic.recorder.record_disk(node_id, 9.0, 4, range(7), is_disk_kept=True)
    synthetic.recorder.record_process_event(node_id, 9.0, "start")
    synthetic.recorder.record_request(node_id, 11.5, 1.0, 4, 11.5)
    synthetic.recorder.record_disk(node_id, 20.0, 19, range(7), is_disk_kept=True)
    assert count_violations(synthetic) == {"rollback": 2, "lost_sample": 3}


def test_a_wiped_disk_loses_no_sample_and_may_apply_an_update_again(tmp_path):
    synthetic = SyntheticRun(tmp_path)
    recorder, (node_id, peer_id, *_) = synthetic.recorder, synthetic.ids
    recorder.record_acknowledged_samples(node_id, 2.0, range(10))
    recorder.record_request(node_id, 3.5, 1.0, 3, 3.5)
    recorder.record_delivery(peer_id, node_id, 3.0)
    recorder.record_applied_updates(node_id, 3.9, [AppliedUpdate(peer_id, "sheaf", 3, 3)])
    recorder.record_disk(node_id, 5.0, None, [], is_disk_kept=False)
    recorder.record_disk(node_id, 6.5, None, [], is_disk_kept=True)
    recorder.record_applied_updates(node_id, 7.9, [AppliedUpdate(peer_id, "sheaf", 3, 7)])
    assert count_violations(synthetic) == {}


@pytest.mark.parametrize(("due_time", "expected"), [(5.2, {}), (5.4, {"rollback": 1})])
def test_overlapping_requests_may_be_answered_in_either_order(tmp_path, due_time, expected):
    synthetic = SyntheticRun(tmp_path)
    synthetic.recorder.record_request(synthetic.ids[0], 5.25, 1.0, 5, 5.3)
    synthetic.recorder.record_request(synthetic.ids[0], due_time, 1.0, 4, 5.5)
    assert count_violations(synthetic) == expected


@pytest.mark.parametrize(
    ("due_time", "expected_count"), [(0.9, 0), (1.0, 1), (4.8, 1), (4.99, 0), (5.5, 0), (6.98, 0), (7.0, 1)]
)
@pytest.mark.parametrize("kinds", [("exit", "start"), ("pause", "resume")])
def test_a_failed_request_is_exempt_only_while_down_and_for_one_round(tmp_path, kinds, due_time, expected_count):
    synthetic = SyntheticRun(tmp_path)
    synthetic.recorder.record_disk(synthetic.ids[0], 6.0, 4, [], is_disk_kept=True)
    for time, kind in zip((5.0, 6.0), kinds, strict=True):
        synthetic.recorder.record_process_event(synthetic.ids[0], time, kind)
    synthetic.recorder.record_request(synthetic.ids[0], due_time, 1.0, None, due_time)
    assert count_violations(synthetic).get("availability", 0) == expected_count


@pytest.mark.parametrize(("events", "expected"), [([], {"availability": 3}), ([create_event("full_disk", 5, 9)], {})])
def test_a_stall_is_a_violation_unless_the_testbed_filled_the_disk(tmp_path, events, expected):
    synthetic = SyntheticRun(tmp_path, event=events)
    for time in range(1, 20):
        status = create_status(synthetic.ids[0], 5 if 5 <= time <= 10 else time)
        synthetic.recorder.record_status(synthetic.ids[0], time, status, time)
    assert count_violations(synthetic) == expected


def test_counters_and_resources_are_summed_over_incarnations(tmp_path):
    synthetic = SyntheticRun(tmp_path).add_models()
    node_id = synthetic.ids[0]
    for time, process_id, count in [(1, 100, 1), (2, 100, 2), (3, 100, 3), (5, 200, 1), (6, 200, 2)]:
        status = create_status(node_id, time, count, elections=count, late_rounds=1)
        synthetic.recorder.record_status(node_id, time, status, time)
        synthetic.recorder.record_resources(node_id, time, process_id, 40 * 2**20, 0.25 * count, 1000 * count)
    report = synthetic.build_report()
    assert (report.election_count, report.late_round_share) == (5, 0.4)
    assert (report.memory_mib_per_node, report.cpu_seconds_per_round, report.disk_bytes_per_round) == (40, 0.25, 1000)


def test_shards_merge_in_any_order_and_a_missing_one_fails_the_run(tmp_path):
    shards = [SyntheticRun(tmp_path / str(index), shard=(index, 2)).add_models() for index in range(2)]
    for shard in shards:
        shard.recorder.close()
    references = shards[0].create_references()
    directories = [shard.directory for shard in shards]
    reports = [build_report(Run(chosen), references) for chosen in (directories, directories[::-1], directories[:1])]
    assert reports[0].passed
    assert msgspec.json.encode(reports[0]) == msgspec.json.encode(reports[1])
    assert reports[2].failures[0] == "shards [1] of 2 are missing"


def test_directories_that_are_not_the_shards_of_one_run_are_refused(tmp_path):
    first = SyntheticRun(tmp_path / "first", shard=(0, 2)).directory
    other = SyntheticRun(tmp_path / "other", shard=(1, 2), seed=9).directory
    for directories, message in (([first, other], "scenario differs"), ([first, first], "both hold shard_index 0")):
        with pytest.raises(InputError, match=message):
            Run(directories)
    with pytest.raises(InputError, match="not the output directory of a run"):
        Run([tmp_path])


def test_an_unfinished_run_does_not_pass(tmp_path):
    report = SyntheticRun(tmp_path).build_report()
    assert not report.passed
    assert "did not finish" in report.failures[0]


def test_a_node_that_never_started_fails_the_run(tmp_path):
    synthetic = SyntheticRun(tmp_path).add_models()
    synthetic.recorder.block.process_events.pop()
    assert synthetic.build_report().failures == [f"1 nodes never started, among them {synthetic.ids[-1]}"]
