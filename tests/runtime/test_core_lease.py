import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from sheafmesh.runtime.daemon.core_lease import lease_core


def test_each_core_has_one_lease_and_a_waiter_gets_a_released_one_or_times_out():
    namespace = f"sheafmesh-test-{os.getpid()}"

    def try_lease(timeout_seconds):
        with lease_core(timeout_seconds, namespace) as is_held:
            return is_held

    with ThreadPoolExecutor(1) as executor, ExitStack() as leases:
        assert all(leases.enter_context(lease_core(0, namespace)) for _ in os.sched_getaffinity(0))
        assert not try_lease(0.05)
        waiter = executor.submit(try_lease, 20)
        leases.close()
        assert waiter.result()
