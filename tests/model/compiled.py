"""Programs as a server gets them."""

import asyncio
import io
import os
from contextlib import closing

import numpy as np

from sheafmesh.data.readings import are_readings_complete
from sheafmesh.executor.program import MemoryLayout, Program, Signature, describe_inputs
from sheafmesh.model.compiler import ModelCompiler
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.link_service import LinkService
from sheafmesh.runtime.daemon.publisher import create_model_file, describe_served_model
from sheafmesh.runtime.http.tensors import InferenceRequest
from sheafmesh.runtime.server.batching import PredictionBatcher
from sheafmesh.runtime.server.channels import ConnectionQueue
from sheafmesh.runtime.server.demand import DemandTracker
from sheafmesh.runtime.server.link import TrainerLink
from sheafmesh.runtime.server.publication import BATCH_CAPACITY, LoadedModel


def run_recording(recording, inputs):
    """Return the first output of a program on a copy of the recording's memory."""
    layout = MemoryLayout([recording])
    with io.FileIO(os.memfd_create("test")) as file:
        layout.write_memory(file.fileno(), 0)
        memory = np.frombuffer(file.read(), np.uint8).copy()
    return Program(layout.encode_program(recording, recording.outputs), memory).run_steps(inputs)[0]


def get_signature(inputs):
    capacity = 1 if len(next(iter(inputs.values()))) == 1 else BATCH_CAPACITY
    return Signature(describe_inputs(inputs), are_readings_complete(inputs), capacity)


def build_request(inputs, task="beam"):
    row_count = len(next(iter(inputs.values())))
    return InferenceRequest(None, task, "scores", inputs, row_count, True, 0, 0, *get_signature(inputs)[:2])


class Compilation:
    """Compiles successive models of one node."""

    def __init__(self, config):
        self.config, self.predictor = config, Predictor(config)
        self.compiler = ModelCompiler(self.predictor)

    def load_model(self, model, signatures, examples=None):
        description = describe_served_model(self.config, self.predictor, ServedModel(1, model, True))
        with create_model_file(self.compiler, model, signatures, examples or {}, {}) as file:
            return LoadedModel(description, file.fileno())

    def get_program(self, model, task, inputs):
        """Return the program for the signature of `inputs`, or None."""
        return self.load_model(model, [signature := get_signature(inputs)], inputs).get_program(task, signature)


def submit_concurrently(config, model, requests):
    """Return the results of `requests` that arrive in one iteration of the event loop, with a trainer behind it."""
    signatures = [get_signature(requests[0].inputs)._replace(capacity=count) for count in (1, BATCH_CAPACITY)]
    loaded = Compilation(config).load_model(model, signatures)

    async def send_requests():
        loop, is_connected = asyncio.get_running_loop(), asyncio.Event()
        with (
            closing(ConnectionQueue()) as queue,
            closing(LinkService(queue, lambda _: loop.call_soon_threadsafe(is_connected.set))) as service,
        ):
            service.published, link = (Predictor(config), ServedModel(1, model, True)), TrainerLink(queue, int)
            link.request_programs(frozenset())
            task = asyncio.create_task(link.run_until_cancelled())
            await is_connected.wait()
            batcher, futures = PredictionBatcher(link, DemandTracker(len)), [loop.create_future() for _ in requests]
            for request, future in zip(requests, futures, strict=True):
                batcher.submit_request(loaded, request, future.set_result)
            results = await asyncio.gather(*futures)
            task.cancel()
            return results

    return asyncio.run(send_requests())
