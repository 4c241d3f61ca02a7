"""An object that can live in a forked process of its own."""

import multiprocessing
from concurrent.futures import Future, ProcessPoolExecutor

# Inherited by each forked process, which then uses only its own element.
_targets: list[object] = []


def _call_target(index: int, name: str, arguments: tuple) -> object:
    return getattr(_targets[index], name)(*arguments)


class Actor:
    """Without `is_forked`, calls run at once in this process."""

    def __init__(self, target: object, is_forked: bool) -> None:
        self.index = len(_targets)
        _targets.append(target)
        self.pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork")) if is_forked else None
        if self.pool:
            # Fork now, while the other actors' threads are idle.
            self.pool.submit(int).result()

    def call_method(self, name: str, *arguments: object) -> Future:
        if self.pool:
            return self.pool.submit(_call_target, self.index, name, arguments)
        future: Future = Future()
        future.set_result(_call_target(self.index, name, arguments))
        return future

    def close(self) -> None:
        if self.pool:
            self.pool.shutdown()
