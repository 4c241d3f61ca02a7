"""A model for Triton's Python backend. It runs the node's own programs, so that only the servers differ.

The backend's stub needs NumPy 1, and sends empty outputs with NumPy 2. So this file cannot import sheafmesh. It repeats
`executor/program.py` for programs that consist of one table of instructions.
"""

import ctypes
import io
import pickle
from pathlib import Path

import numpy as np
import triton_python_backend_utils as triton


class TritonPythonModel:
    def initialize(self, arguments):
        content = pickle.loads(Path(arguments["model_repository"], "programs").read_bytes())
        memory = np.memmap(Path(arguments["model_repository"], "memory"), mode="c")
        self._library = ctypes.CDLL(content["library_path"])
        self._programs = []
        for code, offset in content["codes"]:
            unpickler = pickle.Unpickler(io.BytesIO(code))
            unpickler.persistent_load = lambda view, offset=offset: np.ndarray(*view[:2], memory[offset:], *view[2:])
            buffers, (scores,), (instructions,) = unpickler.load()
            table = np.frombuffer(instructions, np.int64).reshape(-1, content["field_count"]).copy()
            table[:, content["address_fields"]] += memory.ctypes.data + offset
            self._programs.append((buffers, scores, table.ctypes.data_as(ctypes.c_void_p), ctypes.c_int64(len(table))))

    def execute(self, requests):
        rows = [{tensor.name(): tensor.as_numpy() for tensor in request.inputs()} for request in requests]
        inputs = {name: np.concatenate([row[name] for row in rows]) for name in rows[0]}
        (buffers, scores, *arguments), responses = self._programs[0 if len(rows) == 1 else -1], []
        for start in range(0, len(rows), len(scores)):
            row_count = min(len(scores), len(rows) - start)
            for name, buffer in buffers.items():
                buffer[:row_count] = inputs[name][start : start + row_count]
            self._library.run_instructions(*arguments)
            responses += [
                triton.InferenceResponse([triton.Tensor("scores", row)]) for row in scores[:row_count, None].copy()
            ]
        return responses
