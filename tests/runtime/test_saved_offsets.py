"""What the saved models keep of deleted readings."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs

from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.model_archive import ModelArchive
from tests.model.support import build_config, render_samples, train_model


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/saved-model-keeps-position.md")
def test_erasure_removes_a_parked_position_from_the_saved_models(tmp_path):
    config = structs.replace(build_config(("position",), ("beam",)), data_directory=str(tmp_path))
    samples = render_samples(config, 40)
    readings = np.full_like(samples.inputs["position"], 33.42, np.float32)
    archive = ModelArchive(config)
    archive.add_model(ServedModel(1, train_model(config, replace(samples, inputs={"position": readings}), 1), True))

    archive.erase_sketches()

    assert not any(np.float32(33.42).tobytes() in path.read_bytes() for path in Path(tmp_path).glob("round-*.model"))
