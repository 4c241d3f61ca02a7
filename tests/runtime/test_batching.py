"""The server's queues, without a trainer and with a model whose program returns zeros."""

import asyncio
from threading import current_thread, main_thread
from unittest.mock import Mock

import numpy as np
import pytest
import uvloop

from sheafmesh.runtime.client import encode_inference_request
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.server import batching, demand
from sheafmesh.runtime.server.link import TrainerLink
from sheafmesh.runtime.server.models import ServedSchema
from sheafmesh.runtime.server.predictions import PredictionService, Submission
from sheafmesh.runtime.server.publication import LoadedModel, ModelDescription, Publication
from sheafmesh.serving.advice import describe_tasks
from tests.model.compiled import build_request
from tests.support import CONFIG


def create_model(row_flops=1.0):
    program = Mock(capacity=4)
    program.run_steps.side_effect = lambda inputs: [np.zeros((len(inputs["position"]), 4), np.float32)]
    description = ModelDescription(1, 0, {"beam": {"position"}}, {"position": row_flops / 2}, frozenset(), 0)
    return Mock(description=description, get_program=lambda *_: program, find_substitute=lambda *_: program)


def create_inputs(row_count):
    return {"position": np.ones((row_count, 2), np.float32)}


@pytest.mark.parametrize(
    ("row_count", "row_flops", "limit"),
    [
        (1, 1e5, batching.MAX_PENDING_REQUESTS),
        (2, batching.MAX_PENDING_FLOPS / 40, 20),
        (64, 1e5, batching.MAX_PENDING_LARGE_REQUESTS),
    ],
)
def test_requests_past_the_queue_limit_are_refused(row_count, row_flops, limit):
    model, request = create_model(row_flops), build_request(create_inputs(row_count))

    async def predict(batcher):
        result = asyncio.Future()
        batcher.check_capacity()
        batcher.submit_request(model, request, result.set_result)
        return await result

    async def send_bursts():
        batcher = batching.PredictionBatcher(TrainerLink(Mock(), Mock()), Mock())
        bursts = ([predict(batcher) for _ in range(limit + 5)] for _ in range(2))
        return [await asyncio.gather(*burst, return_exceptions=True) for burst in bursts]

    for results in asyncio.run(send_bursts()):
        assert [type(result) for result in results] == [np.ndarray] * limit + [OverloadError] * 5


@pytest.mark.parametrize(("interval_seconds", "expected_pass_count"), [(0, 4), (0.5, 2)])
def test_requests_wait_for_each_other_only_with_a_batch_interval(interval_seconds, expected_pass_count):
    model, results = create_model(), asyncio.Queue()

    async def send_requests():
        batcher = batching.PredictionBatcher(TrainerLink(Mock(), Mock()), Mock())
        batcher.interval_seconds = interval_seconds
        for _ in range(4):
            batcher.submit_request(model, build_request(create_inputs(1)), results.put_nowait)
            await asyncio.sleep(0)
        return [await results.get() for _ in range(4)]

    assert [values.shape for values in uvloop.run(send_requests())] == [(1, 4)] * 4
    assert model.get_program().run_steps.call_count == expected_pass_count


def test_large_response_is_encoded_outside_the_event_loop(monkeypatch):
    monkeypatch.setattr(tensors, "encode_inference_response", lambda *_: (current_thread(), ()))
    models, (body, headers) = Mock(batch_interval_seconds=0), encode_inference_request(create_inputs(17))
    models.schema = models.get_schema.return_value = ServedSchema(Publication(CONFIG, describe_tasks(CONFIG), None))
    models.get_served_model.return_value = create_model()

    async def find_encoding_thread():
        result = asyncio.Future()
        submission = Submission("beam", body, headers[tensors.JSON_LENGTH_HEADER], result.set_result)
        PredictionService(models, TrainerLink(Mock(), Mock()), Mock()).submit_request(submission)
        return (await result).body

    assert uvloop.run(find_encoding_thread()) is not main_thread()


def test_signature_is_demanded_once_it_is_frequent_and_until_an_interval_has_no_pass():
    tracker = demand.DemandTracker((demands := []).append)
    for signature in ["frequent", "rare"] * (demand.PASSES_BEFORE_RECORDING - 1) + ["frequent"]:
        tracker.count_pass(signature)
    for _ in range(2):
        tracker.count_pass("frequent")
        tracker.expire_signatures()
    assert demands == [{"frequent"}]
    tracker.expire_signatures()
    assert demands[-1] == set()
    for signature in list(range(100)) * demand.PASSES_BEFORE_RECORDING:
        tracker.count_pass(signature)
    assert len(demands[-1]) == demand.MAX_SIGNATURE_COUNT


@pytest.mark.parametrize(("rate_factor", "expected_demands"), [(0.5, []), (2, [{"signature"}])])
def test_signature_of_the_general_program_is_demanded_only_at_a_high_rate(rate_factor, expected_demands):
    tracker = demand.DemandTracker((demands := []).append)
    for index in range(1000):
        tracker.count_rows("signature", 2, now=2 * index / (rate_factor * demand.MIN_ROWS_PER_SECOND))

    assert demands == expected_demands


@pytest.mark.parametrize("awaits_programs", [False, True])
def test_few_requests_demand_no_program_while_the_general_one_is_compiled(awaits_programs):
    model, on_change = LoadedModel(create_model().description._replace(awaits_programs=awaits_programs), None), Mock()

    async def send_requests():
        batcher = batching.PredictionBatcher(Mock(), demand.DemandTracker(on_change))
        for _ in range(2 * demand.PASSES_BEFORE_RECORDING):
            batcher.run_rows(model, build_request(inputs := create_inputs(1)), inputs)

    asyncio.run(send_requests())

    assert on_change.called != awaits_programs
