"""One limit sizes a node's buffer, queues, caches and optional models."""

import math
import platform
import re
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, InputError, apply_overrides
from sheafmesh.model.memory_plan import MemoryPlan, plan_memory
from sheafmesh.model.parameters import MEBIBYTE
from sheafmesh.model.rows import get_row_cost
from sheafmesh.node.learner import Learner
from sheafmesh.runtime.daemon import memory_limit
from sheafmesh.runtime.daemon.memory_limit import apply_memory_limit, read_cgroup_memory_limit
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario


def build_config(limit_mib=None, parameter_count=100_000):
    group = {"name": "sites", "node_count": 2, "sensor_sets": ["camera+lidar+radar+position"]}
    scenario = parse_scenario({"group": [group], "parameter_count": parameter_count, "budget_bytes": 160_000})
    config = Deployment(scenario).build_node_config(0)
    overrides = [f"compute.memory_limit_bytes={limit_mib * MEBIBYTE}"] if limit_mib else []
    return replace(config, settings=apply_overrides(config.settings, overrides))


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": "1000", "memory.max": "2000"}, 1000),
        ("3:cpu:/\n2:memory:/docker/a", {"memory/memory.limit_in_bytes": "500"}, 500),
        ("0::/a", {}, math.inf),
    ],
)
def test_limit_is_the_least_of_the_cgroup_and_its_ancestors(tmp_path, membership, files, expected):
    contents = {"proc/self/cgroup": membership} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")

    assert read_cgroup_memory_limit(tmp_path) == expected


def test_cgroup_limit_is_the_default_and_the_setting_replaces_it(monkeypatch):
    monkeypatch.setattr(memory_limit, "read_cgroup_memory_limit", lambda: 600 * MEBIBYTE)

    inherited, configured = (apply_memory_limit(build_config(limit_mib)).settings for limit_mib in (None, 8192))

    assert inherited.compute.memory_limit_bytes == 600 * MEBIBYTE
    assert inherited.storage.buffer_limit_bytes < 100 * MEBIBYTE
    assert configured == build_config(8192).settings


def test_refusal_names_the_least_limit_with_which_the_node_starts():
    with pytest.raises(InputError, match=r"compute\.memory_limit_bytes is 500 MiB") as caught:
        apply_memory_limit(build_config(500, 5_000_000))
    required_mib = int(re.search(r"needs (\d+) MiB", str(caught.value))[1])

    assert apply_memory_limit(build_config(required_mib, 5_000_000)).settings.storage.buffer_limit_bytes >= MEBIBYTE
    with pytest.raises(InputError):
        apply_memory_limit(build_config(required_mib - 1, 5_000_000))


def test_optional_models_give_way_as_the_limit_falls():
    plans = [plan_memory(build_config(limit_mib, 5_000_000)) for limit_mib in (4096, 1024, 750)]

    assert [(plan.slot_count, plan.allows_idle_local) for plan in plans] == [(2, True), (2, False), (1, False)]
    assert plans[0].buffer_bytes > plans[1].buffer_bytes > plans[2].buffer_bytes
    assert plan_memory(build_config()) == MemoryPlan()


def test_large_pretrained_encoder_takes_turns_and_gives_up_the_optional_models():
    arguments, plans = {"hidden_sizes": [2048, 1024]}, []
    for limit_mib in (8192, 680):
        config = build_config(limit_mib)
        definition = EncoderDefinition(
            input_shape=(2048,), arguments=arguments, pretrained_modules=("",), normalization="none"
        )
        fleet = replace(config.fleet, encoders={"radar": definition})
        plans.append(plan_memory(replace(config, fleet=fleet, sensors=("radar",))))

    summaries = [(plan.has_exclusive_passes, plan.slot_count, plan.allows_local_steps) for plan in plans]
    assert summaries == [(False, 2, True), (True, 0, False)]


def test_passes_of_a_cnn_have_fewer_rows_under_a_small_limit():
    row_counts = []
    for limit_mib in (None, 8192, 1024):
        config = build_config(limit_mib)
        fleet = replace(config.fleet, encoders={"camera": EncoderDefinition(input_shape=(224, 224, 3))})
        row_counts.append(
            get_row_cost(replace(config, fleet=fleet, sensors=("camera",)), "camera", 224).get_chunk_rows()
        )

    assert row_counts[0] == row_counts[1] > 2 * row_counts[2]


def build_forecast_config(limit_mib):
    """Its heads have 4,096 outputs: the scores and the powers of 256 beams at 8 horizons."""
    config = build_config(limit_mib)
    arguments = {"beam_count": 256, "horizons_seconds": list(range(1, 9)), "predicts_powers": True}
    tasks = {"beam": replace(config.fleet.tasks["beam"], arguments=arguments)}
    return replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=("beam",))


def test_heads_with_many_outputs_limit_the_rows_or_are_refused():
    row_counts = [plan_memory(build_forecast_config(limit_mib)).buffer_row_count for limit_mib in (1024, 2048, 8192)]

    assert 256 < row_counts[0] < 1024 < row_counts[1] < row_counts[2] == math.inf
    assert plan_memory(build_config(600)).buffer_row_count == math.inf
    with pytest.raises(InputError, match=r"heads with 4096 outputs needs \d+ MiB .* is 600 MiB"):
        apply_memory_limit(build_forecast_config(600))


def test_learner_trains_on_the_planned_row_count():
    config, rng = build_forecast_config(800), np.random.default_rng(0)
    row_count = plan_memory(config).buffer_row_count
    inputs = {name: rng.random((2 * row_count, *config.get_input_shape(name)), np.float32) for name in config.sensors}
    labels = get_tasks(config)["beam"].convert_labels(rng.integers(256, size=(2 * row_count, 8)))

    (buffer := Learner(config, {}, None, 0)._trainer.buffer).add_samples(SampleBatch(inputs, {"beam": labels}))

    assert 0.9 * row_count < len(buffer.samples) <= row_count


def test_heap_is_compact_only_under_a_small_limit_without_a_module():
    config = build_config(1024)
    fleet = replace(config.fleet, encoders={"camera": EncoderDefinition(input_shape=(224, 224, 3))})
    configs = config, build_config(8192), replace(config, fleet=fleet, sensors=("camera",))

    assert [plan_memory(item).has_compact_heap for item in configs] == [True, False, False]


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has the setting")
@pytest.mark.parametrize("has_compact_heap", [False, True])
def test_compact_heap_returns_freed_arrays_between_live_ones(has_compact_heap):
    script = f"""
import numpy as np, psutil
from sheafmesh.allocator import configure_allocator, set_heap_block_limit
configure_allocator()
set_heap_block_limit({has_compact_heap})
arrays = [np.ones(2**21, np.uint8) for _ in range(64)]
initial_bytes = psutil.Process().memory_info().rss
del arrays[::2]
print((initial_bytes - psutil.Process().memory_info().rss) // 2**20)
"""
    released_mib = int(subprocess.check_output([sys.executable, "-c", script]))

    assert (released_mib > 48) == has_compact_heap
