"""A prediction from its request body to its response body, whichever way the request came in."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np
from aiohttp import web
from msgspec import Struct
from msgspec.structs import replace

from sheafmesh.data.readings import find_rows_with_readings
from sheafmesh.executor.program import Signature
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.http.middleware import Reply
from sheafmesh.runtime.samples.class_order import check_class_order
from sheafmesh.runtime.server import batching
from sheafmesh.runtime.server.advice_batches import AdviceBatcher, PendingAdvice, compute_group_advice
from sheafmesh.runtime.server.demand import DemandTracker
from sheafmesh.runtime.server.link import TRAINER_TIMEOUT_SECONDS, ModelUnavailableError, RequestSample, TrainerLink
from sheafmesh.runtime.server.models import ModelRepository, ServedSchema
from sheafmesh.runtime.server.publication import LoadedModel
from sheafmesh.runtime.server.row_format import RowFormat, has_row_format
from sheafmesh.serving import advice
from sheafmesh.serving.outliers import SensorReference
from sheafmesh.serving.request_log import LoggedRequest
from sheafmesh.storage.types import FloatArray, Readings

RETRY_INTERVAL_SECONDS = 0.05
MAX_WAITING_BYTES = 2**26
SAMPLE_INTERVAL_SECONDS = 0.1

ReplyCallback = Callable[[Reply | BaseException], None]


class Submission(Struct, frozen=True):
    """A request as it arrived. `version` is that of its path, and `class_order` that of its query, if any."""

    task: str
    body: bytes
    json_length: str | None
    callback: ReplyCallback
    version: str | None = None
    class_order: str = ""
    retry_deadline: float | None = None
    decoded: tuple[ServedSchema, tensors.InferenceRequest] | None = None  # A retry under the same schema reuses it.


class PredictionService:
    """Belongs to the server's event loop."""

    def __init__(self, models: ModelRepository, link: TrainerLink, demand: DemandTracker) -> None:
        self._models, self._feedback, self._link = models, models.feedback, link
        self._batcher = batching.PredictionBatcher(link, demand, self._answer_pending_rows)
        self._advice = AdviceBatcher()
        # By task, JSON length and body size. All belong to the served model.
        self._row_formats: dict[tuple[str, str | None, int], RowFormat] = {}
        self._pending_rows: defaultdict[RowFormat, list[Submission]] = defaultdict(list)
        models.on_model_change = self._row_formats.clear
        self._loop = asyncio.get_running_loop()
        self._waiting_count = self._waiting_bytes = 0
        self._next_sample_time = 0.0

    def submit_request(self, submission: Submission, may_use_row_format: bool = True) -> None:
        """Call its callback once, with the reply or the reason for a refusal."""
        try:
            self._batcher.check_capacity()
            if (
                may_use_row_format
                and submission.version is None
                and not submission.class_order
                and (
                    row_format := self._row_formats.get((submission.task, submission.json_length, len(submission.body)))
                )
                and row_format.model is self._models.get_model()
                and row_format.matches_body(submission.body)
            ):
                self._pending_rows[row_format].append(submission)
                self._batcher.reserve_request(row_format.flops)
            else:
                self._start_prediction(submission)
        except Exception as error:
            submission.callback(error)

    def _answer_pending_rows(self) -> None:
        groups, self._pending_rows = self._pending_rows, defaultdict(list)
        for row_format, submissions in groups.items():
            self._batcher.release_requests(len(submissions), row_format.flops)
            model, request, now = row_format.model, row_format.request, read_node_seconds()
            inputs = row_format.decode_bodies([submission.body for submission in submissions])
            if (values := self._batcher.run_rows(model, request, inputs)) is None:
                for submission in submissions:
                    self.submit_request(submission, may_use_row_format=False)
                continue
            try:
                replies = self._build_row_replies(row_format, submissions, inputs, values, now)
            except Exception as error:  # The other groups still need their replies.
                replies = [error] * len(submissions)
            for submission, reply in zip(submissions, replies, strict=True):
                submission.callback(reply)
            self._sample_row(inputs, len(submissions), now)

    def _build_row_replies(
        self,
        row_format: RowFormat,
        submissions: Sequence[Submission],
        inputs: Mapping[str, Readings],
        values: FloatArray,
        now: float,
    ) -> Sequence[Reply | BaseException]:
        """Log the requests that have an id, and compute the advice of all in one pass."""
        model, request, thresholds = row_format.model, row_format.request, list[float]()
        for index, submission in enumerate(submissions if request.id or request.advice_request else ()):
            thresholds = self._take_thresholds(request)  # No feedback changes them within this loop.
            if request.id:
                entry = self._feedback.request_log.add_request(*row_format.decode_row(submission.body), now)
                self._feedback.record_prediction(entry, request.task, values[index : index + 1])
        scores, outputs = model.description.mask_outputs(request.task, values), {}
        if options := request.advice_request:
            config, references = row_format.config, self._select_references(model, request)
            limits = np.array(thresholds, np.float32)
            outputs = advice.compute_advice(config, options, limits, references, inputs, scores, is_complete=True)
            self._feedback.outcomes.add_advice(outputs)
        bodies, is_in_sync = [item.body for item in submissions], now <= model.description.in_sync_deadline
        bodies, headers = row_format.encode_responses(bodies, scores, outputs, is_in_sync)
        return [Reply(200, body, headers) for body in bodies]

    def _sample_row(self, inputs: Mapping[str, Readings], row_count: int, now: float) -> None:
        """Send a random row to the trainer's reservoir, if one is due."""
        sensors = self._models.schema.reservoir_sensors if self._models.schema else None
        if now >= self._next_sample_time and sensors and sensors <= inputs.keys():
            self._next_sample_time, index = now + SAMPLE_INTERVAL_SECONDS, random.randrange(row_count)
            sample = RequestSample({name: rows[index : index + 1].copy() for name, rows in inputs.items()})
            self._loop.call_later(SAMPLE_INTERVAL_SECONDS, self._link.send_sample, sample)  # After the reply.

    def _start_prediction(self, submission: Submission) -> None:
        schema, now = self._models.get_schema(task := submission.task), read_node_seconds()
        if submission.class_order:
            check_class_order(schema.config, submission.class_order)
        if submission.decoded and submission.decoded[0] is schema:
            request = submission.decoded[1]
        else:
            request = schema.decoder.decode_request(task, submission.body, submission.json_length)
            submission = replace(submission, decoded=(schema, request))
        # A request that finds no model is logged too, so that a new node can learn from feedback alone.
        entry = self._feedback.request_log.add_request(request.id, request.inputs, now) if request.id else None
        if submission.retry_deadline is None:
            self._sample_row(request.inputs, request.row_count, now)
        model = self._models.get_served_model(task, submission.version)
        if not request.inputs.keys() <= (sensors := model.description.sensors_by_task[task]):
            if not (inputs := {sensor: rows for sensor, rows in request.inputs.items() if sensor in sensors}):
                reason = f"the served model takes only {', '.join(sorted(sensors))}, on which it has trained"
                raise web.HTTPServiceUnavailable(
                    text=f"model {task} is not ready for {', '.join(request.inputs)}: {reason}"
                )
            request = replace(request, missing_row_count=int((~find_rows_with_readings(inputs)).sum()))
        elif (
            has_row_format(request, submission.body)
            and model.description.can_share_pass(task, request.inputs)
            and model.find_substitute(task, Signature(request.input_format, True, 1))
            and len(self._row_formats) < tensors.MAX_CACHED_HEADERS
        ):
            key = (task, submission.json_length, len(submission.body))
            self._row_formats[key] = RowFormat(schema.config, model, request, submission.body)
        self._batcher.interval_seconds = self._models.batch_interval_seconds
        self._batcher.submit_request(
            model, request, partial(self._send_reply, submission, schema, model, request, entry)
        )

    def _send_reply(
        self,
        submission: Submission,
        schema: ServedSchema,
        model: LoadedModel,
        request: tensors.InferenceRequest,
        entry: LoggedRequest | None,
        values: FloatArray | BaseException,
    ) -> None:
        if isinstance(values, BaseException):
            is_retried = isinstance(values, ModelUnavailableError)
            return self._schedule_retry(submission, model) if is_retried else submission.callback(values)
        task, description = request.task, model.description
        scores, pending = description.mask_outputs(task, values), None
        if request.advice_request:
            references, thresholds = self._select_references(model, request), self._take_thresholds(request)
            pending = PendingAdvice(schema.config, references, request, scores, thresholds)
        if entry:
            self._feedback.record_prediction(entry, task, values)
        is_in_sync = read_node_seconds() <= description.in_sync_deadline

        def encode_reply(outputs: advice.AdviceOutputs | Exception | None) -> Reply | BaseException:
            if isinstance(outputs, Exception):
                return outputs
            self._feedback.outcomes.add_advice(outputs or {})
            try:
                encoded = tensors.encode_inference_response(request, scores, description.round, is_in_sync, outputs)
            except Exception as error:  # The other requests of the batch still need their replies.
                return error
            return Reply(200, *encoded)

        if request.row_count > batching.MAX_INLINE_ROWS:
            future = self._loop.run_in_executor(
                None, lambda: encode_reply(compute_group_advice([pending])[0] if pending else None)
            )
            return future.add_done_callback(lambda _: submission.callback(future.result()))
        if pending:
            return self._advice.submit_request(model, pending, lambda item: submission.callback(encode_reply(item)))
        return submission.callback(encode_reply(None))

    def _take_thresholds(self, request: tensors.InferenceRequest) -> list[float]:
        """Return each horizon's threshold if the request has beam sets. Its calibrators count the call as a request."""
        options = request.advice_request
        if not (options and options.layout and advice.BEAM_SET in options.outputs):
            return []
        return self._feedback.take_thresholds(request.task, options.layout, options.target)

    def _select_references(self, model: LoadedModel, request: tensors.InferenceRequest) -> dict[str, SensorReference]:
        if not request.advice_request or advice.IS_OUT_OF_DISTRIBUTION not in request.advice_request.outputs:
            return {}
        sensors = model.description.sensors_by_task[request.task]
        return {name: item for name, item in self._models.get_references().items() if name in sensors}

    def _schedule_retry(self, submission: Submission, model: LoadedModel) -> None:
        """A request that needs PyTorch waits for a trainer that has the served model.

        It is repeated only after a change of the model or of the link, since nothing else changes its result.
        """
        assert submission.decoded is not None
        self._models.load_publication()
        now, link_state = read_node_seconds(), self._link.get_state()
        size_bytes = len(submission.body) + sum(rows.nbytes for rows in submission.decoded[1].inputs.values())
        deadline = submission.retry_deadline or now + TRAINER_TIMEOUT_SECONDS

        def retry_request() -> None:
            is_unchanged = self._models.get_model() is model and self._link.get_state() == link_state
            if is_unchanged and read_node_seconds() < deadline:
                self._loop.call_later(RETRY_INTERVAL_SECONDS, retry_request)
                return
            self._waiting_count, self._waiting_bytes = self._waiting_count - 1, self._waiting_bytes - size_bytes
            self.submit_request(replace(submission, retry_deadline=deadline))

        if self._waiting_count >= batching.MAX_PENDING_REQUESTS or self._waiting_bytes >= MAX_WAITING_BYTES:
            submission.callback(OverloadError(f"{self._waiting_count} requests are already waiting for the trainer"))
        elif now >= deadline:
            reason = f"this request needs the trainer, and none has answered for {TRAINER_TIMEOUT_SECONDS:g} s"
            submission.callback(web.HTTPServiceUnavailable(text=f"model {submission.task} is not ready: {reason}"))
        else:
            self._waiting_count, self._waiting_bytes = self._waiting_count + 1, self._waiting_bytes + size_bytes
            self._loop.call_later(RETRY_INTERVAL_SECONDS * (self._models.get_model() is model), retry_request)
