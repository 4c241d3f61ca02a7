"""A recorder for processes whose timing matters: observations are reduced and synced on another thread."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Concatenate, ParamSpec

from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.record.recorder import Recorder

P = ParamSpec("P")
_Call = tuple[Callable[..., None], tuple[Any, ...], dict[str, Any]]


class BackgroundRecorder:
    """Holds the observations since the last `flush`, and at most one batch that is being written."""

    def __init__(self, shard: Shard) -> None:
        self._executor = ThreadPoolExecutor(1, "recorder")
        self._recorder = Recorder(shard.options.output_directory, shard.deployment.node_ids)
        self._calls: list[_Call] = []
        self._write = self._executor.submit(lambda: None)

    def submit_call(self, method: Callable[Concatenate[Recorder, P], None], *args: P.args, **kwargs: P.kwargs) -> None:
        """Queue a call of a `Recorder` method."""
        self._calls.append((method, args, kwargs))

    def flush(self) -> None:
        """Start to write the queued observations, unless the previous write is still running. Raise if that failed."""
        if self._write.done():
            self._write.result()
            if self._calls:
                self._start_write(Recorder.flush)

    def close(self) -> None:
        """Write the queued observations and complete the part."""
        self._write.result()
        self._start_write(Recorder.close)
        self._write.result()

    def _start_write(self, last_method: Callable[[Recorder], None]) -> None:
        self.submit_call(last_method)
        calls, self._calls = self._calls, []
        self._write = self._executor.submit(self._run_calls, calls)

    def _run_calls(self, calls: list[_Call]) -> None:
        for method, args, kwargs in calls:
            method(self._recorder, *args, **kwargs)
