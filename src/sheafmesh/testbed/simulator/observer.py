"""The hooks through which a simulation is watched. An observer must not change a node."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING

from sheafmesh.model.state import TrainingResult, UpdateResult
from sheafmesh.storage.types import Commit
from sheafmesh.testbed.record.format import ProcessEventKind

if TYPE_CHECKING:
    from sheafmesh.testbed.simulator.host import CrashPoint, Host


class Observer:
    """Ignores everything except errors, which it raises. Subclasses override what they need."""

    def observe_datagram(self, sender: int, receiver: int, data: bytes, time: float, is_delivered: bool) -> None:
        """A datagram left its sender."""

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        """A process has started or resumed, or is about to exit or pause."""

    def observe_crash(self, point: CrashPoint) -> None:
        """A process reached its armed crash point."""

    def observe_error(self, error: Exception) -> None:
        """A node raised `error`. If this method returns, the node's process dies and restarts."""
        raise error

    def observe_disk(self, host: Host, time: float, is_disk_kept: bool) -> None:
        """The host is about to boot or to lose its disk, or the run has ended."""

    def observe_training(self, host: Host, time: float, result: TrainingResult) -> None:
        """A node has taken the result of a round's training."""

    def observe_updates(self, host: Host, time: float, result: UpdateResult) -> None:
        """A node has taken the result of an update job."""

    def observe_commit(self, host: Host, time: float, commit: Commit) -> None:
        """A commit became durable."""

    def observe_failed_commit(self, host: Host) -> None:
        """A commit could not be written."""

    def observe_served_round(self, host: Host, time: float) -> None:
        """A node has begun to report the round that it committed."""

    def observe_acknowledgement(self, host: Host, time: float, sample_numbers: range) -> None:
        """A node acknowledged samples."""

    def observe_round(self, round_number: int, hosts: Sequence[Host]) -> None:
        """The time is `round_number`, and nothing that is due at that instant has happened yet."""


def combine_observers(*observers: Observer) -> Observer:
    """Return an observer that calls each of `observers` in order."""

    def call_hooks(hooks: list[Callable[..., None]], *arguments: object) -> None:
        for hook in hooks:
            hook(*arguments)

    combined = Observer()
    for name in vars(Observer):
        if name.startswith("observe_"):
            setattr(combined, name, partial(call_hooks, [getattr(observer, name) for observer in observers]))
    return combined
