"""Which model a node serves after a sequence of changes, against a stack of definitions.

Each node is a real `Node` on a store in memory, whose comparisons the test decides.
"""

import random
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.config import load_fleet_definition, load_node_config
from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.config.loading import list_earlier_fleet_paths, read_served_digests
from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.records import SLOT_RECORD_PREFIX, decode_selection
from sheafmesh.node.checkpoint import DEFINITION_RECORD, decode_definition
from sheafmesh.node.definition import compute_encoder_digest, compute_encoder_digests, describe_model
from sheafmesh.runtime.daemon.replaced_definition import keep_definition, keep_replaced_definition
from sheafmesh.storage.types import Commit
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder, fix_comparisons

FIRST_SIZE = 16


class ServingNode:
    """Runs the encoder and the histories that a node's configuration has. Encoders are named by their hidden size."""

    def __init__(self, directory, sensors=("position",)):
        self._sizes = {}
        self.directory = Path(tempfile.mkdtemp(dir=directory)).absolute()
        self.lone = LoneNode(self.build_config(FIRST_SIZE, sensors))
        self.lone.run_rounds(3)

    def build_config(self, hidden_size, sensors=("position",), **fields):
        config = change_encoder(LONE_CONFIG, "position", arguments={"hidden_sizes": [hidden_size]})
        self._sizes[compute_encoder_digest(config.fleet, "position")] = hidden_size
        return replace(config, sensors=sensors, identity_file=str(self.directory / "identity.key"), **fields)

    def keep_running_definition(self, config):
        """Write the file that a trial or `enroll` writes, and return `config` with the node's earlier definitions."""
        running = self.lone.config
        keep_definition(
            self.add_earlier_fleets(config), describe_model(running, compute_encoder_digests(running.fleet))
        )
        return self.add_earlier_fleets(config)

    def add_earlier_fleets(self, config):
        published = config.earlier_fleets[: config.published_fleet_count]
        files = map(load_fleet_definition, list_earlier_fleet_paths(self.directory))
        served_digests = read_served_digests(Path(config.identity_file))
        return replace(config, earlier_fleets=(*published, *files), served_digests=served_digests)

    def restart_node(self, config, is_rollout_won=False):
        self.lone.restart_node(config)
        self.lone.run_rounds(2)
        if is_rollout_won:
            self.lone.node.finish_rollout()
            self.lone.run_rounds(2)

    def wipe_node(self):
        self.lone = LoneNode(self.lone.config)
        self.lone.run_rounds(3)

    def get_size(self, digest):
        return self._sizes[digest]

    def get_served_size(self):
        return self.get_size(self.get_served_digests()["position"])

    def get_served_digests(self):
        """Return the encoders that serve once the node has trained long enough, if it loses all comparisons."""
        records = self.lone.store.load_checkpoint().records
        selection, digests = decode_selection(records), decode_definition(records).digests
        if selection.is_rollout_open and selection.rollback_evidence is None:
            digests = selection.slots[selection.replaced_id].digests
        return digests


@pytest.fixture
def fleet(offline_fleet, monkeypatch):
    """Its position encoders are those of `LONE_CONFIG`. No rollout ends by itself."""
    fix_comparisons(monkeypatch, Comparison(-30, 5, 300, -50, 5), 2)
    offline_fleet.edit_encoder("position", input_shape=list(LONE_CONFIG.fleet.encoders["position"].input_shape))
    offline_fleet.edit_fleet(embedding_size=LONE_CONFIG.fleet.embedding_size, seed=LONE_CONFIG.fleet.seed)
    offline_fleet.enroll_nodes()
    offline_fleet.install_nodes()
    offline_fleet.client.config = load_node_config("a/node.toml")
    return offline_fleet


def get_hidden_size(definition):
    return definition.encoders["position"].arguments["hidden_sizes"][0]


def apply_manifest(fleet, node, is_rollout_won=False, node_id="b"):
    """Give `node` the latest configuration of the node `node_id`."""
    published = fleet.get_config(node_id)
    earlier_sizes = map(get_hidden_size, published.earlier_fleets[: published.published_fleet_count])
    config = node.build_config(
        get_hidden_size(published.fleet),
        encoder_histories=published.encoder_histories,
        earlier_fleets=tuple(node.build_config(hidden_size).fleet for hidden_size in earlier_sizes),
        published_fleet_count=published.published_fleet_count,
    )
    config = node.keep_running_definition(config)
    assert compute_encoder_digest(config.fleet, "position") == compute_encoder_digest(published.fleet, "position")
    node.restart_node(config, is_rollout_won or fleet.get_overlay(node_id).is_promoted)


def run_steps(fleet, steps, node_id="b"):
    """Return the encoder that a node serves in the end.

    A step is a command or a hidden size, which `c` publishes as a canary. The node misses it with `?`, and wins its
    rollout with `!`. `wipe` empties its machine, and `reset` only its data directory. `upgrade` makes the manifest one
    of a release without histories.
    """
    node = ServingNode("b")
    for step in steps.split():
        if (name := step.strip("c?!")) == "wipe":
            for path in list_earlier_fleet_paths(node.directory):
                path.unlink()
            node.wipe_node()
        elif name == "reset":
            node.wipe_node()
        elif name == "upgrade":
            fleet.remove_histories()
        elif name.isdigit():
            fleet.set_hidden_size(int(name))
            fleet.publish_fleet("--group test" * step.startswith("c"))
        else:
            fleet.end_canary(name)
        if "?" not in step:
            apply_manifest(fleet, node, "!" in step, node_id)
    return node.get_served_size()


@pytest.mark.parametrize(
    ("steps", "expected_size"),
    [
        ("1 2 1", FIRST_SIZE),
        ("1 c2 abort", FIRST_SIZE),
        ("1 16 2 1", FIRST_SIZE),
        ("1! 16", FIRST_SIZE),
        ("1! 16 2", FIRST_SIZE),
        ("1! 16 1", 1),
        ("1! wipe 16", FIRST_SIZE),
        ("1! 2! 16? 2? 1", 2),
        ("1! 2 16? 2", 2),
        ("c1! abort? 2", 2),
        ("c1! c2 abort", FIRST_SIZE),
        ("1! reset 16", FIRST_SIZE),
        ("1! 2! reset 1", 1),
        ("c1! c2", 1),
        ("c1 c2! c1", 2),
        ("c1! c2! c1", 1),
        ("c1 c2 promote 1", 2),
        ("c1! c2 promote 1", 2),
        ("1 upgrade 16 c2 promote 1", 2),
        ("1 upgrade 16 2! 1", 2),
        ("1 upgrade 16 2! 1 16", FIRST_SIZE),
        ("1! upgrade 2! 1", 1),
        ("1! upgrade 2! reset 1", 1),
    ],
)
def test_rollout_skips_its_comparison_only_for_a_withdrawn_encoder(fleet, steps, expected_size, monkeypatch):
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)  # Rollbacks stay open.
    assert run_steps(fleet, steps) == expected_size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/return-to-first-encoder-is-forced.md")
def test_node_without_earlier_files_compares_a_second_attempt_at_an_upgraded_fleets_encoder(fleet, monkeypatch):
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)
    assert run_steps(fleet, "1 upgrade 16 wipe 1") == FIRST_SIZE


@pytest.mark.parametrize("steps", ["c1 c2 promote 1", "c1 c2 abort c1 c2 promote c1 promote? 3?"])
def test_replaced_canary_is_no_earlier_encoder_of_a_node_outside_its_group(fleet, steps, monkeypatch):
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)
    assert run_steps(fleet, steps, "a") == 2
    assert not fleet.get_config("a").encoder_histories["position"].withdrawn


@pytest.mark.parametrize(
    ("steps", "expected_size"),
    [
        ("1 2 1", 16),
        ("1 16 2 1", 16),
        ("1! 16", 16),
        ("1! 16 2", 16),
        ("1! 16! 2! 1", 2),
        ("1! wipe 16", 16),
        ("1! wipe 16! 1", 16),
    ],
)
def test_copied_files_withdraw_the_same_encoders(fleet, steps, expected_size, monkeypatch):
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)
    node = ServingNode("b")
    for step in steps.split():
        if step == "wipe":
            node.wipe_node()
            continue
        config = node.keep_running_definition(node.build_config(int(step.strip("!"))))
        keep_replaced_definition(config, node.lone.store.load_checkpoint().records)
        node.restart_node(config, "!" in step)

    assert node.get_served_size() == expected_size


@pytest.mark.parametrize("is_first_installed", [True, False])
def test_draft_that_no_node_has_run_is_compared_without_a_manifest(fleet, is_first_installed, monkeypatch):
    """`enroll` has kept the first definition and a draft of hidden size 1, and then one of size 2 that has won."""
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)
    node = ServingNode("b")
    earlier_fleets = tuple(node.build_config(hidden_size).fleet for hidden_size in (FIRST_SIZE, 1, 2))
    node.restart_node(node.build_config(2, earlier_fleets=earlier_fleets[:2]), is_rollout_won=True)
    if not is_first_installed:
        node.wipe_node()

    node.restart_node(node.build_config(1, earlier_fleets=earlier_fleets))

    assert node.get_served_size() == 2


def test_encoder_from_before_the_first_manifest_is_not_withdrawn_by_a_change_to_a_later_one(fleet):
    node = ServingNode("b")
    earlier_fleets = tuple(node.build_config(hidden_size).fleet for hidden_size in (FIRST_SIZE, 1))
    node.restart_node(node.build_config(1))
    fleet.set_hidden_size(1)
    fleet.client.config = replace(fleet.client.config, fleet=load_fleet_definition(Path("fleet/fleet.toml")))

    for hidden_size in (FIRST_SIZE, 1):
        fleet.set_hidden_size(hidden_size)
        fleet.publish_fleet()
        histories = fleet.get_config("b").encoder_histories
        node.restart_node(node.build_config(hidden_size, encoder_histories=histories, earlier_fleets=earlier_fleets))

    assert node.get_served_size() == FIRST_SIZE


@pytest.mark.parametrize("is_rollout_open", [False, True])
def test_node_starts_without_the_factory_of_an_encoder_that_a_manifest_has_replaced(fleet, is_rollout_open):
    """The disk is a backup from before the change. One from during it needs the setting in the node's own file."""
    node = ServingNode("b")
    fleet.set_hidden_size(1)
    fleet.publish_fleet()
    if is_rollout_open:
        apply_manifest(fleet, node)
    checkpoint, factory = node.lone.store.load_checkpoint(), b"sheafmesh.model.encoders:build_mlp_encoder"
    prefix = SLOT_RECORD_PREFIX if is_rollout_open else DEFINITION_RECORD
    records = {
        key: value.replace(factory, factory[:-1] + b"x")
        for key, value in checkpoint.records.items()
        if key.startswith(prefix)
    }
    node.lone.store.write_commit(Commit(checkpoint.round + 1, records, ()))
    config = node.build_config(1, encoder_histories=fleet.get_config("b").encoder_histories)
    if is_rollout_open:
        with pytest.raises(ValueError, match="cannot build the earlier position encoder"):
            node.restart_node(config)
        path = Path("b/node.toml")
        path.write_text(path.read_text() + '\n[settings.encoder]\nrollout = "immediate"\n')
        config = replace(config, replaced_settings=fleet.get_config("b").replaced_settings)

    node.restart_node(config)

    assert node.get_served_size() == 1


@pytest.mark.parametrize(
    ("changes", "expected_sizes"),
    [
        ([(2, 1), (FIRST_SIZE, 1)], (2, 4)),
        ([(2, 1), (FIRST_SIZE, 1), (3, 1)], (2, 4)),
        ([(FIRST_SIZE, 1), (3, 1)], (2, 4)),
        ([(2, 1), (FIRST_SIZE, 1), (FIRST_SIZE, 4)], (FIRST_SIZE, 4)),
    ],
)
def test_withdrawal_ends_no_open_comparison_of_another_sensor(fleet, changes, expected_sizes, monkeypatch):
    """Each change has the hidden sizes of position and radar. The node serves (2, 4), and new encoders lose."""
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: False)
    sensors, digests = ("position", "radar"), {}
    node, histories = ServingNode("b", sensors), dict.fromkeys(sensors, EncoderHistory())
    for index, sizes in enumerate([(FIRST_SIZE, 4), (2, 4), *changes]):
        config = change_encoder(node.build_config(sizes[0], sensors), "radar", arguments={"hidden_sizes": [sizes[1]]})
        digests[sizes] = {sensor: compute_encoder_digest(config.fleet, sensor) for sensor in sensors}
        histories = {sensor: histories[sensor].add_digests([digests[sizes][sensor]]) for sensor in sensors}
        node.restart_node(replace(config, encoder_histories=histories), is_rollout_won=index == 1)

    assert node.get_served_digests() == digests[expected_sizes]


def test_added_sensor_is_no_rollback_after_a_change_of_another_encoder(fleet):
    node = ServingNode("b")
    config = node.build_config(FIRST_SIZE, ("position", "radar"))
    earlier_fleet = change_encoder(config, "lidar", arguments={"hidden_sizes": [9]}).fleet

    node.restart_node(replace(config, earlier_fleets=(earlier_fleet,)))

    assert node.lone.run_rounds(3)[-1].sources == ("retained",)


class FleetModel:
    """The stack of definitions that led to that of node b, and its open canary's index in that.

    The operator has neither withdrawn nor kept the `replaced` canaries.
    """

    def __init__(self):
        self.stack, self.canary_index, self.aborted, self.replaced = [FIRST_SIZE], None, set(), set()

    def change_encoder(self, hidden_size):
        index = self.stack.index(hidden_size) if hidden_size in self.stack else len(self.stack)
        self.stack[index:] = [hidden_size]

    def run_random_command(self, fleet, rng):
        """A command may fail once, and is then repeated. Return whether it promotes."""
        kind = rng.choice(["canary", "abort", "promote"] if self.canary_index else ["publish", "publish", "canary"])
        stable = self.stack[: self.canary_index]
        excluded_sizes = set(stable) if kind == "canary" else self.aborted
        hidden_size = rng.choice([size for size in (FIRST_SIZE, *range(1, 5)) if size not in excluded_sizes] or [9])
        fleet.set_hidden_size(hidden_size)
        for failure in (*rng.choice([(), (), ("request",), ("reply",)]), None):
            fleet.client.failure = failure
            if kind in ("abort", "promote"):
                fleet.end_canary(kind, int(bool(failure)))
            else:
                fleet.publish_fleet("--group test" * (kind == "canary"), int(bool(failure)))
        if kind == "abort":
            self.aborted.add(self.stack[-1])
            self.stack, self.replaced = stable, set()
        elif kind != "promote":
            self.replaced = self.replaced.union(self.stack[len(stable) :]) - {hidden_size}
            self.stack = list(stable)
            self.change_encoder(hidden_size)
            self.aborted.discard(hidden_size)
        self.canary_index = len(stable) if kind == "canary" else None
        return kind == "promote"


@pytest.mark.parametrize("seed", range(8))
def test_random_commands_replace_a_served_encoder_only_if_it_is_withdrawn_or_has_lost(fleet, seed, monkeypatch):
    """The second node misses manifests and is wiped, and a third is in no group. Each rollback ends at once."""
    monkeypatch.setattr("sheafmesh.mixture.selection._has_evidence", lambda *_: True)
    rng, model, nodes = random.Random(seed), FleetModel(), [ServingNode("b") for _ in range(2)]
    outside_node = ServingNode("a")
    for step_index in range(8):
        settings = rng.choice([None, {"storage": {"sample_limit_bytes": 2**20 + step_index}}])
        if is_edited := model.canary_index is None:
            fleet.edit_node("b", settings=settings)
            expected_limit = settings["storage"]["sample_limit_bytes"] if settings else 2**28
        if is_edited and rng.random() < 0.3:
            fleet.install_nodes("b")
        is_promoted, is_rollout_won = model.run_random_command(fleet, rng), rng.random() < 0.4
        config = fleet.get_config("b")
        assert config.settings.storage.sample_limit_bytes == expected_limit
        assert config.fleet.encoders["position"].arguments == {"hidden_sizes": model.stack[-1:]}
        assert fleet.get_overlay("b").is_promoted or not is_promoted
        if rng.random() < 0.15:
            nodes[1].wipe_node()
        for node in nodes[: rng.randint(1, 2)]:
            earlier_size = node.get_served_size()
            apply_manifest(fleet, node, is_rollout_won)
            if is_rollout_won or fleet.get_overlay("b").is_promoted:
                assert node.get_served_size() == model.stack[-1]
            elif earlier_size in model.stack:
                assert node.get_served_size() == earlier_size
            else:
                assert node.get_served_size() in {*model.stack, *model.replaced}
        earlier_size, stable = outside_node.get_served_size(), model.stack[: model.canary_index]
        apply_manifest(fleet, outside_node, node_id="a")
        if fleet.get_overlay("a").is_promoted:
            assert outside_node.get_served_size() == stable[-1]
        else:
            assert outside_node.get_served_size() in ([earlier_size] if earlier_size in stable else stable)
        sizes = [
            outside_node.get_size(digest) for digest in outside_node.lone.config.encoder_histories["position"].digests
        ]
        assert sizes == stable

    if model.canary_index is not None:
        fleet.end_canary("abort")
    fleet.set_hidden_size(FIRST_SIZE)
    fleet.publish_fleet()
    for node, node_id in zip((*nodes, outside_node), "bba", strict=True):
        apply_manifest(fleet, node, node_id=node_id)
        assert node.get_served_size() == FIRST_SIZE
