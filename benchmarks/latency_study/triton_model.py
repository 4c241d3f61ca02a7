"""A model for Triton's Python backend. It runs the node's own programs, so that only the servers differ."""

import os

import numpy as np
import triton_python_backend_utils as triton

from sheafmesh.executor.program import Signature, describe_inputs
from sheafmesh.runtime.server.publication import BATCH_CAPACITY, LoadedModel


class TritonPythonModel:
    def initialize(self, arguments):
        self._model = LoadedModel(None, os.open(f"{arguments['model_repository']}/programs", os.O_RDWR))

    def execute(self, requests):
        rows = [{tensor.name(): tensor.as_numpy() for tensor in request.inputs()} for request in requests]
        inputs = {name: np.concatenate([row[name] for row in rows]) for name in rows[0]}
        signature = Signature(describe_inputs(inputs), True, 1 if len(rows) == 1 else BATCH_CAPACITY)
        (scores,) = self._model.get_program("beam", signature).run_steps(inputs)
        return [triton.InferenceResponse([triton.Tensor("scores", row[None])]) for row in scores]
