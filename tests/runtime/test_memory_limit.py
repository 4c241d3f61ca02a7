"""One limit sizes a node's buffer, queues, caches and optional models."""

import math
import re

import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, InputError, apply_overrides
from sheafmesh.model.memory_plan import MemoryPlan, plan_memory
from sheafmesh.model.parameters import MEBIBYTE
from sheafmesh.model.rows import get_row_cost
from sheafmesh.runtime.daemon import memory_limit
from sheafmesh.runtime.daemon.memory_limit import apply_memory_limit, read_cgroup_memory_limit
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
