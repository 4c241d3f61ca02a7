"""Real nodes whose encoder is slow or fails."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace
from torch import nn

from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.runtime.errors import PredictionError
from tests.model.compiled import build_request, submit_concurrently
from tests.model.support import build_position_config, render_samples, train_model
from tests.model.test_failures import BAD_VALUE, FragileEncoder
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.support import create_samples


class StallingEncoder(nn.Module):
    """Once the file `stall` exists in `directory`, a pass in the given mode creates `stalled` and never ends."""

    def __init__(self, input_shape, embedding_size, directory, is_training):
        super().__init__()
        self.directory, self.is_training = Path(directory), is_training
        self.layers = build_mlp_encoder(input_shape, embedding_size)

    def forward(self, readings):
        if self.training == self.is_training and (self.directory / "stall").exists():
            (self.directory / "stalled").touch()
            time.sleep(3600)
        return self.layers(readings)


@pytest.mark.parametrize("is_training", [True, False])
def test_sigterm_ends_a_node_in_the_middle_of_a_pass(tmp_path, is_training):
    config = build_config(tmp_path)
    arguments = {"directory": str(tmp_path), "is_training": is_training}
    position = replace(config.fleet.encoders["position"], factory=f"{__name__}:StallingEncoder", arguments=arguments)
    fleet = replace(config.fleet, encoders=config.fleet.encoders | {"position": position})
    with NodeProcess(replace(config, fleet=fleet)) as node:
        node.train_model()
        (tmp_path / "stall").touch()
        wait_until((tmp_path / "stalled").exists)
        if is_training:
            stalled_round = node.client.get_status()["round"]
            wait_until(lambda: node.client.predict("beam", create_samples(1)[1].inputs)[0] > stalled_round + 3)

        node.process.terminate()
        node.process.join(30)

        assert node.process.exitcode == 0


@pytest.mark.parametrize("failure", ["exception", "NaN"])
def test_request_that_breaks_the_encoder_does_not_fail_its_batch(failure):
    config = build_position_config(FragileEncoder, failure=failure)
    samples = render_samples(config, 20)
    model, readings = train_model(config, samples, 1), samples.inputs["position"][:3, None].copy()
    readings[1, 0, 0, 0] = BAD_VALUE

    results = submit_concurrently(config, model, [build_request({"position": rows}) for rows in readings])

    assert [isinstance(result, PredictionError) for result in results] == [False, True, False]
