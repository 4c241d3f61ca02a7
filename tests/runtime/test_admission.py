import pytest

from sheafmesh.runtime.http.admission import MAX_PENDING_REQUESTS, TARGET_ITERATION_SECONDS, AdmissionLimit

REQUEST_CPU_SECONDS = 0.0005


class EventLoopModel:
    """An event loop in which each admitted request costs `REQUEST_CPU_SECONDS`."""

    def __init__(self):
        self.now = self.cpu_time = 0.0
        self.admission = AdmissionLimit(self.now, self.cpu_time)

    def run_iteration(self, request_count, idle_seconds=0.0, refusal_seconds=0.0):
        """Return the number of admitted requests."""
        self.now += idle_seconds
        admitted_count = min(request_count, self.admission.get_limit(self.now))
        self.now += admitted_count * REQUEST_CPU_SECONDS + refusal_seconds
        self.cpu_time += admitted_count * REQUEST_CPU_SECONDS + refusal_seconds
        self.admission.record_batch(admitted_count, self.now, self.cpu_time, refusal_seconds)
        return admitted_count


@pytest.mark.parametrize("refusal_seconds", [0.0, 0.1])
def test_sustained_overload_limits_the_admitted_work_to_the_target(refusal_seconds):
    loop = EventLoopModel()
    admitted_counts = [loop.run_iteration(1000, refusal_seconds=refusal_seconds) for _ in range(100)]
    assert admitted_counts[0] == MAX_PENDING_REQUESTS
    assert all(0.9 <= count * REQUEST_CPU_SECONDS / TARGET_ITERATION_SECONDS <= 1.1 for count in admitted_counts[3:])


def test_bursts_between_light_iterations_are_admitted_whole():
    loop = EventLoopModel()
    request_counts = [200, 60, 1] * 50
    assert [loop.run_iteration(count) for count in request_counts] == request_counts


def test_a_descheduled_thread_refuses_nothing():
    loop = EventLoopModel()
    assert all(loop.run_iteration(100, idle_seconds=0.1) == 100 for _ in range(50))


def test_the_limit_recovers_after_light_load_or_none():
    for light_iteration_count, idle_seconds in ((100, 0.0), (0, 1.0)):
        loop = EventLoopModel()
        for request_count in [1000] * 10 + [1] * light_iteration_count:
            loop.run_iteration(request_count)
        assert loop.run_iteration(1000, idle_seconds) == MAX_PENDING_REQUESTS
