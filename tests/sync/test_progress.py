import math
import random

import pytest

from sheafmesh.sync.anchoring import Anchoring
from sheafmesh.sync.progress import FRESHNESS_UNITS, Progress, compute_evidence_level


def advance_steps(progress, step_count, label_count, holder_weight, stored_weight=None):
    for _ in range(step_count):
        progress = progress.record_step(holder_weight, holder_weight, stored_weight or holder_weight)
        progress = progress.record_labels(label_count)
    return progress


TRAINED = advance_steps(Progress(), 100, label_count=1000, holder_weight=100)


def test_evidence_approaches_the_label_count_and_time_cannot_raise_it_further():
    assert 950 < TRAINED.evidence <= advance_steps(TRAINED, 10_000, 1000, 100).evidence <= 1000


def test_young_branch_with_many_labels_overtakes_an_old_one_only_after_it_has_trained():
    young, older = (advance_steps(Progress(), step_count, 10**6, 10**4) for step_count in (5, 12))
    assert (
        compute_evidence_level(young.evidence)
        < compute_evidence_level(TRAINED.evidence)
        < compute_evidence_level(older.evidence)
    )


def test_one_more_step_at_a_fork_rarely_raises_the_evidence_level():
    progress, levels = TRAINED, set()
    for label_count in range(1000, 2000):
        progress = advance_steps(progress, 1, label_count, 100)
        levels.add(compute_evidence_level(progress.evidence))
    assert 5 <= len(levels) <= 12


def test_branch_that_loses_labels_keeps_its_evidence_and_trains_less():
    remainders = [advance_steps(TRAINED, 500, count, math.isqrt(10 * count)) for count in (30, 500, 960)]
    assert {remainder.evidence for remainder in remainders} == {TRAINED.evidence}
    fractions = [remainder.training_fraction for remainder in remainders]
    assert 0 < fractions[0] < 0.03 < fractions[1] < 0.5 < fractions[2] == 1


def test_branch_that_loses_many_sites_with_few_labels_is_anchored_too():
    remainder = advance_steps(TRAINED, 500, label_count=960, holder_weight=40)
    assert remainder.training_fraction < 0.25
    assert remainder.mean_weight == pytest.approx(TRAINED.mean_weight, rel=0.05)


def test_side_of_an_early_partition_is_not_anchored_to_untrained_weights():
    assert advance_steps(advance_steps(Progress(), 3, 20_000, 1000), 100, 2000, 200).training_fraction == 1


def test_new_labels_replace_those_of_retired_holders():
    progress = advance_steps(advance_steps(TRAINED, 100, 100, 20), 100, 1500, 110)
    assert progress.training_fraction == 1
    assert progress.evidence > TRAINED.evidence


def test_lost_and_repeated_surveys_do_not_slow_a_branch():
    generator, progress, fractions = random.Random(0), TRAINED, []
    for _ in range(5000):
        received_fraction = generator.uniform(0.4, 1.2)
        progress = advance_steps(progress, 1, round(1000 * received_fraction), round(100 * received_fraction))
        fractions.append(progress.training_fraction)
    assert sum(fractions[-1000:]) / 1000 > 0.9


def test_rate_schedule_moves_back_when_a_large_district_joins_but_not_after_a_heal():
    old = advance_steps(TRAINED, 1000, 1000, 100)
    joined = advance_steps(old, 2, 20_000, 1000)
    assert joined.step_count < 20
    assert joined.mean_weight == 1000
    assert advance_steps(advance_steps(old, 100, 30, 5), 2, 1000, 100).step_count > 1000


def test_new_district_relaxes_a_branch_whose_old_holders_no_longer_contribute():
    silent = advance_steps(TRAINED, 200, label_count=400, holder_weight=20, stored_weight=100)
    joined = advance_steps(silent, 10, label_count=700, holder_weight=50, stored_weight=140)
    exhausted = advance_steps(joined, 10, label_count=400, holder_weight=20, stored_weight=140)
    assert silent.training_fraction < 0.01
    assert joined.training_fraction == pytest.approx(40 / 140, rel=0.3)
    assert joined.step_count < 30
    assert exhausted.training_fraction < 0.03


def test_anchor_follows_a_gradual_loss_of_holders_but_not_a_flapping_link():
    def count_renewals(holder_weights):
        progress, renewal_count = TRAINED, 0
        for holder_weight in holder_weights:
            progress = advance_steps(progress, 1, 1000, holder_weight)
            renewal_count += progress.anchoring.is_renewed
        return renewal_count

    assert count_renewals(range(100, 10, -1)) == 8
    assert count_renewals(([30] * 10 + [70] * 10) * 20) == 1


@pytest.mark.parametrize("remaining_weight", [20, 100], ids=["deleted", "relabelled"])
def test_withdrawn_labels_restart_the_schedule_once_and_anchor_nothing(remaining_weight):
    corrected = advance_steps(
        TRAINED.start_retraining(1, 80, 0.8, remaining_weight, 0), 10, remaining_weight**2 // 10, remaining_weight
    )
    assert corrected.training_fraction == 1
    assert corrected.step_count < 20
    assert corrected.evidence >= TRAINED.evidence
    after_lost_survey = advance_steps(corrected, 50, 40, remaining_weight)
    assert advance_steps(after_lost_survey, 1, 40, remaining_weight).step_count > 60


def test_deletion_of_under_a_fifth_of_the_labels_does_not_release_the_anchor_of_absent_holders():
    assert advance_steps(TRAINED.start_retraining(1, 30, 0.15, 10, 0), 50, 20, 10).training_fraction < 0.5


def test_evidence_grows_without_steps_only_on_a_branch_that_has_trained():
    young = advance_steps(Progress(), 5, 1000, 100)
    assert young.record_labels(1000).evidence > young.evidence
    assert Progress().record_labels(1000) == Progress()


def test_schedule_moves_further_back_the_more_of_the_labels_are_new():
    old = advance_steps(Progress(), 1000, 1000, 100)
    few_new, many_new = (advance_steps(old, 2, 10 * weight, weight).step_count for weight in (140, 1000))
    assert many_new <= 3 < 10 <= few_new < 20


@pytest.mark.parametrize(("present_percentage", "max_fraction"), [(50, 0.6), (5, 0.06)])
def test_anchored_branch_trains_on_fresh_labels_in_proportion_to_their_share(present_percentage, max_fraction):
    anchored = Progress(anchoring=Anchoring((present_percentage,))).record_freshness(0, 100)

    fresh = anchored.record_freshness(FRESHNESS_UNITS * 50, 100)

    assert 5 * anchored.training_fraction < fresh.training_fraction < max_fraction
