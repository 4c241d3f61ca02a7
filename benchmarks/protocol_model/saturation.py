"""Simulated machines that share their CPU cores, so that more datagrams make every hop slower."""

from collections import deque
from math import inf
from unittest import mock

from benchmarks.protocol_model.host import EngineHost

HOSTS_PER_CORE = 16
# What a socket's receive buffer holds.
MAX_DATAGRAM_COUNT = 100
# The cost of a process's wake-up, in datagrams.
WAKE_UP_COST = 0.3


class SharedCore:
    """Runs its hosts in turn. Each takes all its datagrams and its timer."""

    def __init__(self, simulation):
        self._simulation, self._hosts, self._is_busy = simulation, deque(), False

    def wake_host(self, host):
        if host not in self._hosts:
            self._hosts.append(host)
        if not self._is_busy:
            self._run_next_host()

    def _run_next_host(self):
        self._is_busy = bool(self._hosts)
        if self._hosts:
            host = self._hosts.popleft()
            end_time = self._simulation.time + host.run_time_slice()
            self._simulation.schedule_call(end_time, host.index, self._run_next_host)


class SaturatedHost(EngineHost):
    """From `start_time` on, a datagram takes `datagram_rounds` of its core. A core's hosts must be in one shard."""

    datagram_rounds, start_time = 0.0, -inf

    def __init__(self, simulation, index):
        super().__init__(simulation, index)
        cores = vars(simulation).setdefault("shared_cores", {})
        self._core, self._datagrams = cores.setdefault(index // HOSTS_PER_CORE, SharedCore(simulation)), []

    def receive_datagram(self, data, source_address):
        if self._simulation.time < self.start_time:
            super().receive_datagram(data, source_address)
        elif len(self._datagrams) < MAX_DATAGRAM_COUNT:
            self._datagrams.append(data)
            self._core.wake_host(self)

    def run_time_slice(self):
        """Process what has waited, and return how long that takes."""
        datagrams, self._datagrams = self._datagrams, []
        for data in datagrams:
            super().receive_datagram(data, None)
        super()._handle_timer()
        return (len(datagrams) + WAKE_UP_COST) * self.datagram_rounds

    def _handle_timer(self):
        if self._simulation.time < self.start_time:
            super()._handle_timer()
        elif self.engine and self._simulation.time >= self._timer:
            self._core.wake_host(self)


def share_cores(stack, datagram_rounds, start_time):
    """Let simulations use `SaturatedHost` until the `ExitStack` closes."""
    stack.enter_context(mock.patch("sheafmesh.testbed.simulator.simulation.Host", SaturatedHost))
    stack.enter_context(mock.patch.multiple(SaturatedHost, datagram_rounds=datagram_rounds, start_time=start_time))
