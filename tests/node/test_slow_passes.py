"""With slow passes, LOCAL, a frozen model and a reloaded node reuse embeddings and spread their work over rounds."""

from dataclasses import replace

import pytest

from sheafmesh.mixture.selection import Origin, Slot
from sheafmesh.model import embeddings, pending_fit, stepped
from sheafmesh.model.memory_plan import MemoryPlan
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import local_model
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.local_model import LabelCoupler, LocalModel, SharedRound
from sheafmesh.node.saved_model import SavedModel
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("position",), ("beam",))
DIGESTS = compute_encoder_digests(CONFIG.fleet)
ROW_COUNT, ROUND_ROW_COUNT, CHUNK_ROW_COUNT = 100, 20, 2
ROW_FLOPS = CONFIG.fleet.round_seconds * embeddings.LIMITS.nominal_flops_per_second / ROUND_ROW_COUNT
SAMPLES = render_samples(CONFIG, ROW_COUNT)
WEAK_LOG_PLAN = TrainingPlan(evidence={"position": LogEvidence(0, 0)})


@pytest.fixture
def row_counts(monkeypatch):
    """The rows of each embedding pass. One round has time for `ROUND_ROW_COUNT`."""
    counts, embed_rows = [], embeddings._embed_rows
    monkeypatch.setattr(pending_fit, "MAX_COPIED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(stepped, "MAX_PARAMETER_COUNT", 0)
    monkeypatch.setattr(embeddings, "LIMITS", replace(embeddings.LIMITS, max_embedding_error=0))
    monkeypatch.setattr(embeddings.EmbeddingCache, "is_slow", lambda _: True)
    monkeypatch.setattr("sheafmesh.model.cost.Cost.get_chunk_rows", lambda _: CHUNK_ROW_COUNT)
    monkeypatch.setattr(embeddings, "_embed_rows", lambda *items: counts.append(len(items[2])) or embed_rows(*items))

    def count_flops(_, indices):
        return len(indices) * ROW_FLOPS * (len(indices) <= CHUNK_ROW_COUNT)  # The steps are free.

    monkeypatch.setattr(SensorRows, "count_flops", count_flops)
    return counts


@pytest.fixture
def shared(row_counts):
    trainer, encoders = create_trainer(CONFIG, SAMPLES), create_encoders(CONFIG)
    result = trainer.train_round(encoders, {}, None)
    row_counts.clear()
    return SharedRound(0, result, encoders, WEAK_LOG_PLAN, trainer.buffer, LabelCoupler({}), b"")


def test_local_model_learns_with_a_part_of_each_round(shared, row_counts):
    local, models = LocalModel(CONFIG, DIGESTS, {}), []
    for _ in range(ROW_COUNT // CHUNK_ROW_COUNT + 3):
        models.append(local.train_round(shared, is_chosen=True, is_scored=True).model)
        assert sum(row_counts) <= ROUND_ROW_COUNT / 4
        row_counts.clear()

    assert all("beam" in model.private for model in models)
    assert models[1].encoders["position"] is shared.encoders["position"]
    assert models[-1].encoders["position"] is not shared.encoders["position"]


def test_local_model_does_not_replace_a_weak_log_without_the_memory(shared, monkeypatch):
    monkeypatch.setattr(local_model, "plan_memory", lambda _: MemoryPlan(allows_local_steps=False))
    assert LocalModel(CONFIG, DIGESTS, {}).train_round(shared, is_chosen=False, is_scored=True) is None


def test_frozen_model_embeds_only_new_rows_with_a_part_of_each_round(shared, row_counts):
    saved = SavedModel.create(0, describe_model(CONFIG, DIGESTS), shared.result.model)
    frozen = FrozenModel(CONFIG, 1, Slot(round=0, origin=Origin.DISCONTINUITY, digests={}), saved, b"")
    frozen.adopt_embeddings(shared.result.model.encoders, shared.result.embeddings)
    frozen.fit_heads(shared, shared.result.site)
    first_head = frozen.result.model.private["beam"]
    assert not row_counts

    shared.buffer.add_samples(render_samples(CONFIG, ROUND_ROW_COUNT, seed=1))
    for _ in range(ROUND_ROW_COUNT):
        earlier_count = sum(row_counts)
        frozen.fit_heads(shared, shared.result.site)
        assert sum(row_counts) - earlier_count <= ROUND_ROW_COUNT / 4

    assert sum(row_counts) == ROUND_ROW_COUNT
    assert frozen.result.model.private["beam"] is not first_head


def test_refit_after_a_deletion_and_a_reload_ends_with_the_round_and_has_all_rows(shared, row_counts):
    trainer = Trainer(CONFIG, 0, embeddings=shared.result.embeddings)
    trainer.add_samples(replace(SAMPLES.select_rows(slice(1, None)), is_replacement=True, withdrawn_count=1))
    private = {key: array.copy() for key, array in shared.result.model.private.items()}

    result = trainer.train_round({"position": shared.encoders["position"] * 1.01}, private, None)

    assert sum(row_counts) <= ROUND_ROW_COUNT + CHUNK_ROW_COUNT
    assert len(trainer._head_rows["beam"]) == ROW_COUNT - 1
    assert result.model.private["beam"] is not private["beam"]


def test_idle_trainer_keeps_no_outdated_readings():
    trainer, encoders = create_trainer(CONFIG, SAMPLES), create_encoders(CONFIG)
    private = trainer.train_round(encoders, {}, None).model.private
    trainer.add_samples(render_samples(CONFIG, 5, seed=1))

    trainer.release_outdated_samples()

    assert not any(map(len, (trainer._sensors["position"]._readings, trainer._last_fit.rows.samples.inputs)))
    assert trainer.train_round(encoders, private, None).updates
