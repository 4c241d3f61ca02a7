"""An encoder that packs its sequences is exported, although `torch.export` cannot trace a packed sequence."""

import numpy as np
import pytest
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from tests.model.idioms import SHAPE, build_config, draw_samples
from tests.model.support import train_model
from tests.model.test_answer_paths import TOLERANCE, load_exported_model

pytestmark = pytest.mark.filterwarnings("ignore:.*(_check_is_size|assigned during export)")


class PackedEncoder(nn.Module):
    """Steps of NaN or of zeros are padding."""

    def __init__(self, input_shape, embedding_size, kind, result, **options):
        super().__init__()
        self.recurrence, self.result = getattr(nn, kind)(4, 8, **options), result
        self.output = nn.LazyLinear(embedding_size)

    def forward(self, readings):
        readings = readings.nan_to_num()
        lengths = readings.ne(0).any(dim=2).sum(dim=1).clamp(min=1)
        steps, states = self.recurrence(pack_padded_sequence(readings, lengths.cpu(), True, enforce_sorted=False))
        if self.result in ("hidden", "cell"):
            states = states[self.result == "cell"] if isinstance(states, tuple) else states
            return self.output(states.transpose(0, 1).flatten(1))
        total_length = readings.size(1) if self.result == "padded" else None
        steps, lengths = nn.utils.rnn.pad_packed_sequence(steps, batch_first=True, total_length=total_length)
        return self.output(steps.sum(dim=1) / lengths[:, None])


def train_encoder(shape, **arguments):
    config = build_config(PackedEncoder, shape=shape, arguments=arguments)
    return config, train_model(config, draw_samples(config, 40), 1)


@pytest.mark.parametrize(
    ("shape", "arguments"),
    [
        (SHAPE, {"kind": "LSTM", "result": "hidden", "bidirectional": True, "num_layers": 2}),
        (SHAPE, {"kind": "GRU", "result": "steps", "bidirectional": True}),
        (SHAPE, {"kind": "RNN", "result": "padded", "bias": False}),
        ((-1, 4), {"kind": "LSTM", "result": "steps"}),
        ((-1, 4), {"kind": "GRU", "result": "hidden", "bidirectional": True}),
    ],
)
def test_exported_file_answers_like_the_node_for_any_lengths(shape, arguments, tmp_path):
    config, model = train_encoder(shape, **arguments)

    run_exported = load_exported_model(config, model, tmp_path)

    for lengths in ([2, 6, 1, 4], [3]):
        readings = draw_samples(config, len(lengths), seed=1).inputs["sensor"]
        readings[np.arange(SHAPE[0]) >= np.array(lengths)[:, None]] = 0 if shape == SHAPE else np.nan
        expected = Predictor(config).predict(model, "beam", {"sensor": readings})
        np.testing.assert_allclose(run_exported(readings), expected, atol=TOLERANCE)


def test_encoder_that_uses_the_last_cell_state_gets_no_file(tmp_path):
    config, model = train_encoder(SHAPE, kind="LSTM", result="cell")

    with pytest.raises(ValueError, match="cannot trace"):
        export_model(config, model, tmp_path / "model.pt2")

    assert not (tmp_path / "model.pt2").exists()
