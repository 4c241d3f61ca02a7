"""The supervisor of one slice: it follows the plan, and writes what its agents observe."""

import asyncio
import math
import socket

import aiohttp

from sheafmesh.testbed.cluster.agent import NodeAgent
from sheafmesh.testbed.cluster.forkserver import ForkClient
from sheafmesh.testbed.cluster.lifecycle import NodeLifecycle, SliceServices
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.shard import Shard, Slice
from sheafmesh.testbed.plan import BOOT_TIME, RESTART_DELAY_ROUNDS, Action, ActionKind

REQUEST_TIMEOUT_SECONDS = 30.0
STOP_POLL_SECONDS = 0.05
# Samples arrive at the start of a round, so the first flush makes their acknowledgements durable early.
FLUSH_PHASES = (0.1, 0.6)
_DISK_ACTIONS = (ActionKind.WIPE, ActionKind.COPY_DISK, ActionKind.RESTORE_DISK)
_LASTING_ACTIONS = (ActionKind.FILL_DISK, ActionKind.FREE_DISK)


async def run_supervisor(shard: Shard, nodes: Slice, fork_channel: socket.socket) -> None:
    """Run the slice's nodes until the shard stops."""
    recorder = BackgroundRecorder(shard)
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=REQUEST_TIMEOUT_SECONDS)
    timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session, asyncio.TaskGroup() as tasks:
        services = SliceServices(shard, nodes.proxy_port, ForkClient(fork_channel), recorder, tasks)
        lifecycles = {
            index: NodeLifecycle(services, index, NodeAgent(shard, index, nodes.proxy_port, session, recorder))
            for index in nodes.node_indices
        }
        if shard.loss_time is not None:
            await asyncio.gather(*(lifecycle.record_host_loss(shard.loss_time) for lifecycle in lifecycles.values()))
        flush_task = tasks.create_task(_flush_periodically(shard, recorder))
        for action in list_actions(shard, nodes.node_indices, shard.get_time()):
            await shard.sleep_until(action.time if action.time > BOOT_TIME else -math.inf)
            lifecycles[action.node_index].submit_action(action.kind, action.copy_index)
        while not shard.is_stopping[0]:
            await asyncio.sleep(STOP_POLL_SECONDS)
        flush_task.cancel()
        await asyncio.gather(*(lifecycle.stop_node() for lifecycle in lifecycles.values()))
    recorder.close()


def list_actions(shard: Shard, node_indices: list[int], time: float) -> list[Action]:
    """Return the nodes' actions in order. A resumed shard first makes up for the disk actions that it missed."""
    plan, members = shard.deployment.plan, set(node_indices)
    actions = [action for action in plan.actions if action.node_index in members]
    if shard.loss_time is None:
        return actions
    missed_actions = [
        action
        for action in actions
        if action.time < time
        and (action.kind in _LASTING_ACTIONS or (action.kind in _DISK_ACTIONS and action.time > shard.loss_time))
    ]
    start_times = {index: plan.get_restart_time(index, time - RESTART_DELAY_ROUNDS) for index in node_indices}
    later_actions = [action for action in actions if action.time >= time]
    later_actions += [Action(start_time, ActionKind.START, index) for index, start_time in start_times.items()]
    later_actions = [action for action in later_actions if action.time < shard.deployment.scenario.round_count]
    return missed_actions + sorted(later_actions, key=lambda action: action.time)


async def _flush_periodically(shard: Shard, recorder: BackgroundRecorder) -> None:
    while True:
        time = shard.get_time()
        await shard.sleep_until(min(math.floor(time - phase) + 1 + phase for phase in FLUSH_PHASES))
        recorder.flush()
