"""Follows the trainer's publications, and decides which model answers.

The latest publication's model answers. It goes on while no trainer runs, and during a new trainer's overlap. It is then
*orphaned*, and ends early if the store has lost its round or has another pin, or if samples that it learned have been
withdrawn. The status and the metrics take their round and their readiness from here.
"""

import asyncio
import math
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from aiohttp import web

from sheafmesh.config import NodeConfig
from sheafmesh.executor.program import Signature
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.http.tensors import RequestDecoder
from sheafmesh.runtime.server.channels import Mailbox
from sheafmesh.runtime.server.publication import LoadedModel, Publication, decode_publication
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.outliers import ReferenceCache, SensorReference

# A running trainer replaces a model within this time after a deletion or relabelling.
WITHDRAWAL_TIMEOUT_ROUNDS = 2
# After that time, the model ends once the trainer has been silent for this time and for a round.
MIN_SILENCE_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.1


class ServedSchema:
    """The inputs and outputs of a node's models under one configuration."""

    def __init__(self, publication: Publication) -> None:
        self.config, self.tasks = publication.config, publication.tasks
        self.reservoir_sensors = publication.reservoir_sensors
        self.decoder = RequestDecoder(self.config, self.tasks)


class ModelRepository:
    """Belongs to the server's event loop. `schema` is None before the first publication."""

    def __init__(self, mailbox: Mailbox) -> None:
        self._mailbox, self._message_id = mailbox, b""
        self._latest: Publication | None = None
        self._model: LoadedModel | None = None
        self._expiry_time = self._withdrawal_deadline = math.inf
        # The deadline of each `withdrawn_count` that the model lacks. `has_withdrawal` is set while there is one.
        self._withdrawal_deadlines: dict[int, float] = {}
        self.has_withdrawal = asyncio.Event()
        self._silence_deadline = -math.inf
        self._ended_withdrawn_count = -1  # Of the last model that ended after its withdrawal deadline.
        fitted_count, deadline = mailbox.read_withdrawal_deadline()  # The previous server's.
        if read_node_seconds() >= deadline:
            self._ended_withdrawn_count = fitted_count
        elif deadline < math.inf:
            self._withdrawal_deadlines[fitted_count + 1] = deadline
        self.schema: ServedSchema | None = None
        self.feedback = FeedbackState()
        self._clear_references()
        self.batch_interval_seconds = 0.0
        self.on_model_change: Callable[[], None] = lambda: None
        asyncio.get_running_loop().add_reader(mailbox.event_descriptor, self._handle_event)
        self.load_publication()

    def close(self) -> None:
        """Stop following the mailbox."""
        asyncio.get_running_loop().remove_reader(self._mailbox.event_descriptor)

    def load_publication(self) -> None:
        """Apply the mailbox's publication if it is new. Call it before passing on what the trainer has said."""
        if self._mailbox.read_message_id() == self._message_id:
            return
        message_id, data, descriptor = self._mailbox.read_message()
        try:
            self._apply_publication(decode_publication(data), descriptor)
            self._message_id = message_id
        finally:
            if descriptor is not None:
                os.close(descriptor)

    def handle_trainer_exit(self) -> None:
        """Note that the model is orphaned."""
        self.load_publication()
        self._expiry_time = min(self._expiry_time, self._withdrawal_deadline)

    def record_trainer_response(self) -> None:
        """Note that the trainer's event loop runs. A model that has ended during its silence stays ended."""
        self._check_deadlines()
        self._extend_silence_deadline()

    def _extend_silence_deadline(self) -> None:
        assert self._latest is not None
        self._silence_deadline = read_node_seconds() + max(self._latest.config.fleet.round_seconds, MIN_SILENCE_SECONDS)

    def get_model(self) -> LoadedModel | None:
        """Return the model that may answer now."""
        if self._check_deadlines() is None:  # After a pause of this process, the mailbox may have a later one.
            with suppress(OSError):  # `_handle_event` retries.
                self.load_publication()
        return self._check_deadlines()

    def _check_deadlines(self) -> LoadedModel | None:
        deadline = min(self._expiry_time, max(self._withdrawal_deadline, self._silence_deadline))
        if self._model and deadline < math.inf and read_node_seconds() >= deadline:
            self._set_model(None)
        return self._model

    def get_round(self, trainer_round: int | None) -> int | None:
        """Return the round to report. `trainer_round` is the durable one of a trainer that is not ready."""
        return model.description.round if (model := self.get_model()) else trainer_round

    def get_schema(self, task: str) -> ServedSchema:
        """Return the current schema, or raise an HTTP error if it lacks `task`."""
        self.get_model()
        if self.schema is None:
            raise web.HTTPServiceUnavailable(text=f"model {task!a:.80} is not ready: the node is starting")
        if task not in self.schema.tasks:
            raise web.HTTPNotFound(text=f"unknown model {task!a:.80}; this node has {', '.join(self.schema.tasks)}")
        return self.schema

    def get_served_model(self, task: str, version: str | None = None) -> LoadedModel:
        """Return `get_model`, or raise an HTTP error if it has no head for `task`, or is not `version`."""
        if (model := self.get_model()) is None or task not in model.description.sensors_by_task:
            reason = "the node is catching up with its peers, or no round with its labels is durable yet"
            raise web.HTTPServiceUnavailable(text=f"model {task} is not ready: {reason}")
        if version is not None and version != str(model.description.round):
            raise web.HTTPNotFound(
                text=f"model {task} has only version {model.description.round}, the durable round, "
                f"not {version!a:.80}; omit the version to get the latest"
            )
        return model

    def list_model_states(self) -> Iterator[dict[str, str]]:
        """Yield each task's entry of the protocol's repository index."""
        self.get_model()
        for task in self.schema.tasks if self.schema else ():
            try:
                version = str(self.get_served_model(task).description.round)
                yield {"name": task, "version": version, "state": "READY", "reason": ""}
            except web.HTTPServiceUnavailable as error:
                yield {"name": task, "state": "UNAVAILABLE", "reason": str(error.text)}

    def are_all_ready(self) -> bool:
        """Return whether every task has a model."""
        return {item["state"] for item in self.list_model_states()} <= {"READY"} and self.schema is not None

    def build_metadata(self, task: str) -> dict[str, Any]:
        """Return the protocol's metadata of a model."""
        schema, model = self.get_schema(task), self.get_model()
        shapes = _get_input_shapes(schema.config)
        inputs, outputs = (
            [{"name": name, "datatype": "FP32", "shape": [-1, *shape]} for name, shape in items.items()]
            for items in (shapes, {schema.tasks[task].output_name: schema.tasks[task].output_shape})
        )
        versions = [str(model.description.round)] if model else []
        return {"name": task, "versions": versions, "platform": "sheafmesh", "inputs": inputs, "outputs": outputs}

    def get_references(self) -> Mapping[str, SensorReference]:
        """Return the outlier reference of each sensor that has enough samples."""
        return self._references.get_references()

    def list_demanded_signatures(self) -> frozenset[Signature]:
        """Return the demand that the trainer knows."""
        return self._latest.demanded_signatures if self._latest else frozenset()

    def _handle_event(self) -> None:
        with suppress(BlockingIOError):
            os.eventfd_read(self._mailbox.event_descriptor)
        try:
            self.load_publication()
        except OSError:  # The process is out of descriptors.
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_SECONDS, self._handle_event)

    def _apply_publication(self, publication: Publication, descriptor: int | None) -> None:
        is_first_publication = self._latest is None
        self._check_deadlines()  # The model may have expired.
        if (model := publication.model) and model.withdrawn_count < min(
            self._ended_withdrawn_count + 1, publication.withdrawn_count
        ):
            publication = publication._replace(model=None)  # A new trainer serves the stored model until it commits.
        self._latest, self.batch_interval_seconds = publication, publication.batch_interval_seconds
        self.feedback.request_log.limit_bytes = publication.request_log_bytes
        self.feedback.request_log.remove_expired_requests(now := read_node_seconds())
        if is_first_publication and publication.previous_model:
            self._set_model(LoadedModel(publication.previous_model, descriptor))
        if publication.model:
            self._ended_withdrawn_count = -1  # A restored store counts from a lower number.
            self._set_model(LoadedModel(publication.model, descriptor))
            if self._references.is_used:
                asyncio.get_running_loop().run_in_executor(None, self._references.refresh_references)
        elif self._model and publication.allows_orphan(self._model.description):
            self._expiry_time = min(self._expiry_time, publication.overlap_deadline)
        else:
            self._set_model(None)
        self._extend_silence_deadline()
        self._update_withdrawal_deadline(publication, now)
        if not publication.model or publication.is_stopping:
            self._expiry_time = min(self._expiry_time, self._withdrawal_deadline)

    def _update_withdrawal_deadline(self, publication: Publication, now: float) -> None:
        """It is that of the oldest withdrawal that the model lacks."""
        fitted_count = self._model.description.withdrawn_count if self._model else math.inf
        timeout_seconds = WITHDRAWAL_TIMEOUT_ROUNDS * publication.config.fleet.round_seconds
        deadlines = {publication.withdrawn_count: now + timeout_seconds} | self._withdrawal_deadlines
        self._withdrawal_deadlines = {
            count: deadline
            for count, deadline in deadlines.items()
            if fitted_count < count <= publication.withdrawn_count
        }
        self._withdrawal_deadline = min(self._withdrawal_deadlines.values(), default=math.inf)
        if self._model:
            self._mailbox.write_withdrawal_deadline(self._model.description.withdrawn_count, self._withdrawal_deadline)
        else:
            self._mailbox.write_withdrawal_deadline(self._ended_withdrawn_count, 0.0)
        if self._withdrawal_deadlines:
            self.has_withdrawal.set()
        else:
            self.has_withdrawal.clear()

    def _set_model(self, model: LoadedModel | None) -> None:
        latest = self._latest
        assert latest is not None
        if model is None and self._model and read_node_seconds() >= self._withdrawal_deadline:
            self._ended_withdrawn_count = self._model.description.withdrawn_count
        self._model, self._expiry_time = model, math.inf
        self.on_model_change()
        if not (model and self.schema and _get_input_shapes(self.schema.config) == _get_input_shapes(latest.config)):
            self._clear_references()
        if not self.schema or (self.schema.config, self.schema.tasks) != (latest.config, latest.tasks):
            self.schema = ServedSchema(latest)
            self.feedback.apply_tasks(latest.tasks)

    def _clear_references(self) -> None:
        """A stored model has no sketches, so it otherwise keeps the references of the model before it."""
        self._references = ReferenceCache(lambda: model.load_sketches() if (model := self._model) else {})


def _get_input_shapes(config: NodeConfig) -> dict[str, tuple[int, ...]]:
    return {sensor: config.get_input_shape(sensor) for sensor in config.sensors}
