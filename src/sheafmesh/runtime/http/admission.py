"""How many prediction requests may wait for one batch.

A request waits in the kernel for at most one iteration of the event loop, which reads all requests and then runs their
batch. So bounding an iteration's duration bounds the latency of answers and of refusals alike. As in CoDel (Nichols and
Jacobson, 2012), the bound applies only to a standing queue: the burst that follows a pause is admitted whole.

The time spent on refusals does not count. If it did, each refusal would lower the limit and so cause further ones.
"""

MAX_PENDING_REQUESTS = 256
MIN_PENDING_REQUESTS = 8
TARGET_ITERATION_SECONDS = 0.02
OVERLOAD_INTERVAL_SECONDS = 0.25
# An iteration in which the thread ran for less than this share was idle or descheduled; refusals would not shorten it.
_BUSY_SHARE = 0.5
_GROWTH_FACTOR = 1.05


class AdmissionLimit:
    """`now` is monotonic seconds, and `cpu_time` the CPU seconds of the event loop's thread."""

    def __init__(self, now: float, cpu_time: float) -> None:
        self._limit = float(MAX_PENDING_REQUESTS)
        self._overload_seconds = 0.0
        self._batch_time = now
        self._batch_cpu_time = cpu_time

    def get_limit(self, now: float) -> int:
        """Return the number of requests that the next batch may hold."""
        if now - self._batch_time > OVERLOAD_INTERVAL_SECONDS:
            self._limit = MAX_PENDING_REQUESTS
        return int(self._limit)

    def record_batch(self, request_count: int, now: float, cpu_time: float, refusal_seconds: float) -> None:
        """Adapt the limit to the iteration that has just ended with a batch of `request_count` requests."""
        cpu_seconds = cpu_time - self._batch_cpu_time
        is_busy = cpu_seconds > _BUSY_SHARE * (now - self._batch_time)
        cpu_seconds -= refusal_seconds
        if is_busy and cpu_seconds > TARGET_ITERATION_SECONDS:
            self._overload_seconds += cpu_seconds
            if self._overload_seconds > OVERLOAD_INTERVAL_SECONDS:
                self._limit = max(request_count * TARGET_ITERATION_SECONDS / cpu_seconds, MIN_PENDING_REQUESTS)
        else:
            self._limit = min(_GROWTH_FACTOR * self._limit, MAX_PENDING_REQUESTS)
            if self._limit == MAX_PENDING_REQUESTS:
                self._overload_seconds = 0.0
        self._batch_time, self._batch_cpu_time = now, cpu_time
