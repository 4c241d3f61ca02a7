"""CPU time of one forward pass of a trained node model, by the module and by its program, with warm and cold caches.

    python benchmarks/forward_pass.py [--models mlp cnn 5M] [--row-counts 1 4 32] [--onnx]

"Cold" overwrites 16 MiB between calls, as other processes do between two requests. `--onnx` adds ONNX Runtime, and
needs the packages onnxruntime and onnxscript. The roofline reads each byte of the model once at `--bandwidth-gb-s`.
"""

import argparse
import time
from dataclasses import replace
from functools import partial

import numpy as np
import torch

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.executor.program import Signature, describe_inputs
from sheafmesh.model.compiler import ModelCompiler
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.trainer import Trainer
from sheafmesh.runtime.daemon.publisher import create_model_file
from sheafmesh.runtime.server.publication import BATCH_CAPACITY, LoadedModel, get_general_signature
from sheafmesh.testbed import scenes

SENSORS = ("camera", "lidar", "radar", "position")
IMAGE_SHAPE = (3, 64, 64)
EVICTION_BUFFER = np.zeros(16 * 2**20, np.uint8)


def train_model(name, sample_count):
    """Return a node's configuration, its model after three rounds, and readings."""
    parameter_count, rng = 5_000_000 if name == "5M" else 100_000, np.random.default_rng(0)
    encoders = dict(scenes.build_encoder_definitions(parameter_count))
    (site,) = scenes.draw_sites(0, "area", rng.random((1, 2)), 0.03, 1, ["node"])
    samples = scenes.render_samples(site, SENSORS, ("beam",), sample_count, rng)
    if name == "cnn":
        encoders["camera"] = EncoderDefinition(input_shape=IMAGE_SHAPE)
        samples.inputs["camera"] = np.stack([np.resize(row, IMAGE_SHAPE) for row in samples.inputs["camera"]])
    embedding_size = scenes.choose_embedding_size(parameter_count)
    fleet = FleetDefinition(
        name="pass", authority_key="", epoch_unix_seconds=0, embedding_size=embedding_size, encoders=encoders
    )
    config = NodeConfig(id="node", fleet=fleet, sensors=SENSORS, tasks=("beam",))
    trainer, private = Trainer(config, 0), {}
    trainer.add_samples(samples)
    for _ in range(3):
        model = trainer.train_round({s: create_initial_weights(fleet, s) for s in SENSORS}, private, None).model
        private = model.private
    return config, model, samples.inputs


def measure_call(function):
    """Return the median microseconds with warm and with cold caches."""
    cells = []
    for is_cold in (False, True):
        durations = []
        for index in range(100):
            if is_cold:
                np.add(EVICTION_BUFFER, index, EVICTION_BUFFER)
            start_time = time.perf_counter()
            function()
            durations.append(time.perf_counter() - start_time)
        cells.append(f"{1e6 * np.median(durations):.0f}")
    return " / ".join(cells)


def measure_onnx(module, inputs):
    """Return the times of a session, of the export and of the session's creation, which every new model needs."""
    import onnxruntime

    start_time, tensors = time.perf_counter(), {name: torch.tensor(rows) for name, rows in inputs.items()}
    content = torch.onnx.export(module.eval(), (tensors, True), verbose=False).model_proto.SerializeToString()
    export_time, options = time.perf_counter(), onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(content, options)
    setup = f"export {export_time - start_time:.1f} s, session {1e3 * (time.perf_counter() - export_time):.0f} ms"
    feeds = {item.name: rows for item, rows in zip(session.get_inputs(), inputs.values(), strict=True)}
    return f"{measure_call(partial(session.run, None, feeds))} ({setup})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--models", nargs="+", choices=["mlp", "cnn", "5M"], default=["mlp", "cnn", "5M"])
    parser.add_argument("--row-counts", type=int, nargs="+", default=[1, 4, 32])
    parser.add_argument("--sample-count", type=int, default=500)
    parser.add_argument("--bandwidth-gb-s", type=float, default=40)
    parser.add_argument("--onnx", action="store_true")
    options = parser.parse_args()
    torch.set_num_threads(1)
    print(
        "| model | rows | roofline, us | module, warm / cold us | program | general "
        "| recording, new model: ms | ONNX Runtime |"
    )
    for name in options.models:
        config, model, readings = train_model(name, options.sample_count)
        byte_count = sum(array.nbytes for array in [*model.encoders.values(), *model.private.values()])
        for row_count in options.row_counts:
            inputs = {sensor: rows[:row_count] for sensor, rows in readings.items()}
            plain, compiler = Predictor(config), ModelCompiler(Predictor(config))
            general = get_general_signature(config)
            signature = Signature(describe_inputs(inputs), True, 1 if row_count == 1 else BATCH_CAPACITY)
            durations = []
            for _ in range(6):
                start_time = time.perf_counter()
                with create_model_file(compiler, model := replace(model), [signature, general], inputs, {}) as file:
                    loaded = LoadedModel(None, file.fileno())
                durations.append(1e3 * (time.perf_counter() - start_time))
            setup_ms = f"{durations[0]:.0f}, {np.median(durations[1:]):.0f}"
            cells = [name, row_count, round(byte_count / options.bandwidth_gb_s / 1e3)]
            cells.append(measure_call(partial(plain.predict, model, "beam", inputs)))
            for program in (loaded.get_program("beam", item) for item in (signature, general)):
                cells.append(program and measure_call(partial(program.run_steps, inputs)))
            onnx = measure_onnx(plain._get_module(model, inputs, ("beam",)), inputs) if options.onnx else ""
            print(f"| {' | '.join(map(str, cells))} | {setup_ms} | {onnx} |", flush=True)


if __name__ == "__main__":
    main()
