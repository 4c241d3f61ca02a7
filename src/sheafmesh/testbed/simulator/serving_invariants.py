"""The invariants of what a node serves, under any engine.

1. The disk restores, bit for bit, the round and the model that the node serves.
2. On one disk, a round number names one model.
3. A model is marked as in sync only for two rounds after its commit.
"""

import hashlib
from collections import defaultdict
from collections.abc import Sequence

from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.simulator.host import MAX_CLOCK_RATE_ERROR, Host
from sheafmesh.testbed.simulator.observer import Observer

RESTORE_CHECK_INTERVAL_COMMITS = 11
MAX_IN_SYNC_AGE_ROUNDS = 2.0  # By docs/guarantees.md.


class ServingInvariants(Observer):
    """Collects violations in `failures`."""

    def __init__(self) -> None:
        self.failures: list[str] = []
        self.served_round_count = 0
        self._digests: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
        self._commit_times: dict[int, float] = {}

    def observe_disk(self, host: Host, time: float, is_disk_kept: bool) -> None:
        if not is_disk_kept:
            self._digests.pop(host.index, None)

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        if kind == "start":
            self._check_served_model(host, time, is_disk_checked=True)

    def observe_served_round(self, host: Host, time: float) -> None:
        self.served_round_count += 1
        self._commit_times[host.index] = time
        self._check_served_model(host, time, self.served_round_count % RESTORE_CHECK_INTERVAL_COMMITS == 0)

    def observe_round(self, round_number: int, hosts: Sequence[Host]) -> None:
        max_age_rounds = MAX_IN_SYNC_AGE_ROUNDS / (1 - MAX_CLOCK_RATE_ERROR)
        for host in hosts:
            is_in_sync = host.is_answering_in_sync()
            if is_in_sync and round_number - self._commit_times[host.index] > max_age_rounds:
                self.failures.append(f"sync_flag: at time {round_number}, {host.id} marks an old model as in sync")

    def _check_served_model(self, host: Host, time: float, is_disk_checked: bool) -> None:
        served = host.node.served if host.node else None
        if served is None:
            return
        digest = _compute_digest(served.model)
        if self._digests[host.index].setdefault(served.round, digest) != digest:
            self.failures.append(f"version: at time {time:.2f}, {host.id} serves a second model as {served.round}")
        if is_disk_checked and _load_digest(host, served.round) != digest:
            self.failures.append(f"durability: at time {time:.2f}, {host.id} serves what its disk lacks")


def _load_digest(host: Host, round_number: int) -> bytes | None:
    checkpoint = host.store.load_checkpoint()
    model = restore_model(host.config, checkpoint) if checkpoint and checkpoint.round == round_number else None
    return None if model is None else _compute_digest(model)


def _compute_digest(model: ModelState) -> bytes:
    arrays = sorted({**model.encoders, **model.private}.items())
    parts = [name.encode() + array.tobytes() for name, array in arrays]
    parts += [_compute_digest(member.model) + repr(member.weights).encode() for member in model.members]
    return hashlib.sha256(b"".join(parts)).digest()
