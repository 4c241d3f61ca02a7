"""The RETAINED candidate: the model that served before a discontinuity, with frozen encoders.

Its heads are refitted in every round, so that corrected labels take effect and it is scored on the same rows as the
other candidates. Its sheaf keeps the sections of that time, since the neighbours' new ones are in another space.
"""

from collections.abc import Mapping
from dataclasses import replace

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.model.state import LogEvidence, TrainingPlan, TrainingResult
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import describe_model
from sheafmesh.node.engines import STALKS
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.sheaf.coupling import Sheaf


class RetainedModel:
    """Only the worker thread calls it. The constructor raises `ValueError` if an encoder can no longer be built."""

    def __init__(self, config: NodeConfig, records: Mapping[str, bytes]) -> None:
        saved = checkpoint.decode_retained_model(records)
        self._model = saved.restore_state(config)
        self._config = self._model.config or config
        self._definition = describe_model(self._config, saved.definition.digests)
        self.added_row_fraction = 1.0  # Of the samples. A row without the added sensors says nothing about them.
        self._added_sensors = [sensor for sensor in config.sensors if sensor not in self._config.sensors]
        self._sheaf_state = sheaf_state = records[checkpoint.RETAINED_SHEAF_RECORD]
        # The first heads may hold sketches of samples that are deleted later, so only the latest ones are stored.
        self._records = checkpoint.encode_retained_model(msgspec.structs.replace(saved, private=b""), sheaf_state)
        self._sheaf = Sheaf(self._config, STALKS[config.settings.sheaf.mode], sheaf_state, 0, self._model.private)
        self._trainer: Trainer | None = None
        self._withdrawn_row_count = 0

    def fit_heads(self, shared: SharedRound, evidence: Mapping[str, int]) -> TrainingResult:
        """Return the model with heads for the round's samples. `evidence` is that behind its encoders."""
        buffer, logs = shared.buffer, {sensor: LogEvidence(count, count) for sensor, count in evidence.items()}
        fractions = (buffer.count_distinct_samples(name) / max(len(buffer.samples), 1) for name in self._added_sensors)
        self.added_row_fraction = min([1.0, *fractions])
        self._trainer = self._trainer or Trainer(self._config, 0, buffer=buffer)
        self._sheaf.start_round(shared.round, {}, {})
        # After a deletion or a relabelling, one series of steps replaces the stepped weights, which had those labels.
        plan = TrainingPlan(is_frozen=buffer.withdrawn_row_count == self._withdrawn_row_count, evidence=logs)
        self._withdrawn_row_count = buffer.withdrawn_row_count
        coupler = self._sheaf if self._sheaf_state else shared.coupler  # A former LOCAL has no sheaf.
        result = self._trainer.train_round(self._model.encoders, self._model.private, coupler, plan)
        self._model = replace(result.model, config=self._config)
        return replace(result, model=self._model)

    def encode_records(self) -> dict[str, bytes]:
        """Return the records from which the latest result of `fit_heads` is restored."""
        heads = msgspec.msgpack.encode((self._definition, encode_arrays(self._model.private)))
        return self._records | {checkpoint.RETAINED_PRIVATE_RECORD: heads}
