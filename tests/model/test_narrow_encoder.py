"""An encoder with one hidden unit lowers the squared error of beam powers, but cannot resolve the best beam."""

from msgspec.structs import replace

from sheafmesh.testbed.scoring import score_model
from tests.model.support import build_config, create_encoders, create_trainer, render_samples


def test_score_does_not_fall_while_a_narrow_encoder_trains():
    definition = build_config().fleet.encoders["lidar"]
    narrow = replace(definition, arguments=definition.arguments | {"hidden_sizes": [1]})
    config = build_config(("lidar",), ("beam",), lidar=narrow)
    trainer, encoders = create_trainer(config, render_samples(config, 300)), create_encoders(config)
    test_samples, private, scores = render_samples(config, 2000, seed=1), {}, []
    for _ in range(20):
        result = trainer.train_round(encoders, private, None)
        private, encoders = result.model.private, {"lidar": encoders["lidar"] + result.updates["lidar"].delta}
        scores.append(score_model(config, result.model, test_samples).points)
    assert scores[-1] >= max(scores) - 2
