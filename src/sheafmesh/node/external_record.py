"""What a node keeps outside its data directory, so that a wipe or a restore of that directory does not erase it.

Invariant: the driver makes the record of a commit durable before that commit. So `first_unused_round` is above every
round that the node has served, and a checkpoint with neither of the record's commit ids is an old copy.
"""

from collections.abc import Mapping
from math import ceil
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import Checkpoint

COMMIT_ID_RECORD = "commit_id"


class HostTime(NamedTuple):
    """A reading of a monotonic clock that all processes share until the host reboots and changes `boot_id`."""

    boot_id: str
    seconds: float


class LocalChoice(NamedTuple):
    """The node has selected LOCAL by its score, on `row_count` samples. It `is_lost` until it has been retrained.

    `task_points` has each task's held-out score of that LOCAL. `row_count` is 0 if only an open rollout retains
    such a LOCAL, which the node has selected on `retained_row_count` samples.
    """

    row_count: int
    is_lost: bool = False
    task_points: Mapping[str, float] = {}
    retained_row_count: int = 0


class ExternalRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Describes the last commit that the node began. `previous_commit_id` names the durable commit before it.

    After a failure the two are swapped, since a restart may still apply a commit that the disk has refused.
    """

    owner: tuple[str, str]
    round: int
    first_unused_round: int
    commit_id: bytes
    previous_commit_id: bytes
    unix_time: float
    records: dict[str, bytes]
    host_time: HostTime | None = None
    local_choice: LocalChoice | None = None
    tracker_backups: dict[str, bytes] = {}


class CommitHistory:
    """Compares the checkpoint of a start with the external `record`, and creates the records of later commits.

    `records`, `tracker_backups` and `local_choice` are carried from each external record to the next. Set them
    before `create_record`.
    A checkpoint without an external record, as that of an earlier release, may be an old copy.
    """

    def __init__(
        self,
        config: NodeConfig,
        checkpoint: Checkpoint | None,
        record: bytes | None,
        boot_id: bytes,
        unix_time: float,
        host_time: HostTime | None = None,
    ) -> None:
        self._owner = (config.id, config.fleet.authority_key)
        last = msgspec.msgpack.decode(record, type=ExternalRecord) if record else None
        last = last if last and last.owner == self._owner else None
        self.is_first_start = last is None and checkpoint is None
        self._boot_id = boot_id
        self._commit_count = 0
        self._commit_id = self._durable_id = checkpoint.records.get(COMMIT_ID_RECORD, b"") if checkpoint else b""
        self.records = dict(last.records) if last else {}
        self.tracker_backups = last.tracker_backups if last else {}
        self.first_unused_round = last.first_unused_round if last else 0
        if last and checkpoint and not self._durable_id and checkpoint.round > last.round:
            last = None  # An earlier release has run since.
        host_seconds = None
        if last and host_time and last.host_time and host_time.boot_id == last.host_time.boot_id:
            host_seconds = host_time.seconds - last.host_time.seconds
        round_seconds = config.fleet.round_seconds
        self.has_later_commit = last is not None and last.commit_id != self._durable_id
        """Whether the node began a commit after that of the checkpoint, or may have."""
        if last and host_seconds is not None and host_seconds - (unix_time - last.unix_time) > round_seconds:
            # The wall clock was set back, so the record may be restored too, and each round since may be used.
            self.first_unused_round = last.round + ceil(host_seconds / round_seconds) + 1
            self.has_later_commit = True
        self.is_disk_latest = last is not None and not self.has_later_commit
        """Whether the node is known to have served no model after that of its disk."""
        self.is_disk_intact = bool(
            last and checkpoint and self._durable_id in (last.commit_id, last.previous_commit_id)
        )
        choice = last.local_choice if last else None
        self.local_choice = choice._replace(is_lost=True) if choice and not self.is_disk_intact else choice
        self.min_disk_age_rounds: float | None = None
        """The rounds that the checkpoint lacks, plus the downtime; None if neither is known."""
        if last is not None:
            missing_rounds = max(0, last.round - (checkpoint.round if checkpoint else 0))
            downtime_rounds = (unix_time - last.unix_time if host_seconds is None else host_seconds) / round_seconds
            if downtime_rounds > -1 or not self.is_disk_intact:
                self.min_disk_age_rounds = missing_rounds + max(0.0, downtime_rounds)

    def begin_commit(self) -> dict[str, bytes]:
        """Return the checkpoint record that identifies a new commit."""
        self._commit_count += 1
        self._commit_id = self._boot_id + self._commit_count.to_bytes(8)
        return {COMMIT_ID_RECORD: self._commit_id}

    def finish_commit(self) -> None:
        """Note that the commit of the last `begin_commit` is durable."""
        self._durable_id, self.is_disk_latest = self._commit_id, True

    def create_record(
        self, round_number: int, has_model: bool, unix_time: float, host_time: HostTime | None = None
    ) -> bytes:
        """Return the encoded external record for the commit of the last `begin_commit`."""
        record = ExternalRecord(
            owner=self._owner,
            round=round_number,
            first_unused_round=round_number + has_model,
            commit_id=self._commit_id,
            previous_commit_id=self._durable_id,
            unix_time=unix_time,
            records=self.records,
            host_time=host_time,
            local_choice=self.local_choice,
            tracker_backups=self.tracker_backups,
        )
        return msgspec.msgpack.encode(record)

    def create_failure_record(self, record: bytes) -> bytes:
        """Return what replaces `record` if its commit fails, so that the next start may still serve the disk."""
        if not self.is_disk_latest:
            return record
        decoded = msgspec.msgpack.decode(record, type=ExternalRecord)
        return msgspec.msgpack.encode(replace(decoded, commit_id=self._durable_id, previous_commit_id=self._commit_id))
