"""A survey counts each holder once, however late its parts arrive and whichever routes they take."""

import random

import pytest
from msgspec.structs import replace

from sheafmesh.sync.cohort import CohortRule
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.labels import DeletedLabels, LabelSummary
from sheafmesh.sync.log.messages import SubtreeStatistics, Survey
from sheafmesh.sync.log.survey import SurveyBuffer
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import create_line, run_round

HOLDER_COUNT = 30


def create_head(index, term=1):
    return Entry.create(replace(GENESIS.fields, index=index, round=index, term=term))


def create_report(head, holder_index, **fields):
    """The label count has one bit for each holder, so a holder that counts twice changes the number of bits."""
    labels = LabelSummary(label_count=1 << holder_index, deleted=DeletedLabels(0, 1, 10, 10))
    return Survey(head.index, head.term_id, SubtreeStatistics(1, labels=labels, **fields))


def run_sequencer(choose_delay, entry_count):
    """Return the statistics of each entry, if each report is late by `choose_delay(holder_index)` entries."""
    sequencer, pending, results = SurveyBuffer(GENESIS), [], []
    for index in range(1, entry_count + 1):
        sequencer.set_head(head := create_head(index))
        pending += [(index + choose_delay(holder), create_report(head, holder)) for holder in range(HOLDER_COUNT)]
        relay = SurveyBuffer(head)
        for arrival_index, report in pending:
            if arrival_index == index:
                relay.add_survey(report)
        for survey in relay.take_surveys():
            sequencer.add_survey(survey)
        results.append(sequencer.choose_survey())
    return results


@pytest.mark.parametrize("seed", range(20))
def test_no_delays_let_a_holder_count_twice(seed):
    generator = random.Random(seed)

    results = run_sequencer(lambda holder_index: generator.choice([0, 0, 1, 2, 3, 7]), entry_count=20)

    assert all(result.holder_count == result.labels.label_count.bit_count() for result in results)
    assert all(result.labels.deleted.label_count == 10 * result.holder_count for result in results)
    assert sum(result.holder_count for result in results[5:]) > 0.6 * 15 * HOLDER_COUNT


def test_sequencer_counts_subtrees_that_are_always_late():
    results = run_sequencer(lambda holder_index: holder_index % 3, entry_count=7)

    assert [result.labels.deleted.label_count for result in results] == [100, 200, *[300] * 5]


def test_sequencer_counts_a_distant_area_without_any_holders_in_between():
    results = run_sequencer(lambda holder_index: 3 * (holder_index >= 5), entry_count=7)

    assert [result.holder_count for result in results] == [5, 5, 5, 30, 30, 30, 30]


def test_partition_shows_in_the_next_survey():
    delays = iter([0] * 3 * HOLDER_COUNT + [0] * 5 + [99] * (HOLDER_COUNT - 5))

    results = run_sequencer(lambda holder_index: next(delays), entry_count=4)

    assert [result.holder_count for result in results] == [30, 30, 30, 5]


def test_request_counts_once_and_also_in_a_survey_that_is_not_the_fullest():
    old_head, head = create_head(1), create_head(2)
    surveys = SurveyBuffer(head)
    surveys.add_survey(create_report(head, 0, needs_snapshot=True))
    for holder_index in range(2):
        surveys.add_survey(create_report(old_head, holder_index))

    first = surveys.choose_survey()
    surveys.add_survey(create_report(head, 1))

    assert (first.holder_count, first.needs_snapshot) == (2, True)
    assert not surveys.choose_survey().needs_snapshot


def test_reports_for_another_branch_are_dropped():
    surveys = SurveyBuffer(create_head(5))
    surveys.add_survey(create_report(create_head(5), 0))

    surveys.set_head(create_head(6, term=2))

    assert surveys.take_surveys() == ()


@pytest.fixture
def surveys(monkeypatch):
    """The labels of each entry's survey, to which every holder reports one deleted label."""
    results, advance_branch = [], builder.advance_branch

    def report_deletion(tracker, update, summary, *_):
        return replace(summary, deleted=DeletedLabels(label_count=1))

    def record_survey(parent, survey, *arguments):
        results.append(survey.deleted.label_count if survey.deleted else 0)
        return advance_branch(parent, survey, *arguments)

    monkeypatch.setattr(DeletionTracker, "record_update", report_deletion)
    monkeypatch.setattr(builder, "advance_branch", record_survey)
    return results


@pytest.mark.usefixtures("random_updates")
def test_sequencer_behind_failing_links_counts_most_deletions_and_none_twice(surveys):
    group = {"name": "n", "node_count": HOLDER_COUNT, "sensor_sets": ["camera"]}
    run_round(create_simulation(group=[group | {"packet_loss": 0.2, "outage_fraction": 0.1}], seed=1), 45)

    assert 0.8 * HOLDER_COUNT <= max(surveys) <= HOLDER_COUNT


@pytest.mark.usefixtures("random_updates")
def test_late_answers_of_a_deep_mesh_do_not_multiply_its_holders(surveys):
    """A busy machine answers after its neighbour's timeout, which then offers the survey to another neighbour too."""
    simulation = create_line(["camera"] * 60, topology="corridor")
    generator, transmit_datagram = random.Random(0), simulation.links.transmit_datagram

    def delay_datagram(*arguments):
        return tuple(time + 0.04 * (generator.random() < 0.15) for time in transmit_datagram(*arguments))

    simulation.links.transmit_datagram = delay_datagram
    run_round(simulation, 14)

    assert max(surveys) == 60
    assert sum(surveys[-8:]) > 0.9 * 8 * 60


def test_partition_shows_in_the_second_survey_of_a_sampled_cohort():
    sequencer, holder_counts = SurveyBuffer(GENESIS), []
    for index, holder_count in enumerate([900, 900, 100, 100, 100], 1):
        head = Entry.create(replace(create_head(index).fields, cohort=CohortRule(holder_count=900)))
        sequencer.set_head(head)
        sequencer.add_survey(Survey(head.index, head.term_id, SubtreeStatistics(holder_count)))
        holder_counts.append(sequencer.choose_survey().holder_count)

    assert holder_counts == [900, 900, 900, 100, 100]
