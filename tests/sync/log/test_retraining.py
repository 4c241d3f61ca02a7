from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import TrainingPlan
from sheafmesh.storage.types import SampleSelection
from tests.model.support import create_trainer
from tests.sync.log.ledger_fleet import LedgerFleet
from tests.sync.log.radar_fleet import create_samples, create_star, store_site_samples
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


def probe_encoder(host, latent_index):
    """Return the accuracy of a new head for one site on the shared encoder."""
    weights = host.node._engine._holders["radar"]._weights.trained.replica.served_weights
    trainer, samples = (
        create_trainer(host.config, create_samples(300, 5, latent_index)),
        create_samples(1000, 999, latent_index),
    )
    model = trainer.train_round({"radar": weights}, {}, None, TrainingPlan(is_frozen=True)).model
    beams = Predictor(host.config).predict_rows(model, samples.inputs)["beam"].argmax(axis=1)
    return 100 * (beams == samples.labels["beam"].argmax(axis=1)).mean()


def test_encoder_unlearns_deleted_labels_and_learns_corrected_ones_while_another_large_holder_is_down():
    simulation = create_star(3)
    pole, roof, other_roof = simulation.hosts.values()
    for host, row_count, latent_index in ((pole, 20, 2), (roof, 3000, 0), (other_roof, 3000, 2)):
        store_site_samples(host, row_count, latent_index)
    run_round(simulation, 25)
    other_roof.kill_process()
    run_round(simulation, 42)
    assert probe_encoder(pole, 0) > 80 > 50 > probe_encoder(pole, 4)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 4000), create_samples(1000, 7, 4))
    run_round(simulation, 60)
    assert probe_encoder(pole, 0) < 45 < 55 < probe_encoder(pole, 4)
    other_roof.start_process()
    run_round(simulation, 80)
    assert probe_encoder(pole, 0) < 45 < 65 < probe_encoder(pole, 2)
