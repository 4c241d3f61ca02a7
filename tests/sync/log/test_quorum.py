"""A deep mesh or a slow job lengthens a step, and a cohort of bounded size counts in it."""

import dataclasses
from itertools import groupby, pairwise

import pytest

from sheafmesh.sync import cohort
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.contributor import Contributor
from sheafmesh.sync.log.entry import EntryFields, StepTiming
from sheafmesh.sync.log.membership import Membership
from sheafmesh.sync.log.parameters import ENTRIES
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.log.schedule import choose_timing, compute_append_time
from sheafmesh.sync.log.sums import Accumulator
from tests.sync.log.support import count_events, create_line, cut_link, get_encoder_statuses, get_relay, run_round

pytestmark = pytest.mark.usefixtures("random_updates")

HOLDER_WEIGHT = 31


@pytest.fixture
def steps(monkeypatch):
    """The fields of each entry that a sequencer builds, with the weight that was trained from its parent."""
    results, build_entry = [], builder.EntryBuilder.build_entry

    def record_entry(builder, head, digest, is_new_term, total, *arguments):
        entry = build_entry(builder, head, digest, is_new_term, total, *arguments)
        results.append((entry.fields, total.weight - total.late_weight if total else 0))
        return entry

    monkeypatch.setattr(builder.EntryBuilder, "build_entry", record_entry)
    return results


def compute_step_rounds(steps):
    return [later.append_time - earlier.append_time for (earlier, _), (later, _) in pairwise(steps)]


def assert_quorum(steps, holder_count):
    """The wait shrinks with the weight that has arrived, so a single step may have somewhat less than the quorum."""
    shares = [weight / (holder_count * HOLDER_WEIGHT) for _, weight in steps]
    assert min(shares) >= 0.5
    assert sum(shares) / len(shares) >= 0.8


def create_deep_line(node_count=24, **keys):
    """Return a line that an entry and its sums take more than a round to cross, even from its middle."""
    return create_line(["camera"] * node_count, round_seconds=0.8, **keys)


def test_shallow_mesh_appends_at_the_start_of_each_round_also_without_a_quorum(steps):
    simulation = create_line(["camera"] * 8)
    run_round(simulation, 8)
    for index in (1, 5):
        cut_link(simulation, index, index + 1)
    sequencer_id = steps[-1][0].sequencer
    run_round(simulation, 10)

    own_steps = [step for step in steps if step[0].sequencer == sequencer_id]
    assert own_steps[-1][1] < 0.8 * own_steps[-3][0].timing.cohort_weight
    assert compute_step_rounds(own_steps[-5:]) == [1] * 4
    assert count_events(simulation, "handovers") == 0


def test_deep_mesh_takes_longer_steps_with_a_quorum_and_without_an_election(steps):
    simulation = create_deep_line()
    run_round(simulation, 14)
    election_count = count_events(simulation, "elections")
    run_round(simulation, 25)

    last_steps = steps[-6:]
    assert all(1 < rounds <= 3 for rounds in compute_step_rounds(last_steps))
    assert_quorum(last_steps, 24)
    holder_counts = [fields.holder_count for fields, _ in last_steps]
    assert 20 <= min(holder_counts) <= max(holder_counts) == 24
    assert count_events(simulation, "elections") == election_count


@pytest.mark.parametrize("first_index", [0, 20])
def test_role_moves_to_the_middle_of_a_deep_mesh_and_stays(steps, first_index):
    simulation = create_deep_line()
    simulation.run_until(-0.5)
    for index, host in simulation.hosts.items():
        host.node._engine._holders["camera"].restart_timeout(-2 if index == first_index else 3)
    run_round(simulation, 28)

    terms = [node_id for node_id, _ in groupby(fields.sequencer for fields, _ in steps)]
    assert terms[0] == simulation.hosts[first_index].id
    assert 2 <= len(terms) <= 4
    assert 6 <= simulation.deployment.city.index_by_id[terms[-1]] < 18
    assert {fields.sequencer for fields, _ in steps[-6:]} == {terms[-1]}
    assert count_events(simulation, "elections") == 1
    counts = [fields.contributor_count for (parent, _), (fields, _) in pairwise(steps) if parent.successor]
    assert min(counts) > 0.5 * 24  # The successor's wave turns the sums toward it.


def test_slow_jobs_lengthen_a_step_and_do_not_empty_it(steps):
    simulation = create_line(["camera"] * 12, round_seconds=1, job_seconds_range=[0.5, 0.5])
    run_round(simulation, 24)

    assert sum(compute_step_rounds(steps[-7:])) > 6
    assert_quorum(steps[-6:], 12)
    assert count_events(simulation, "update_jobs") > 0 == count_events(simulation, "late_rounds")


def test_threshold_bounds_the_cohort_and_every_holder_takes_its_turn(monkeypatch, steps):
    monkeypatch.setattr(cohort, "PARAMETERS", dataclasses.replace(cohort.PARAMETERS, member_count=10))
    simulation = create_line(["camera"] * 40, topology="corridor")
    run_round(simulation, 24)

    counts = [fields.contributor_count for fields, _ in steps[-20:]]
    assert 8 <= sum(counts) / len(counts) <= 12
    assert max(counts) <= 20
    assert len({status.sequencer for status in get_encoder_statuses(simulation).values()}) == 1


@pytest.fixture
def contributions(monkeypatch):
    """The index of each contribution's entry, and its holder's distance from the sequencer."""
    results, contribute_update = [], Contributor._contribute_update

    def record_contribution(contributor, base, update, snr, position):
        results.append((base.index, position.depth))
        contribute_update(contributor, base, update, snr, position)

    monkeypatch.setattr(Contributor, "_contribute_update", record_contribution)
    return results


def test_young_log_samples_the_near_holders_and_an_older_one_reaches_the_far_ones(monkeypatch, steps, contributions):
    monkeypatch.setattr(cohort, "PARAMETERS", dataclasses.replace(cohort.PARAMETERS, member_count=8))
    monkeypatch.setattr(builder, "ENTRIES", dataclasses.replace(ENTRIES, early_step_count=18))
    run_round(create_deep_line(node_count=36), 42)

    young = [step for step in steps if 8 <= step[0].progress.step_count < 18]
    old = [step for step in steps if step[0].progress.step_count > 19]
    young_depths, old_depths = (
        [depth for index, depth in contributions if group[0][0].index <= index < group[-1][0].index]
        for group in (young, old)
    )
    assert max(compute_step_rounds(young)) < 1.5 < min(compute_step_rounds(old))
    assert max(young_depths) + 4 <= max(old_depths)
    # No holder spends its budget on a sum that misses the step, and the near ones fill the cohort.
    assert len(young_depths) == sum(fields.contributor_count for fields, _ in young[1:]) > 6 * (len(young) - 1)


def test_cohort_keeps_its_size_when_the_slot_grows(monkeypatch, steps):
    monkeypatch.setattr(cohort, "PARAMETERS", dataclasses.replace(cohort.PARAMETERS, member_count=8))
    monkeypatch.setattr(builder, "ENTRIES", dataclasses.replace(ENTRIES, early_step_count=10))
    probability_sums, compute_probability = {}, Membership.compute_probability

    def record_probability(membership, position):
        probability = compute_probability(membership, position)
        probability_sums.setdefault(position.head.index, {})[membership] = probability
        return probability

    monkeypatch.setattr(Membership, "compute_probability", record_probability)
    run_round(create_deep_line(node_count=36), 22)

    later_steps = [fields for fields, _ in steps[:-1] if fields.progress.step_count >= 8]
    assert later_steps[-1].timing.slot > 1.4 * later_steps[0].timing.slot
    assert all(5 < sum(probability_sums[fields.index].values()) < 10 for fields in later_steps)


def test_sampled_cohort_waits_for_a_stalled_trunk_and_drops_a_sum_that_misses_its_step(monkeypatch, steps):
    monkeypatch.setattr(cohort, "PARAMETERS", dataclasses.replace(cohort.PARAMETERS, member_count=10))
    simulation = create_line(["camera"] * 12)
    run_round(simulation, 8)
    index = simulation.deployment.city.index_by_id[steps[-1][0].sequencer]
    for start_time, end_time in ((9.2, 10.1), (14.2, 16.4)):
        simulation.run_until(start_time)
        simulation.blocked_links |= {(index - 1, index), (index + 1, index)}
        simulation.run_until(end_time)
        simulation.blocked_links.clear()
    run_round(simulation, 19)

    own_steps = [step for step in steps if step[0].sequencer == simulation.hosts[index].id]
    stalled = next(fields for fields, _ in own_steps if fields.round >= 10)
    assert stalled.append_time > 10.1
    assert stalled.contributor_count >= 6
    assert all(fields.weight == punctual_weight for fields, punctual_weight in steps if fields.round >= 8)


def test_role_moves_to_the_middle_before_the_holders_of_a_sampled_cohort_can_contribute(monkeypatch, steps):
    monkeypatch.setattr(cohort, "PARAMETERS", dataclasses.replace(cohort.PARAMETERS, member_count=8))
    monkeypatch.setattr(Contributor, "compute_snr", lambda *_: 0.0)
    simulation = create_deep_line()
    simulation.run_until(-0.5)
    for index, host in simulation.hosts.items():
        host.node._engine._holders["camera"].restart_timeout(3 if index else -2)
    run_round(simulation, 16)

    assert not any(fields.weight for fields, _ in steps)
    assert 6 <= simulation.deployment.city.index_by_id[steps[-1][0].sequencer] < 18


def test_evidence_of_long_steps_grows_as_fast_as_that_of_a_side_with_quick_steps(steps):
    """The evidence orders the branches after a partition, and its growth is limited in both fleets."""
    roots = []
    for simulation in (create_deep_line(), create_line(["camera"] * 24)):
        run_round(simulation, 16)
        (first, _), (last, _) = next(step for step in steps if step[0].round >= 7), steps[-1]
        growth = last.progress.scaled_evidence_root - first.progress.scaled_evidence_root
        roots.append((last.index - first.index, growth / (last.round - first.round)))
        steps.clear()

    (slow_count, slow_growth), (quick_count, quick_growth) = roots
    assert slow_count < 0.8 * quick_count
    assert slow_growth == pytest.approx(quick_growth, rel=0.02)


def test_member_that_restarts_within_a_step_contributes_to_it_once(monkeypatch, steps):
    entry_indices, add_part = [], Accumulator.add_part
    simulation = create_deep_line(node_count=36)
    run_round(simulation, 12)
    host = simulation.hosts[simulation.deployment.city.index_by_id[steps[-1][0].sequencer] + 1]

    def record_part(accumulator, part):
        if part.encoded is None and host.node and accumulator is get_relay(simulation, host.index).accumulator:
            entry_indices.append(part.entry.index)
        add_part(accumulator, part)

    monkeypatch.setattr(Accumulator, "add_part", record_part)
    host.is_disk_full = True  # The stored chain then lacks the entry.
    while not entry_indices:
        simulation.run_until(simulation.time + 0.01)
    host.kill_process()
    host.is_disk_full = False
    host.start_process()
    simulation.run_until(simulation.time + 7)

    assert len(set(entry_indices)) == len(entry_indices) > 1


def test_wait_for_a_quorum_shrinks_with_the_weight_that_has_arrived():
    head = EntryFields(
        index=9, round=20, timing=StepTiming(append_phase=500, slot=1200, max_step=2400, cohort_weight=100)
    )

    times = [compute_append_time(head, weight) for weight in (0, 40, 70, 80, 100)]

    assert times[0] == pytest.approx(head.latest_next_time) == pytest.approx(22.9)
    assert times[0] > times[1] > times[2] > times[3] == times[4] == pytest.approx(21.7)


@pytest.mark.parametrize("max_stale_rounds", [1, 2, 4, 20])
def test_step_ends_before_its_sums_are_stale(max_stale_rounds):
    timing = choose_timing(StepTiming(), ReturnTimes.create(3.5, 1000, 8), 100, 20.99, max_stale_rounds)
    head = EntryFields(index=9, round=20, timing=timing)

    assert int(head.latest_next_time) - head.round <= min(max_stale_rounds, 3)
