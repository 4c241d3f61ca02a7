import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import EncoderUpdate, TrainingPlan
from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.chain import Chain, replay_chain
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import DeletionSet
from sheafmesh.sync.log.entry import Entry, EntryChecks, EntryFields
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.restore_points import RestorePoint
from sheafmesh.sync.log.retraining import erase_weights
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.outer import Replica
from sheafmesh.sync.progress import Progress
from sheafmesh.sync.quantization import generate_uniform_noise
from sheafmesh.sync.snapshot import encode_exact_snapshot
from tests.model.support import create_trainer
from tests.sync.log.ledger_fleet import LedgerFleet
from tests.sync.log.radar_fleet import create_samples, create_star, probe_encoder, store_site_samples
from tests.sync.log.support import run_round


def test_large_deletion_releases_the_anchor_while_another_large_holder_is_absent():
    fleet = LedgerFleet()
    fleet.run_steps(60, (3000, 0), (3000, 0))
    absent_holders_tip = fleet.tip
    assert fleet.run_steps(20, (3000, 0)).training_fraction < 0.1
    progress = fleet.run_steps(10, (1000, 3000))
    assert (progress.training_fraction, progress.step_count) == (1, 11)
    assert fleet.compute_key(fleet.tip) > fleet.compute_key(absent_holders_tip)
    fleet.run_steps(100, (1000, 3000))
    assert fleet.run_steps(3, (1000, 3000), (3000, 0)).step_count < 20


def test_one_emptied_holder_among_many_starts_no_retraining():
    fleet, others = LedgerFleet(), [(100, 0)] * 60
    step_count = fleet.run_steps(60, (3000, 0), *others).step_count
    progress = fleet.run_steps(5, (0, 3000), *others)
    assert (progress.retraining_round, progress.step_count) == (0, step_count + 5)


def test_small_deletions_accumulate_until_they_start_one_retraining():
    fleet = LedgerFleet()
    fleet.run_steps(60, *[(400, 0)] * 10)
    rounds = [fleet.run_steps(1, *[(400, 36 * index)] * 10).retraining_round for index in range(1, 6)]
    assert rounds == [0, 0, 63, 63, 63]


def test_deletion_erases_its_fraction_of_the_weights_but_not_that_of_spent_holders():
    trained = LedgerFleet().run_steps(60, (2500, 0), (2500, 0))
    cases = [(0.15, 0), (0.5, 0), (1.0, 0), (0.9, 75), (0.9, 100)]
    percentages = [
        trained.start_retraining(61, 50, fraction, 100, spent).erased_percentage for fraction, spent in cases
    ]
    assert percentages == [0, 50, 100, 25, 0]


@pytest.mark.parametrize("kind", ["step", "snapshot", "revert"])
def test_deletion_of_all_labels_returns_to_the_initial_weights_also_for_a_holder_that_takes_its_snapshot(kind):
    codec = FactorCodec(((12, 20), (1, 12)))
    initial, trained = (generate_uniform_noise(name, codec.parameter_count) for name in ("initial", "trained"))
    base = Entry.create(EntryFields(index=1, snapshot_index=1, term_start_index=1))
    snapshot = encode_exact_snapshot(trained)
    changes = {"progress": Progress(retraining_round=9, erased_percentage=100), "snapshot_index": 1 + (kind != "step")}
    changes["checks"] = EntryChecks(restored_index=int(kind == "revert"))
    entry = Entry.create(replace(base.fields, index=2, parent=base.hash, **changes))
    replay = replay_chain(Chain((base, entry), snapshot), None, codec, initial, (RestorePoint(base.id, 0, snapshot),))
    assert (replay.chain.tip, replay.points) == (entry, ())
    assert np.linalg.norm(replay.replica.served_weights - initial) < 0.2 * np.linalg.norm(trained - initial)
    assert replay_chain(replay.chain, None, codec, initial).replica.digest == replay.replica.digest


def test_holder_that_skips_a_retraining_by_snapshot_drops_its_earlier_restore_points():
    codec = FactorCodec(((12, 20), (1, 12)))
    weights = generate_uniform_noise("trained", codec.parameter_count)
    snapshot, progress = encode_exact_snapshot(weights), Progress(retraining_round=9)
    base = Entry.create(EntryFields(index=20, snapshot_index=20, term_start_index=1, progress=progress))
    earlier_point = RestorePoint((*base.id[:2], 4), 4, snapshot)
    later_point = RestorePoint((*base.id[:2], 12), 12, snapshot, retraining_round=9)
    replay = replay_chain(Chain((base,), snapshot), None, codec, weights, (earlier_point, later_point))
    assert replay.points == (later_point,)


def test_relearning_ends_after_24_entries_also_on_a_holder_that_contributes_nothing():
    tracker, update = DeletionTracker("radar", "a", {}, DeletionSet()), EncoderUpdate(np.zeros(1, np.float32), 60)
    states = []
    for entry_round in [*[10] * 30, *range(11, 40)]:
        tip = EntryFields(round=entry_round, progress=Progress(retraining_round=10))
        tracker.record_update(update, LabelSummary.from_update(update, snr=0), tip, False, entry_round)
        states.append(tracker.is_relearning(tip))
    assert states == [True] * 52 + [False] * 7


@pytest.mark.parametrize(("erased_percentage", "expected_count"), [(0, 64), (60, 64), (80, 0)])
def test_entries_with_a_used_budget_do_not_complete_the_relearning(erased_percentage, expected_count):
    """The holder restarts at each entry, and has no budget from the 41st on."""
    update, records, states = EncoderUpdate(np.zeros(1, np.float32), 200), {}, []
    progress = Progress(retraining_round=10, erased_percentage=erased_percentage)
    for entry_round in range(10, 80):
        tracker = DeletionTracker("radar", "a", records, DeletionSet())
        tip = EntryFields(round=entry_round, progress=progress)
        states.append(tracker.is_relearning_incomplete(tip))
        tracker.record_update(update, LabelSummary.from_update(update), tip, False, entry_round, entry_round < 50)
        records |= tracker.take_records()
    assert states == [True] * expected_count + [False] * (70 - expected_count)


def get_shared_weights(host):
    return host.node._engine._holders["radar"]._weights.trained.replica.served_weights


def score_new_heads(host, latent_index):
    """Return the accuracy of a node's heads for one site on the shared encoder. Their kernel lifts any to about 38."""
    trainer = create_trainer(host.config, create_samples(300, 5, latent_index))
    samples = create_samples(1000, 999, latent_index)
    model = trainer.train_round({"radar": get_shared_weights(host)}, {}, None, TrainingPlan(is_frozen=True)).model
    beams = Predictor(host.config).predict_rows(model, samples.inputs)["beam"].argmax(axis=1)
    return 100 * (beams == samples.labels["beam"].argmax(axis=1)).mean()


def test_encoder_unlearns_deleted_labels_and_learns_corrected_ones_while_another_large_holder_is_down():
    """In the linear probe, a site that was never learned scores 10 to 14, and 23 to 26 on the initial weights."""
    simulation = create_star(3)
    pole, roof, other_roof = simulation.hosts.values()
    for host, row_count, latent_index in ((pole, 20, 2), (roof, 3000, 0), (other_roof, 3000, 2)):
        store_site_samples(host, row_count, latent_index)
    run_round(simulation, 25)
    other_roof.kill_process()
    run_round(simulation, 42)
    assert score_new_heads(pole, 0) > 80 > 50 > score_new_heads(pole, 4)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 4000), create_samples(1000, 7, 4))
    run_round(simulation, 60)
    assert score_new_heads(pole, 0) < 45 < 55 < score_new_heads(pole, 4)
    assert probe_encoder(pole, get_shared_weights(pole), 0) < 22
    other_roof.start_process()
    run_round(simulation, 80)
    assert score_new_heads(pole, 0) < 45 < 65 < score_new_heads(pole, 2)
    assert probe_encoder(pole, get_shared_weights(pole), 0) < 20


@pytest.mark.parametrize(("keys", "expected_matrix_value"), [({}, 2.0), ({"initial_percentage": 10}, 0.2)])
def test_erasure_scales_only_the_initial_matrices_and_not_in_an_earlier_releases_entry(keys, expected_matrix_value):
    replica, initial_weights = Replica.create(np.full(6, 5, np.float32)), np.full(6, 2, np.float32)
    erased = erase_weights(replica, initial_weights, ((2, 2), (1, 2)), Progress(erased_percentage=100, **keys))
    assert erased.served_weights == pytest.approx([expected_matrix_value] * 4 + [2.0] * 2)
