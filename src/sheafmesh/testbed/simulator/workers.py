"""Conservative parallel simulation on forked workers.

No datagram arrives sooner than `LinkModel.min_delay` after it is sent. So all shards can process the window from the
earliest pending event to that much later without hearing from each other. The coordinator then forwards their
datagrams, still encoded, and wakes only the workers that have an event in the next window.
"""

import contextlib
import gc
import math
import multiprocessing
import signal
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

import msgspec

from sheafmesh.testbed.city import City
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.plan import BOOT_TIME
from sheafmesh.testbed.simulator.simulation import Datagram, Simulation

ShardFactory = Callable[[Sequence[int]], AbstractContextManager[Simulation]]

# A request is the window's end and batches of datagrams; None ends the run. A reply is the shard's next event time
# and, for each destination shard, its index, the earliest arrival and the batch.
_REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[float, list[bytes]] | None)
_REPLY_DECODER = msgspec.msgpack.Decoder(tuple[float, list[tuple[int, float, bytes]]])
_BATCH_DECODER = msgspec.msgpack.Decoder(list[Datagram])
_LOOKAHEAD_MARGIN = 0.999


@dataclass
class _Worker:
    process: BaseProcess
    connection: Connection
    next_time: float = BOOT_TIME
    batches: list[bytes] = field(default_factory=list)


def assign_shards(city: City, shard_count: int) -> list[list[int]]:
    """Distribute the nodes round-robin in order of their training cost."""
    nodes = sorted(city.nodes, key=lambda node: (node.initial_sample_count + 200) * len(node.sensors))
    return [[node.index for node in nodes[shard::shard_count]] for shard in range(shard_count)]


def run_shards(city: City, worker_count: int, open_shard: ShardFactory, report_round: Callable[[int], None]) -> None:
    """Run the scenario to its end. `open_shard` builds a simulation of the given nodes, in the process that runs it."""
    shards = assign_shards(city, worker_count)
    end_time = city.scenario.round_count
    if worker_count == 1:
        with open_shard(shards[0]) as simulation:
            for round_number in range(end_time + 1):
                simulation.run_until(round_number)
                report_round(round_number)
        return
    lookahead = _LOOKAHEAD_MARGIN * LinkModel(city).min_delay
    with _start_workers(shards, open_shard) as workers:
        for round_number in range(end_time + 1):
            while (time := min(worker.next_time for worker in workers)) <= round_number:
                _run_window(workers, min(time + lookahead, round_number))
            report_round(round_number)
        for worker in workers:
            worker.connection.send_bytes(msgspec.msgpack.encode(None))
        for worker in workers:
            worker.connection.recv_bytes()


def _run_window(workers: Sequence[_Worker], end_time: float) -> None:
    active_workers = [worker for worker in workers if worker.next_time <= end_time]
    for worker in active_workers:
        worker.connection.send_bytes(msgspec.msgpack.encode((end_time, worker.batches)))
        worker.next_time, worker.batches = math.inf, []
    for worker in active_workers:
        next_time, batches = _REPLY_DECODER.decode(worker.connection.recv_bytes())
        worker.next_time = min(worker.next_time, next_time)
        for shard_index, arrival_time, batch in batches:
            destination = workers[shard_index]
            destination.next_time = min(destination.next_time, arrival_time)
            destination.batches.append(batch)


@contextlib.contextmanager
def _start_workers(shards: Sequence[Sequence[int]], open_shard: ShardFactory) -> Iterator[list[_Worker]]:
    context = multiprocessing.get_context("fork")
    workers: list[_Worker] = []
    try:
        for shard_index in range(len(shards)):
            connection, worker_connection = context.Pipe()
            inherited = [connection, *(worker.connection for worker in workers)]
            process = context.Process(
                target=_serve_shard, args=(shards, shard_index, open_shard, worker_connection, inherited), daemon=True
            )
            process.start()
            worker_connection.close()
            workers.append(_Worker(process, connection))
        yield workers
    except (EOFError, ConnectionError) as error:
        raise RuntimeError("a simulator worker process ended before the run did") from error
    finally:
        for worker in workers:
            worker.process.kill()
            worker.process.join()
            worker.connection.close()


def _serve_shard(
    shards: Sequence[Sequence[int]],
    shard_index: int,
    open_shard: ShardFactory,
    connection: Connection,
    inherited_connections: Sequence[Connection],
) -> None:
    """Answer the coordinator's requests. Closing the inherited ends lets this process see the coordinator's death."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    for inherited in inherited_connections:
        inherited.close()
    shard_by_node = {index: shard for shard, indices in enumerate(shards) for index in indices}
    with contextlib.suppress(EOFError, ConnectionError):
        with open_shard(shards[shard_index]) as simulation:
            while request := _REQUEST_DECODER.decode(connection.recv_bytes()):
                connection.send_bytes(_answer_request(simulation, *request, shard_by_node))
        connection.send_bytes(b"")


def _answer_request(
    simulation: Simulation, end_time: float, batches: list[bytes], shard_by_node: dict[int, int]
) -> bytes:
    for batch in batches:
        for datagram in _BATCH_DECODER.decode(batch):
            simulation.schedule_arrival(datagram)
    simulation.run_until(end_time)
    outgoing: defaultdict[int, list[Datagram]] = defaultdict(list)
    for datagram in simulation.outgoing:
        outgoing[shard_by_node[datagram.receiver]].append(datagram)
    simulation.outgoing.clear()
    encoded = [(shard, min(items).arrival_time, msgspec.msgpack.encode(items)) for shard, items in outgoing.items()]
    return msgspec.msgpack.encode((simulation.get_next_time(), encoded))
