"""Encoders, an adapter and a task that follow the manual of release 0.4.0, and so declare nothing."""

import numpy as np
import torch
from torch import nn

from sheafmesh.tasks import Task


class RadarEncoder(nn.Module):
    """Takes the logarithm of powers near 1e-6, and has batch normalisation and a moving average."""

    def __init__(self, input_shape, embedding_size, hidden_size=48):
        super().__init__()
        self.register_buffer("noise_floor", torch.zeros(hidden_size))
        self.features = nn.Sequential(nn.Linear(input_shape[0], hidden_size), nn.BatchNorm1d(hidden_size), nn.ReLU())
        self.output = nn.Linear(hidden_size, embedding_size)

    def forward(self, powers):
        features = self.features(powers.clamp_min(1e-12).log())
        if self.training:
            self.noise_floor.lerp_(features.detach().mean(0), 0.01)
        return self.output(features - self.noise_floor)


class CameraEncoder(nn.Module):
    """Scales 8-bit pixels itself."""

    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.layers = nn.Sequential(
            nn.Conv2d(input_shape[0], 4, 3, padding=1),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(4 * input_shape[1] * input_shape[2], embedding_size),
        )

    def forward(self, images):
        return self.layers(images / 255)


class MilliwattAdapter(nn.Module):
    """Converts a radar that reports milliwatts in descending order of angle."""

    def __init__(self, input_shape, encoder_input_shape):
        super().__init__()

    def forward(self, readings):
        return readings.flip(1) / 1000


class HeadingTask(Task):
    """An angle in degrees. The head regresses on its cosine and sine."""

    output_size = 1

    def __init__(self, tolerance_degrees=10):
        self.tolerance_degrees = tolerance_degrees

    def compute_targets(self, labels):
        return np.hstack([np.cos(np.radians(labels)), np.sin(np.radians(labels))])

    def convert_outputs(self, outputs):
        return outputs[:, 1:].atan2(outputs[:, :1]).rad2deg()

    def compute_metrics(self, predictions, labels):
        errors = np.abs((predictions - labels + 180) % 360 - 180)
        return {"score": 100 * np.mean(errors <= self.tolerance_degrees), "error_degrees": errors.mean()}
