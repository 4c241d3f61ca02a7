"""The search of payloads finds samples and heads in common encodings, and passes what a node may send."""

import numpy as np
import pytest

from sheafmesh.testbed.record.leaks import LeakScanner
from sheafmesh.testbed.scenes import draw_sites, render_samples

RNG = np.random.default_rng(0)
(SITE,) = draw_sites(0, "area", [(0.5, 0.5)], 0.03, 1, ["node"])
SAMPLES = render_samples(SITE, ["camera", "lidar", "radar", "position"], ["beam"], 100, RNG)
HEAD = RNG.normal(size=(32, 49)).astype(np.float32)
SCANNER = LeakScanner(SAMPLES, {"beam": HEAD})


def quantize_values(values, level_count):
    return np.rint(values / np.abs(values).max(axis=-1, keepdims=True) * level_count).astype(np.int8)


def encode_uint8(values):
    return np.rint((values - values.min()) / np.ptp(values) * 255).astype(np.uint8).tobytes()


def encode_int4(values):
    codes = quantize_values(values, 7).ravel().view(np.uint8) & 15
    return (codes[::2] | codes[1::2] << 4).tobytes()


def find_leak(payload):
    noise = np.random.default_rng(1)
    return SCANNER.find_leak(noise.bytes(1001) + payload + noise.bytes(500))


ENCODERS = {
    "float32": lambda values: values.tobytes(),
    "float16": lambda values: values.astype(np.float16).tobytes(),
    "scaled float32": lambda values: (3 * values + 1).tobytes(),
    "int8": lambda values: quantize_values(values, 127).tobytes(),
    "uint8": encode_uint8,
}
HEAD_ENCODERS = ENCODERS | {
    "int4": encode_int4,
    "transposed": lambda values: values.T.tobytes(),
    "int8 rows with headers": lambda values: b"".join(b"abc" + row.tobytes() for row in quantize_values(values, 127)),
}


@pytest.mark.parametrize("name", HEAD_ENCODERS)
def test_a_head_is_found(name):
    assert "private array 'beam'" in find_leak(HEAD_ENCODERS[name](HEAD))


@pytest.mark.parametrize("name", ENCODERS)
@pytest.mark.parametrize("sensor", ["camera", "lidar", "radar"])
def test_one_reading_is_found(sensor, name):
    assert f"raw {sensor} sample" in find_leak(ENCODERS[name](SAMPLES.inputs[sensor][42].ravel()))


@pytest.mark.parametrize("name", ["float32", "float16"])
def test_a_reading_too_short_to_correlate_is_found_by_its_bytes(name):
    assert find_leak(ENCODERS[name](SAMPLES.inputs["position"][42])) == "a raw position sample"


@pytest.mark.parametrize("name", ENCODERS)
def test_projections_and_other_nodes_samples_pass(name):
    rng = np.random.default_rng(2)
    projection = np.linalg.qr(rng.normal(size=(32, 8)))[0].T.astype(np.float32) @ HEAD
    other_samples = render_samples(SITE, ["camera", "lidar", "radar"], ["beam"], 10, rng)
    for values in (projection, HEAD[:8], *(rows.reshape(10, -1) for rows in other_samples.inputs.values())):
        assert find_leak(ENCODERS[name](values)) is None


@pytest.mark.parametrize("data", [b"", b"abc", bytes(5000), np.random.default_rng(3).bytes(200_000)], ids=len)
def test_empty_constant_and_random_payloads_pass(data):
    assert SCANNER.find_leak(data) is None
