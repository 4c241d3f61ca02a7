"""NVIDIA Triton from the package nvidia-pytriton, with dynamic batching, serving one model of a node."""

import pickle
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

import psutil

from latency_study.nodes import find_free_port
from sheafmesh.executor import native
from sheafmesh.executor.program import Signature, describe_inputs
from sheafmesh.model.compiler import ModelCompiler
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.server.publication import BATCH_CAPACITY
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def write_programs(model_directory, config, model, inputs):
    """Write the files that `triton_model.py` reads."""
    signatures = [Signature(describe_inputs(inputs), True, count) for count in (1, BATCH_CAPACITY)]
    with (model_directory / "memory").open("w+b") as file:
        codes = ModelCompiler(Predictor(config)).compile_model(model, signatures, inputs, file.fileno())
    content = {
        "codes": [tuple(codes["beam", item]) for item in signatures if ("beam", item) in codes],
        "library_path": native.LIBRARY._name,
        "field_count": native.FIELD_COUNT,
        "address_fields": native.ADDRESS_FIELDS,
    }
    (model_directory / "programs").write_bytes(pickle.dumps(content))


@contextmanager
def run_triton(options, directory, config, model, round_number, inputs):
    """Yield the server's address."""
    package_directory = options.triton_directory.resolve()
    triton_directory = package_directory / "pytriton/tritonserver"
    (version_directory := directory / f"models/beam/{round_number}").mkdir(parents=True)
    source = Path(__file__).with_name("triton_model.py").read_text()
    (version_directory / "model.py").write_text(f"import sys\nsys.path[:0] = {[str(package_directory)]!r}\n{source}")
    python_version = "{}.{}".format(*sys.version_info)
    stub_path = triton_directory / f"python_backend_stubs/{python_version}/triton_python_backend_stub"
    (backend_directory := directory / "backends/python").mkdir(parents=True)
    for path in (stub_path, *(triton_directory / "backends/python").iterdir()):
        (backend_directory / path.name).symlink_to(path)
    write_programs(version_directory.parent, config, model, inputs)
    tensors = [("input", name, list(rows.shape[1:])) for name, rows in inputs.items()] + [("output", "scores", [-1])]
    lines = [f'{kind} {{ name: "{name}" data_type: TYPE_FP32 dims: {shape} }}' for kind, name, shape in tensors]
    lines += ['backend: "python"', "max_batch_size: 64", "dynamic_batching {}"]
    lines.append(f"instance_group {{ count: {options.triton_instance_count} kind: KIND_CPU }}")
    version_directory.with_name("config.pbtxt").write_text("\n".join(lines))
    command = ["taskset", "-c", ",".join(map(str, options.node_cores)), triton_directory / "bin/tritonserver"]
    command += [f"--model-repository={directory}/models", f"--backend-directory={directory}/backends"]
    command += ["--http-address=127.0.0.1", f"--http-port={(port := find_free_port())}"]
    command += ["--allow-grpc=false", "--allow-metrics=false", f"--http-thread-count={options.triton_thread_count}"]
    environment = {
        "PYTHONHOME": sys.base_prefix,
        "LD_LIBRARY_PATH": f"{sys.base_prefix}/lib:{package_directory}/nvidia_pytriton.libs",
    }
    process = psutil.Popen(command, env=environment | SINGLE_THREAD_ENVIRONMENT, stdout=subprocess.DEVNULL)
    try:
        while process.poll() is None:
            with suppress(OSError), urlopen(f"http://127.0.0.1:{port}/v2/health/ready"):
                break
            time.sleep(0.2)
        if process.poll() is not None:
            raise RuntimeError(f"Triton exited with status {process.returncode}")
        yield f"127.0.0.1:{port}"
    finally:
        if process.poll() is None:
            process.terminate()
        process.wait()
