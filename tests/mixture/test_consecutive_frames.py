"""Two models of one drive, of which only the untrained one has features that differ from frame to frame."""

import numpy as np

from sheafmesh.config import EncoderDefinition
from sheafmesh.mixture.comparison import compare_candidates, select_trained_source
from sheafmesh.mixture.selection import Source
from sheafmesh.model import served_head
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from tests.model.support import build_config, create_encoders, create_trainer


def test_model_that_has_learned_to_follow_a_drive_is_still_compared(monkeypatch):
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.
    config = build_config(("radar",), ("beam",), radar=EncoderDefinition(input_shape=(128,)))
    tasks, angles = get_tasks(config), 0.012 * np.arange(1500)
    readings = np.random.default_rng(0).normal(size=(len(angles), 128)).astype(np.float32)
    readings[:, :8] = 0.1 * readings[:, :8] + np.tile([np.sin(angles), np.cos(angles)], (4, 1)).T
    labels = tasks["beam"].convert_labels((angles / np.pi * 4).astype(np.int64) % 8)
    trainer = create_trainer(config, SampleBatch({"radar": readings}, {"beam": labels}))
    untrained = trained = trainer.train_round(create_encoders(config), {}, None)
    for _ in range(30):
        encoders = {"radar": trained.model.encoders["radar"] + trained.updates["radar"].delta}
        trained = trainer.train_round(encoders, trained.model.private, None)
    assert (set(untrained.task_scores), set(trained.task_scores)) == ({"beam"}, set())

    gain = compare_candidates(tasks, untrained, trained)

    assert select_trained_source(Source.SHARED, gain, False) is Source.LOCAL
    assert not compare_candidates(tasks, trained, trained).row_count
