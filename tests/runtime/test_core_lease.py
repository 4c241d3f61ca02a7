import os
from contextlib import ExitStack

import pytest

from sheafmesh.runtime.daemon import core_lease
from sheafmesh.runtime.daemon.core_lease import lease_core

NAMESPACE = f"sheafmesh-test-{os.getpid()}"
CORE_COUNT = 4
TIMEOUT_SECONDS = 6


class VirtualClock:
    """Stands in for the modules `time` and `select`. `on_sleep` is called after each pause."""

    now = 0.0

    def monotonic(self):
        return self.now

    def select(self, _readers, _writers, _errors, seconds):
        self.now += seconds
        self.on_sleep()

    def on_sleep(self):
        pass


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(CORE_COUNT))
    monkeypatch.setattr(core_lease, "time", clock := VirtualClock())
    monkeypatch.setattr(core_lease, "select", clock)
    return clock


def test_each_core_has_one_lease_and_further_ones_take_ever_longer_waits(clock):
    with ExitStack() as leases:
        waits = [leases.enter_context(lease_core(TIMEOUT_SECONDS, lambda: NAMESPACE)) for _ in range(4 * CORE_COUNT)]

    assert waits[:CORE_COUNT] == [0] * CORE_COUNT
    for count, wait_seconds in enumerate(waits[CORE_COUNT:], CORE_COUNT + 1):
        assert 0 <= wait_seconds / TIMEOUT_SECONDS - (1 - CORE_COUNT / count) < 0.07


def test_waiter_gets_a_released_lease(clock):
    with ExitStack() as leases:
        for _ in range(CORE_COUNT):
            leases.enter_context(lease_core(TIMEOUT_SECONDS, lambda: NAMESPACE))
        clock.on_sleep = leases.close

        with lease_core(TIMEOUT_SECONDS, lambda: NAMESPACE) as wait_seconds:
            assert 0 < wait_seconds < 0.07 * TIMEOUT_SECONDS


def test_waiter_without_a_lease_times_out(clock, monkeypatch):
    monkeypatch.setattr(core_lease, "_bind_any_name", lambda *_: False)

    with lease_core(TIMEOUT_SECONDS, lambda: NAMESPACE) as wait_seconds:
        assert wait_seconds == pytest.approx(TIMEOUT_SECONDS, abs=0.01)


def test_waiter_that_changes_its_namespace_passes_the_others(clock):
    namespaces = [NAMESPACE]
    with ExitStack() as leases:
        for _ in range(CORE_COUNT):
            leases.enter_context(lease_core(TIMEOUT_SECONDS, lambda: NAMESPACE))
        clock.on_sleep = lambda: namespaces.append(f"{NAMESPACE}/awaited")

        with lease_core(TIMEOUT_SECONDS, lambda: namespaces[-1]) as wait_seconds:
            assert 0 < wait_seconds < 0.07 * TIMEOUT_SECONDS
