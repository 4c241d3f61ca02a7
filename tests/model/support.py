import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.kernel_head import KERNEL_KEY_PREFIX
from sheafmesh.model.state import ModelState
from sheafmesh.model.trainer import Trainer
from sheafmesh.testbed import scenes

torch.set_num_threads(1)

(SITE,) = scenes.draw_sites(0, "area", [(0.5, 0.5)], 0.03, 1, ["node"])
CNN = EncoderDefinition(input_shape=scenes.INPUT_SHAPES["camera"], factory="tests.model.support:build_cnn")


def build_cnn(input_shape, embedding_size):
    channel_count, height, width = input_shape
    return nn.Sequential(
        nn.Conv2d(channel_count, 4, 3, padding=1),
        nn.BatchNorm2d(4),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(4 * height * width, embedding_size, bias=False),
        nn.LayerNorm(embedding_size),
    )


def build_config(sensors=("camera", "position"), tasks=("beam", "blockage"), seed=0, beam_count=32, **definitions):
    fleet = FleetDefinition(
        name="test",
        authority_key="",
        epoch_unix_seconds=0,
        seed=seed,
        embedding_size=scenes.choose_embedding_size(50_000),
        encoders=scenes.build_encoder_definitions(50_000) | definitions,
    )
    return NodeConfig(id="node", fleet=fleet, sensors=sensors, tasks=tasks, beam_count=beam_count)


def render_samples(config, count, seed=0):
    return scenes.render_samples(SITE, config.sensors, config.tasks, count, np.random.default_rng(seed))


def create_encoders(config):
    return {sensor: create_initial_weights(config.fleet, sensor) for sensor in config.sensors}


def train_model(config, samples, round_count):
    return run_rounds(create_trainer(config, samples), create_encoders(config), round_count)[-1].model


def train_averaged_model(config, samples, round_count):
    """Return a model on the mean weights of the later half of the rounds. The last ones depend on rounding errors."""
    trainer = create_trainer(config, samples)
    models = [result.model for result in run_rounds(trainer, create_encoders(config), round_count)[round_count // 2 :]]
    encoders = {sensor: np.mean([model.encoders[sensor] for model in models], axis=0) for sensor in config.sensors}
    return trainer.train_round(encoders, models[-1].private, None).model


def remove_kernel_heads(model):
    """Return the model with its linear heads alone, which shows what the encoders have learned."""
    private = {key: array for key, array in model.private.items() if not key.startswith(KERNEL_KEY_PREFIX)}
    return ModelState(model.encoders, private)


def build_position_config(factory, *, round_seconds=10.0, pretrained_modules=None, buffers=None, **arguments):
    """Return a beam node whose only encoder is `factory`, on readings that are not normalised."""
    name = f"{factory.__module__}:{factory.__name__}"
    definition = EncoderDefinition(
        input_shape=(3, 4),
        factory=name,
        arguments=arguments,
        normalization="none",
        pretrained_modules=pretrained_modules,
        buffers=buffers,
    )
    config = build_config(("position",), ("beam",), position=definition)
    return replace(config, fleet=replace(config.fleet, round_seconds=round_seconds))


def create_trainer(config, samples, scheduler=None):
    trainer = Trainer(config, 0, scheduler)
    trainer.add_samples(samples)
    return trainer


def run_rounds(trainer, encoders, round_count, may_defer_fit=False):
    """Return each round's result, with every update applied as it is."""
    results, private = [], {}
    for _ in range(round_count):
        results.append(result := trainer.train_round(encoders, private, None, may_defer_fit=may_defer_fit))
        private = result.model.private
        encoders = encoders | {sensor: encoders[sensor] + update.delta for sensor, update in result.updates.items()}
    return results
