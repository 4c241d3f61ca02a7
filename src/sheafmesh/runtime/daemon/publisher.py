"""Gives the server each durable model, with programs that a thread of its own has compiled and checked.

Invariants: published rounds never decrease under one driver. A node that stops being ready is published at once. A new
model is published once it is compiled, so `wait_until_published` must precede any answer that reports it.
"""

import asyncio
import io
import logging
import math
import os
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
import torch
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.data.magnification import find_magnified_rows
from sheafmesh.data.readings import create_example_readings
from sheafmesh.data.stage import get_state_key, list_translations
from sheafmesh.executor.program import Signature
from sheafmesh.model.compiler import Inputs, ModelCompiler
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.model.subset_heads import list_trained_sensors
from sheafmesh.model.unlabelled_outputs import find_unlabelled_outputs
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.driver import POLL_INTERVAL_SECONDS, NodeDriver
from sheafmesh.runtime.daemon.link_service import LinkMessage, LinkService
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.daemon.priority import lower_thread_priority
from sheafmesh.runtime.daemon.recovery_file import RecoveryFile
from sheafmesh.runtime.server.channels import Channels, Mailbox
from sheafmesh.runtime.server.link import OutcomeReport, RequestSample
from sheafmesh.runtime.server.publication import (
    MAX_OVERLAP_ROUNDS,
    ModelDescription,
    ProgramCodes,
    Publication,
    decode_publication,
    finish_model_file,
    get_general_signature,
)
from sheafmesh.serving.advice import describe_tasks
from sheafmesh.serving.outliers import Matrix, select_reference_rows
from sheafmesh.serving.request_log import MAX_LOG_BYTES

logger = logging.getLogger(__name__)

# A model whose compilation takes longer is published without programs. The short timeout applies after a deletion, and
# to a client that waits unless the server outlives the trainer, and would lose that independence.
SHORT_TIMEOUT_SECONDS, COMPILATION_TIMEOUT_SECONDS = 2.0, 20.0
RELOAD_TIMEOUT_SECONDS = 3.0  # After this wait for the last compilation, the model before it answers during a reload.
# The least time between two batches of a server thread, for each round that the latest job has waited for a core.
# A machine with many nodes thus delays requests before it delays the log.
BATCH_INTERVAL_SECONDS = 0.05
# The last process to release a model's file frees its pages, at 0.4 ms for each MB. It should not be the server.
FILE_CLOSE_DELAY_SECONDS = 0.25


class _FileInputs(NamedTuple):
    """What a model's file depends on. A converged node's rounds have the same inputs, and so share one file."""

    model: ModelState
    signatures: list[Signature]
    sketches: Mapping[str, Matrix]

    def is_identical(self, other: "_FileInputs") -> bool:
        has_same_sketches = list(map(id, self.sketches.values())) == list(map(id, other.sketches.values()))
        return has_same_sketches and self.signatures == other.signatures and self.model.is_identical(other.model)


_CompiledFile = tuple[io.FileIO, _FileInputs]


class ModelPublisher:
    """Belongs to the node's loop. A server that `outlives_trainer` also gets a program for requests of any format."""

    def __init__(self, channels: Channels, driver: NodeDriver, outlives_trainer: bool) -> None:
        self._mailbox, self._outlives_trainer = channels.mailbox, outlives_trainer
        self._recovery_file = RecoveryFile(driver.config)
        self._loop = asyncio.get_running_loop()
        self._executor = ThreadPoolExecutor(1, "compiler", lower_thread_priority)
        self._link = LinkService(
            channels.links, lambda item: self._loop.call_soon_threadsafe(self._handle_message, item)
        )
        self._demand: frozenset[Signature] = frozenset()
        self._needs_compilation, self._has_published = asyncio.Event(), asyncio.Event()
        self._file: io.FileIO | None = None
        self._close_previous_file: Callable[[], None] = lambda: None
        self._compiling: ServedModel | None = None
        self._awaits_programs = False
        self._compiled_round: int | None = None  # Of the latest model that was published after its compilation.
        self._description: ModelDescription | None = None
        # Until then, the server may answer from a model that was published before the current driver's start.
        self._overlap_deadline = math.inf if self._mailbox.read_message_id() else 0.0
        self.set_driver(driver)
        self.task = self._loop.create_task(self._compile_models())

    def set_driver(self, driver: NodeDriver) -> None:
        """Publish the models of `driver` from now on."""
        self._driver, driver.on_serving_change = driver, self._follow_driver
        driver.stopped.add_done_callback(self._announce_stop)
        self._predictor = Predictor(driver.config, torch.float64)
        self._compiler, self._tasks = ModelCompiler(self._predictor), describe_tasks(driver.config)
        if self._description or read_node_seconds() < self._overlap_deadline:
            self._overlap_deadline = read_node_seconds() + MAX_OVERLAP_ROUNDS * driver.config.fleet.round_seconds
        self._compiled_round = None
        self._publish_model(None)
        self._follow_driver()

    def close(self) -> None:
        """Stop publishing. The server keeps the last model."""
        self._driver.on_serving_change = lambda: None
        self.task.cancel()
        self._link.close()
        self._executor.shutdown(wait=False)
        self._replace_file(None)
        self._close_previous_file()

    async def wait_until_published(self) -> None:
        """Return once the mailbox has the model that the node serves now, or a later state."""
        if (target := self._driver.node.served) is None:
            if self._get_pinned_round() != self._sent_pinned_round:
                self._send_publication()
            return
        try:
            async with asyncio.timeout(None if self._outlives_trainer else SHORT_TIMEOUT_SECONDS):
                await self._wait_for_round(target.round)
        except TimeoutError:
            self._publish_model(self._driver.node.served)

    async def finish_publishing(self) -> None:
        """Wait for a stopped driver's compilation, which `set_driver` or the exit of the process would discard.

        A reload waits for the last model. Any stop waits for the programs of a model that was published without them.
        """
        if (served := self._driver.node.served) and self._driver.needs_successor:
            with suppress(TimeoutError):
                async with asyncio.timeout(RELOAD_TIMEOUT_SECONDS):
                    await self._wait_for_round(served.round)
        with suppress(TimeoutError):
            async with asyncio.timeout(COMPILATION_TIMEOUT_SECONDS):
                while self._outlives_trainer and self._served and self._served.round != self._compiled_round:
                    self._has_published.clear()
                    await self._has_published.wait()

    async def _wait_for_round(self, round_number: int) -> None:
        while self._driver.node.served and not (self._served and self._served.round >= round_number):
            self._has_published.clear()
            await self._has_published.wait()

    async def wait_for_overlap(self) -> None:
        """Return once the node serves or the previous model has ended. Raise `NodeStoppingError` if it stops first."""
        while not self._driver.node.served and read_node_seconds() < self._overlap_deadline:
            self._driver.verify_running()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def end_overlap(self) -> None:
        """End the model from before the current driver's start, if that still answers."""
        if read_node_seconds() < self._overlap_deadline:
            self._overlap_deadline = 0.0
            self._send_publication()

    def _announce_stop(self, _: object) -> None:
        if not self.task.done() and not self.task.cancelling():  # The driver may stop after `close`.
            self._send_publication()

    def _get_pinned_round(self) -> int | None:
        return self._driver.node.get_status(read_node_seconds()).pinned_round

    def _may_server_answer(self) -> bool:
        return self._served is not None or read_node_seconds() < self._overlap_deadline

    def _get_compilation_timeout(self) -> float:
        """The node may commit a correction during the compilation of an earlier model."""
        fitted_count = self._driver.manifest.fitted_withdrawn_count
        is_urgent = self._description is not None and self._description.withdrawn_count < fitted_count
        return SHORT_TIMEOUT_SECONDS if is_urgent else COMPILATION_TIMEOUT_SECONDS

    def _is_previous_model_ending(self) -> bool:
        """Return whether the server has no model within a round, unless it gets the current driver's first."""
        if self._served or not self._driver.node.served:
            return False
        end_time = min(self._overlap_deadline, self._mailbox.read_withdrawal_deadline()[1])
        return read_node_seconds() + self._driver.config.fleet.round_seconds >= end_time

    def _handle_message(self, message: LinkMessage) -> None:
        if isinstance(message, RequestSample):
            self._driver.node.add_request_readings(message.inputs)
        elif isinstance(message, OutcomeReport):
            self._driver.node.results.add_server_report(message.tallies)
        elif message.signatures != self._demand:
            self._demand = message.signatures
            self._needs_compilation.set()

    def _follow_driver(self) -> None:
        if (served := self._driver.node.served) is None or self._is_published(served):
            self._publish_model(served)
            return
        self._needs_compilation.set()
        if self._driver.manifest.withdrawn_sample_count != self._sent_withdrawn_count:
            self._send_publication()
        self._recovery_file.record_commit(served.round, self._get_recovery_descriptor())

    def _get_recovery_descriptor(self) -> int | None:
        """A server thread needs no recovery file, but must not leave that of an earlier run."""
        return self._file.fileno() if self._file and self._outlives_trainer else None

    def _is_published(self, served: ServedModel) -> bool:
        return self._served is not None and (served.model is self._served.model and served.round == self._served.round)

    async def _compile_models(self) -> None:
        compiled: _CompiledFile | None = None
        while await self._needs_compilation.wait():
            self._needs_compilation.clear()
            if served := self._driver.node.served:
                compiled = await self._compile_model(self._driver, served, compiled)

    async def _compile_model(
        self, driver: NodeDriver, served: ServedModel, compiled: _CompiledFile | None
    ) -> _CompiledFile | None:
        """Publish `served`, and return the latest compiled file. After a reload, no frame may keep the old `driver`."""
        general = get_general_signature(driver.config)
        signatures = sorted(self._demand | ({general} if self._outlives_trainer and general.input_format else set()))
        # The trainer answers until the programs are compiled.
        if awaits_programs := bool(signatures) and not self._may_server_answer():
            signatures = []
            self._needs_compilation.set()
        self._compiling, withdrawn_count = served, driver.manifest.fitted_withdrawn_count
        arguments = self._compiler, served.model, signatures, driver.example_readings, driver.reading_sketches
        inputs = _FileInputs(served.model, signatures, driver.reading_sketches)
        if compiled and compiled[0] is self._file and compiled[1].is_identical(inputs):
            self._compiled_round = None if awaits_programs else served.round
            self._publish_model(served, self._file, withdrawn_count)
            return compiled
        future = self._loop.run_in_executor(self._executor, create_model_file, *arguments)
        start_time = read_node_seconds()
        while not (await asyncio.wait([future], timeout=POLL_INTERVAL_SECONDS))[0]:
            is_late = read_node_seconds() >= start_time + self._get_compilation_timeout()
            if is_late or (signatures and self._is_previous_model_ending()):
                self._publish_model(self._driver.node.served)
                start_time = read_node_seconds()
        file, latest = future.result(), driver.node.served
        if latest and (self._compiling is served or self._is_published(served)):
            self._awaits_programs = awaits_programs
            self._compiled_round = None if awaits_programs else served.round
            self._publish_model(latest if latest.round == served.round else served, file, withdrawn_count)
        elif file:
            file.close()
        return (file, inputs) if file else None

    def _publish_model(
        self, served: ServedModel | None, file: io.FileIO | None = None, withdrawn_count: int | None = None
    ) -> None:
        """Without a `file`, a model that is already published keeps its own. It supersedes any compilation."""
        if served and self._description and self._is_published(served):
            withdrawn_count = self._description.withdrawn_count
        if file or served is None or not self._is_published(served):
            if served and not file:  # The outlier references must not wait for the programs.
                file = _write_model_file(served.model, self._driver.reading_sketches, lambda _: {})
            self._replace_file(file)
        self._compiling = None
        self._served: ServedModel | None = served
        self._description = None
        if served:
            if withdrawn_count is None:
                withdrawn_count = self._driver.manifest.fitted_withdrawn_count
            self._description = describe_served_model(
                self._driver.config, self._predictor, served, withdrawn_count, self._awaits_programs
            )
            self._overlap_deadline = 0.0
        if served or read_node_seconds() >= self._overlap_deadline:  # The previous model may lack a program.
            self._link.published = (self._predictor, served) if served else None
        self._send_publication()
        self._has_published.set()

    def _replace_file(self, file: io.FileIO | None) -> None:
        if self._file and self._file is not file:
            self._close_previous_file()
            self._close_previous_file = self._file.close
            self._loop.call_later(FILE_CLOSE_DELAY_SECONDS, self._file.close)
        self._file = file

    def _send_publication(self) -> None:
        driver, manifest = self._driver, self._driver.manifest
        self._sent_withdrawn_count: int = manifest.withdrawn_sample_count
        self._sent_pinned_round: int | None = None if self._description else self._get_pinned_round()
        fleet = replace(driver.config.fleet, revoked_keys=())
        publication = Publication(
            replace(driver.config, fleet=fleet, earlier_fleets=(), peers=(), candidates=()),
            self._tasks,
            self._description,
            -1 if manifest.round is None else manifest.round,
            manifest.withdrawn_sample_count,
            self._overlap_deadline,
            0 if self._outlives_trainer else BATCH_INTERVAL_SECONDS * driver.core_wait_rounds,
            self._demand,
            frozenset(driver.node.reservoir_sensors),
            pinned_round=self._sent_pinned_round,
            is_stopping=driver.stopped.done(),
            request_log_bytes=int(min(MAX_LOG_BYTES, driver.memory_plan.request_log_bytes)),
        )
        self._recovery_file.write_publication(publication, self._get_recovery_descriptor())
        if self._outlives_trainer and read_node_seconds() < self._overlap_deadline:
            publish_with_previous_model(self._mailbox, publication)
        else:
            self._mailbox.replace_message(publication.encode_message(), [self._file.fileno()] if self._file else [])


def publish_with_previous_model(mailbox: Mailbox, publication: Publication) -> None:
    """Send a `publication` without a model, and keep the one in `mailbox` if nothing can have ended it."""
    _, data, descriptor = mailbox.read_message()
    previous, descriptors = decode_publication(data), [] if descriptor is None else [descriptor]
    try:
        if (
            (model := previous.model or previous.previous_model)
            and publication.allows_orphan(model)
            and model.withdrawn_count >= max(previous.withdrawn_count, publication.withdrawn_count)
            and (previous.config, previous.tasks) == (publication.config, publication.tasks)
        ):
            deadline = min(publication.overlap_deadline, math.inf if previous.model else previous.overlap_deadline)
            publication = publication._replace(previous_model=model, overlap_deadline=deadline)
        mailbox.replace_message(publication.encode_message(), descriptors if publication.previous_model else [])
    finally:
        if descriptor is not None:
            os.close(descriptor)


def describe_served_model(
    config: NodeConfig,
    predictor: Predictor,
    served: ServedModel,
    withdrawn_count: int = 0,
    awaits_programs: bool = False,
) -> ModelDescription:
    """Return what the server must know of `served`."""
    model = served.model
    examples = {sensor: create_example_readings(config.get_input_shape(sensor), 1) for sensor in config.sensors}
    predictor, inputs = predictor.select_predictor(model, examples)
    tasks = filter(served.has_task, config.tasks)
    return ModelDescription(
        served.round,
        served.in_sync_deadline if served.is_in_sync else -math.inf,
        {task: frozenset(list_trained_sensors(model.private, task, model.encoders)) for task in tasks},
        {sensor: predictor.get_row_cost({sensor: rows}).flops / rows.size for sensor, rows in inputs.items()},
        predictor.list_user_code_names(),
        withdrawn_count,
        awaits_programs,
        served.pinned_round,
        msgspec.to_builtins({"served_sources": served.sources, "earlier_models": served.earlier_models}),
        {task: flags for task in config.tasks if (flags := find_unlabelled_outputs(model.private, task))},
    )


def create_model_file(
    compiler: ModelCompiler,
    model: ModelState,
    signatures: list[Signature],
    examples: Inputs,
    sketches: Mapping[str, Matrix],
) -> io.FileIO | None:
    """Return a file in memory for `LoadedModel`, or None if the process's limits allow none."""
    return _write_model_file(model, sketches, partial(compiler.compile_model, model, signatures, examples))


def _write_model_file(
    model: ModelState, sketches: Mapping[str, Matrix], write_programs: Callable[[int], ProgramCodes]
) -> io.FileIO | None:
    try:
        with io.FileIO(os.memfd_create("sheafmesh-model"), "r+") as file:
            codes = write_programs(file.fileno())
            references = {}
            for name, rows in sketches.items():
                translations = list_translations(model.private.get(get_state_key(name)))
                references[name] = select_reference_rows(
                    rows, bool(translations), find_magnified_rows(rows, translations)
                )
            finish_model_file(file.fileno(), codes, references)
            return io.FileIO(os.dup(file.fileno()), "r+")
    except OSError as error:
        logger.warning("the trainer answers predictions, because it cannot share the model: %s", error)
        return None
