"""A model of a road whose site changes, and of what a node on it must answer. `test_site_changes.py` drives it."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.samples import concatenate_batches
from tests.data.support import build_config
from tests.model.support import create_encoders

CONFIG = replace(build_config((2,)), beam_count=32)
ROAD_LENGTH_M, NOISE_M = 100, 0.5
ROAD_AXES = np.array([[0.8, 0.6], [-0.6, 0.8]])  # Along the road, and across it.
ZONES = (0, 1, 2)  # Thirds of the road.
# An undeclared change must be followed once each of its zones has this many later labels.
SETTLING_LABEL_COUNT = 40
MIN_ACCURACY = 0.85
ESTIMATE_INTERVAL_ROUNDS = 8


def create_powers(beams):
    return np.exp(-np.square((np.arange(32) - beams[:, None] + 16) % 32 - 16) / 4).astype(np.float32) + np.float32(1e-3)


class SiteModel:
    """Each operation changes the site, the samples or the declarations, and `check_invariants` then trains the node.

    1. Every sample trains, with its stored label unless it precedes a declared move.
    2. A zone is answered correctly, unless it has changed without a declaration and has few labels since.
    """

    def __init__(self, seed):
        self.rng = np.random.default_rng(seed)
        self._rotation_beams, self._obstacle_shifts, self._unit_factor = 0, np.zeros(len(ZONES)), 1.0
        self._missing_label_counts = np.zeros(len(ZONES))
        self._batches, self.changes, self._next_sequence = [], [], 0
        self._encoders, self._private = create_encoders(CONFIG), {}
        self.restart_node()

    def add_labels(self, row_count, zones=ZONES, order="shuffled"):
        """`order` is "shuffled", "sorted" by beam, or that of "drives" or of "interleaved" users."""
        offsets = (self.rng.choice(zones, row_count) + self.rng.random(row_count)) / len(ZONES)
        if order == "sorted":
            offsets.sort()
        elif order != "shuffled":
            drives = np.sort(offsets.reshape(-1, 40), axis=1)
            offsets = drives.ravel() if order == "drives" else drives.T.ravel()
        self._store_rows(offsets, self._compute_beams(offsets))
        if order == "shuffled":
            self._missing_label_counts -= np.bincount((offsets * len(ZONES)).astype(int), minlength=len(ZONES))

    def add_faulty_labels(self, row_count, fault):
        """The receiver is "stuck" on one beam or gives "random" ones, or gives "outliers" of one displacement."""
        offsets = self.rng.random(row_count)
        beams = {
            "stuck": np.full(row_count, 27.0),
            "random": self.rng.uniform(0, 32, row_count),
            "outliers": self._compute_beams(offsets) + 6,
        }[fault]
        self._store_rows(offsets, beams)

    def add_standing_user(self, row_count):
        """A reflection displaces the user's beams, between two zones."""
        offsets = self.rng.normal(2 / 3, 0.003, row_count)
        self._store_rows(offsets, self._compute_beams(offsets) + 7)

    def add_other_road(self, row_count, north_m=0.0, slope=0.0, order="shuffled"):
        """Its beams differ from those of the first road as if the antenna had turned."""
        offsets = self.rng.random(row_count)
        offsets = np.sort(offsets.reshape(-1, 40), axis=1).ravel() if order == "drives" else offsets
        self._store_rows(offsets, self._compute_beams(offsets) + 4, north_m + ROAD_LENGTH_M * slope * (offsets - 0.5))
        if slope and not north_m:  # Where the roads cross, their labels contradict each other.
            self._missing_label_counts[1] = np.inf

    def turn_antenna(self, shift_beams, is_declared):
        self._rotation_beams += shift_beams
        if is_declared:
            self.declare_change("antenna")
        else:
            self._missing_label_counts[:] = SETTLING_LABEL_COUNT

    def set_obstacle(self, zone, shift_beams):
        self._obstacle_shifts[zone] = shift_beams
        self._missing_label_counts[zone] = SETTLING_LABEL_COUNT

    def change_unit(self, factor, is_factor_declared):
        self._unit_factor *= factor
        self.declare_change("unit", sensor="sensor", factor=factor if is_factor_declared else None)

    def declare_change(self, kind, later_row_count=0, **fields):
        """Date the change back by `later_row_count` samples."""
        change = SiteChange(id=f"change-{len(self.changes)}", kind=kind, time=len(self.changes), **fields)
        self.changes = [*self.changes, LocatedChange(change, self._next_sequence - later_row_count)]
        if later_row_count:
            self._missing_label_counts[:] = 0

    def withdraw_last_declaration(self):
        self.changes = self.changes[:-1]

    def delete_last_batch(self):
        self._batches.pop()
        self._load_samples()

    def restart_node(self):
        self._trainer, self._has_restarted = Trainer(CONFIG, 0), True
        self._load_samples()

    def check_invariants(self):
        """Return the last round's `TrainingResult`."""
        self._trainer.buffer.set_site_changes(self.changes)
        for _ in range(2 if self._has_restarted else ESTIMATE_INTERVAL_ROUNDS):
            result = self._trainer.train_round(self._encoders, self._private, None, TrainingPlan(is_frozen=True))
            self._private = result.model.private
        self._has_restarted = False
        self._check_labels()
        for zone in np.flatnonzero(self._missing_label_counts <= 0):
            assert self._compute_accuracy(result.model, zone) >= MIN_ACCURACY, f"zone {zone}"
        return result

    def _check_labels(self):
        rows, trained = self._trainer.buffer.get_rows(), self._trainer.training_set
        np.testing.assert_array_equal(rows.sequences, np.concatenate([batch.sequences for batch in self._batches]))
        assert trained.sensors["sensor"].is_usable.all()
        assert not np.isnan(trained.labels["beam"]).any()
        last_move = max((first for change, first in self.changes if change.kind == "antenna"), default=0)
        is_current, stored = rows.sequences >= last_move, concatenate_batches(self._batches).labels["beam"]
        np.testing.assert_array_equal(trained.labels["beam"][is_current], stored[is_current])

    def _compute_accuracy(self, model, zone):
        offsets = (zone + np.linspace(0.2, 0.8, 60)) / len(ZONES)
        predictions = Predictor(CONFIG).predict(model, "beam", {"sensor": self._draw_positions(offsets, 0.0)})
        errors = (predictions.argmax(axis=1) - self._compute_beams(offsets) + 16) % 32 - 16
        return np.mean(np.abs(errors) < 1.5)

    def _compute_beams(self, offsets):
        obstacle_shifts = self._obstacle_shifts[(offsets * len(ZONES)).astype(int)]
        return 6 + 16 * offsets + self._rotation_beams + obstacle_shifts

    def _draw_positions(self, offsets, north_m):
        positions = np.column_stack(np.broadcast_arrays(ROAD_LENGTH_M * (offsets - 0.4), north_m))
        return self._unit_factor * self.rng.normal(positions @ ROAD_AXES, NOISE_M)

    def _store_rows(self, offsets, beams, north_m=0.0):
        sequences = self._next_sequence + np.arange(len(offsets))
        labels = {"beam": create_powers(self.rng.normal(beams, 0.2))}
        self._batches.append(
            SampleBatch({"sensor": self._draw_positions(offsets, north_m)}, labels, sequences=sequences)
        )
        self._next_sequence += len(offsets)
        self._trainer.add_samples(self._batches[-1])

    def _load_samples(self):
        if self._batches:
            joined = concatenate_batches(self._batches)
            sequences = np.concatenate([batch.sequences for batch in self._batches])
            self._trainer.add_samples(SampleBatch(joined.inputs, joined.labels, True, sequences=sequences))
