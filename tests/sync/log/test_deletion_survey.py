"""A survey counts each holder's deletions once, also if more holders have deleted than it lists."""

import random
from functools import reduce

import msgspec
import pytest
from msgspec.structs import astuple, replace

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.deletion_survey import DeletionSurvey, remove_deletion_sums
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.labels import (
    MAX_SURVEY_ROUND_COUNT,
    MAX_TRACKED_DELETION_COUNT,
    DeletedLabels,
    DeletionSum,
    HolderDeletion,
    LabelSummary,
    SampleSet,
)
from sheafmesh.sync.log.ledger import MAX_NAMED_COUNT, Credit
from sheafmesh.sync.log.messages import Offer, SubtreeStatistics, encode_messages
from sheafmesh.sync.log.tally import DigestTally, OrderTarget, Tally, VoteTally
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import run_round

HOLDER_COUNT = 30


def create_head(round_number):
    return Entry.create(replace(GENESIS.fields, index=round_number, round=round_number, term=1))


def create_statistics(holder_id):
    deleted = DeletedLabels.create(0, HolderDeletion(1, 10, 10, holder_id))
    return SubtreeStatistics(1, labels=LabelSummary(deleted=deleted))


def survey_holders(surveys, round_number):
    head = create_head(round_number)
    return [survey.assign_round(create_statistics(index), head) for index, survey in enumerate(surveys, 1)]


def count_deleted_labels(subtrees):
    return reduce(SubtreeStatistics.merge, subtrees).labels.deleted.label_count


def test_late_and_repeated_surveys_add_no_unlisted_deletion():
    surveys = [DeletionSurvey() for _ in range(HOLDER_COUNT)]
    late, current, repeated = (survey_holders(surveys, round_number) for round_number in (5, 6, 6))
    subtrees = [*late, *current, *repeated, *map(remove_deletion_sums, current)]
    random.Random(0).shuffle(subtrees)

    assert count_deleted_labels(subtrees) == count_deleted_labels(current) == 10 * HOLDER_COUNT


def test_sequencer_counts_subtrees_that_are_always_late():
    surveys, sequencer = [DeletionSurvey() for _ in range(HOLDER_COUNT)], DeletionSurvey()
    sent = {round_number: survey_holders(surveys, round_number) for round_number in range(1, 12)}
    counts = []
    for round_number in range(5, 12):
        subtrees = (sent[round_number - index % 3][index] for index in range(HOLDER_COUNT))
        statistics = sequencer.add_collected_sums(reduce(SubtreeStatistics.merge, subtrees), create_head(round_number))
        counts.append(count_deleted_labels([statistics]))

    assert counts == [100, 200, *[300] * 5]


def test_sum_above_the_totals_of_its_survey_is_refused():
    fields = *astuple(create_statistics(1).labels.deleted)[:-1], (DeletionSum(3, 1, 10**6, 0),)

    with pytest.raises(ValueError, match="above its totals"):
        msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=DeletedLabels)


def test_largest_survey_fits_in_one_payload():
    count, word = 2**13, 2**31  # They take 3 and 5 bytes.
    parts = (HolderDeletion(count, count, count, word),) * MAX_TRACKED_DELETION_COUNT
    deleted = DeletedLabels(*[word] * 4, (count, word), parts, (DeletionSum(*[word] * 4),) * MAX_SURVEY_ROUND_COUNT)
    reports = (Credit(Deletion(word, word, count, word), 0, count),) * MAX_NAMED_COUNT
    labels = LabelSummary(*[word] * 3, (SampleSet(count, count, word),) * 3, *[word] * 3, reports, deleted)
    digests, votes = DigestTally((word, word), word, ((word, word),) * 2), VoteTally(*[word] * 6)
    tally = Tally(digests, votes, *[word] * 3, OrderTarget(word, word, (count, word, word)))
    statistics = SubtreeStatistics(*[word] * 6, True, (word, "n" * 48), labels, word, True, tally)
    offer = Offer(*[word] * 3, 0, GENESIS.hash, word, True, statistics, (b"link",) * 2)

    assert len(encode_messages([offer])) <= MAX_PAYLOAD_BYTES


@pytest.mark.usefixtures("random_updates")
def test_sequencer_behind_failing_links_counts_most_deletions_and_none_twice(monkeypatch):
    counts, advance_branch = [], builder.advance_branch

    def report_deletion(tracker, update, summary, *_):
        part = HolderDeletion(0, 1, 0, tracker._holder_id)
        return replace(summary, deleted=DeletedLabels.create(0, part))

    def record_survey(parent, survey, *arguments):
        counts.append(survey.deleted.label_count if survey.deleted else 0)
        return advance_branch(parent, survey, *arguments)

    monkeypatch.setattr(DeletionTracker, "record_update", report_deletion)
    monkeypatch.setattr(builder, "advance_branch", record_survey)
    group = {"name": "n", "node_count": HOLDER_COUNT, "sensor_sets": ["camera"]}
    run_round(create_simulation(group=[group | {"packet_loss": 0.2, "outage_fraction": 0.1}], seed=1), 45)

    assert 0.8 * HOLDER_COUNT <= max(counts) <= HOLDER_COUNT
