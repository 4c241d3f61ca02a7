"""Runs one driver after another in a process: a new one for each published change, and for new nonces.

The server answers predictions from the stopped driver's model until its successor has one.
"""

import asyncio
import gc
import logging
import signal
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, closing
from functools import partial
from pathlib import Path

import torch

from sheafmesh.allocator import set_heap_block_limit
from sheafmesh.config import InputError, NodeConfig
from sheafmesh.mesh.identity import Identity
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.model.encoders import verify_encoders
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.node.core import Node
from sheafmesh.runtime.daemon.cpu_quota import count_usable_cores, limit_default_executor
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.history_recorder import HistoryRecorder
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.memory_limit import apply_memory_limit
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.daemon.priority import lower_thread_priority
from sheafmesh.runtime.daemon.start_record import record_start
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.runtime.http.server import TrainerApi, serve_http
from sheafmesh.runtime.server.channels import Channels

logger = logging.getLogger(__name__)


def _stop_on_error(driver: NodeDriver, task: asyncio.Task[None]) -> None:
    if not task.cancelled() and task.exception():
        driver.request_stop()


class NodeLifecycle:
    """An error under an overlay that is on trial reverts it. Any other ends the process."""

    def __init__(
        self,
        config: NodeConfig,
        config_path: Path | None,
        identity: Identity,
        channels: Channels | None,
        lock_descriptor: int,
    ) -> None:
        self._lock_descriptor = lock_descriptor
        self._config = config
        self._has_config_file = config_path is not None
        self._identity = identity
        self._channels = channels
        self._trials = OverlayTrials(config, config_path)
        self._history = HistoryRecorder(config)
        self._http_resources = AsyncExitStack()
        self._api: TrainerApi | None = None
        self._driver: NodeDriver | None = None
        self._nodes = weakref.WeakSet[Node]()
        self._is_terminating = False

    async def run_until_stopped(self) -> None:
        """Return after SIGTERM or SIGINT."""
        limit_default_executor()
        needs_reload = self._trials.count_process_start()
        async with self._http_resources:
            while not self._is_terminating:
                try:
                    config = self._trials.load_config(self._trials.state.applied) if needs_reload else self._config
                    if not await self._run_driver(upgrade_config(config)):
                        return
                except Exception as error:
                    if self._trials.state.trial is None:
                        raise
                    logger.exception("node %s failed under a new manifest", self._config.id)
                    self._trials.revert_trial(str(error) if isinstance(error, InputError) else repr(error))
                needs_reload = self._has_config_file

    async def _run_driver(self, config: NodeConfig) -> bool:
        """Return whether another driver must follow."""
        # Threads beyond the usable cores spin while they wait for each other, and use up the quota.
        torch.set_num_threads(min(config.settings.compute.thread_count, count_usable_cores()))
        verify_encoders(config)
        config = apply_memory_limit(config)
        set_heap_block_limit(plan_memory(config).has_compact_heap)
        with ExitStack() as resources:
            store = resources.enter_context(open_store(config, self._lock_descriptor))
            link_timeout_seconds = LINK_TIMEOUT_ROUNDS * config.fleet.round_seconds
            udp_socket = resources.enter_context(closing(DatagramSocket(config.listen_address, link_timeout_seconds)))
            driver = NodeDriver(config, self._identity, store, udp_socket, self._driver.node if self._driver else None)
            self._driver = resources.enter_context(closing(driver))
            self._nodes.add(driver.node)
            # It verifies every block of the published files. The loop does not use the new driver yet, and a thread of
            # the default executor would outlive this call with its present priority.
            with ThreadPoolExecutor(1, "verification") as executor:
                create_agent = partial(ManifestAgent, driver, self._trials, on_trial_accepted=driver.finish_trial)
                agent = await asyncio.wrap_future(executor.submit(create_agent))
            if self._api is None:
                await self._start_serving(driver, agent)
            else:
                self._api.set_driver(driver, agent)
            logger.info(
                "node %s started: durable round %s, %d samples, UDP %s, HTTP %s",
                *(config.id, driver.manifest.round, driver.manifest.sample_count),
                *(config.listen_address, config.http_address),
            )
            recording = self._history.record_until_stopped(driver)
            loops = agent.run_until_stopped(), self._collect_stopped_nodes(driver), recording
            tasks = list(map(asyncio.create_task, loops))
            for task in tasks:
                task.add_done_callback(partial(_stop_on_error, driver))
            try:
                await driver.run_until_stopped()
            finally:
                await asyncio.gather(*tasks)
        logger.info("node %s stopped at durable round %s", config.id, driver.manifest.round)
        if self._api:
            await self._api.finish_publishing()
        return driver.needs_successor

    async def _start_serving(self, driver: NodeDriver, agent: ManifestAgent) -> None:
        record_start(self._config)  # After `listen_address` is bound, which fails for a copy of a running node.
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, self._request_termination)
        self._api = await self._http_resources.enter_async_context(serve_http(driver, self._channels, agent))
        if self._channels is None:  # The server's thread must win the GIL. Otherwise, feedback waits for this one.
            lower_thread_priority()
        # A full collection that traverses PyTorch's import-time objects would stop the event loop for about 100 ms.
        gc.freeze()

    async def _collect_stopped_nodes(self, driver: NodeDriver) -> None:
        """Their cycles are frozen, and a request or an abandoned job may still use one. The attempts back off."""
        interval_seconds = driver.config.fleet.round_seconds
        while len(self._nodes) > 1 and not driver.stopped.done():
            gc.unfreeze()
            gc.collect()
            gc.freeze()
            await asyncio.wait([driver.stopped], timeout=interval_seconds)
            interval_seconds *= 2

    def _request_termination(self) -> None:
        self._is_terminating = True
        assert self._driver is not None
        self._driver.request_stop()
