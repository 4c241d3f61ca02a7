"""A star of nodes with one sensor, whose encoder has the whole budget. Two of 32 latent values give a site's beam."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor, encode_readings
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator.simulation import Simulation

BEAM_COUNT = 8
MIXING_MATRIX = np.linalg.qr(np.random.default_rng(0).normal(size=(32, 32)))[0]


class RadarDeployment(Deployment):
    def build_node_config(self, index, peers=()):
        return replace(super().build_node_config(index, peers), beam_count=BEAM_COUNT)


def create_star(node_count, encoder_arguments=None, neighbors=None, pretrained_modules=None, **keys):
    """Return a lossless simulation without samples, in which node 0 is the hub unless `neighbors` lists the links."""
    group = {"name": "n", "node_count": node_count, "sensor_sets": ["radar"], "task_sets": ["beam"]}
    group |= {"sample_count_range": [0, 0], "packet_loss": 0}
    deployment = RadarDeployment(parse_scenario({"group": [group], "round_count": 1000, "budget_bytes": 32_000} | keys))
    encoder = EncoderDefinition(
        input_shape=(32,), arguments=encoder_arguments or {}, pretrained_modules=pretrained_modules
    )
    deployment.fleet = replace(deployment.fleet, encoders={"radar": encoder})
    neighbors = neighbors or [list(range(1, node_count)), *[[0]] * (node_count - 1)]
    deployment.city.get_neighbors = lambda index, time: neighbors[index]
    deployment.city.is_linked = lambda sender, receiver, time: True
    return Simulation(deployment)


def create_samples(row_count, seed, latent_index):
    latent = np.random.default_rng(seed).normal(size=(row_count, 32))
    beams = (np.arctan2(*latent.T[latent_index : latent_index + 2]) / np.pi + 1) * BEAM_COUNT / 2
    labels = np.eye(BEAM_COUNT, dtype=np.float32)[beams.astype(int)]
    return SampleBatch({"radar": (latent @ MIXING_MATRIX).astype(np.float32)}, {"beam": labels})


def store_site_samples(host, row_count, latent_index=0):
    host.store_samples(range(row_count), create_samples(row_count, host.index, latent_index))


def measure_accuracy(host, latent_index=0, model=None):
    samples = create_samples(1000, 999, latent_index)
    predictions = Predictor(host.config).predict_rows(model or host.node.served.model, samples.inputs)["beam"]
    return 100 * np.mean(predictions.argmax(axis=1) == samples.labels["beam"].argmax(axis=1))


def probe_encoder(host, weights, latent_index):
    """Return the accuracy of a ridge head on `weights` and 200 new labels of one site. Chance is 12.5."""
    samples = create_samples(1200, 5, latent_index)
    features, labels = encode_readings(host.config.fleet, "radar", weights, samples.inputs["radar"]), samples.labels
    features = (features - features[:200].mean(axis=0)) / features[:200].std()
    gram = features[:200].T @ features[:200] + 20 * np.eye(features.shape[1])
    scores = features[200:] @ np.linalg.solve(gram, features[:200].T @ labels["beam"][:200])
    return 100 * np.mean(scores.argmax(axis=1) == labels["beam"][200:].argmax(axis=1))
