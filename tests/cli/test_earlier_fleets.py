"""The fleet definitions that a node's directory yields: those that `enroll` has replaced, and one in `node.toml`."""

from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import format_toml, load_node_config, read_toml


def run_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)))
    assert result.exit_code == 0, result.output


def enroll_nodes(directory, node_ids, **fleet_values):
    """Return the seeds of each node's earlier definitions."""
    if not (path := directory / "fleet.toml").exists():
        run_command("init", directory, "--sensor=position=2")
    path.write_text(format_toml(read_toml(path) | fleet_values))
    rows = [f"{node_id},127.0.0.1:{7400 + index},position,beam," for index, node_id in enumerate(node_ids)]
    (directory / "inventory.csv").write_text("\n".join(["id,address,sensors,tasks,neighbours", *rows]))
    run_command("enroll", directory, directory / "inventory.csv")
    configs = (load_node_config(directory / "nodes" / node_id / "node.toml") for node_id in node_ids)
    return [[fleet.seed for fleet in config.earlier_fleets] for config in configs]


def test_enroll_keeps_each_definition_with_a_replaced_encoder_also_for_new_nodes(tmp_path):
    assert enroll_nodes(tmp_path, "a", seed=1) == [[]]
    assert enroll_nodes(tmp_path, "a", budget_bytes=40_000) == [[]]
    assert enroll_nodes(tmp_path, "a", seed=2) == [[1]]
    assert enroll_nodes(tmp_path, "ab") == [[1], [1]]
    assert enroll_nodes(tmp_path, "abc", seed=3) == [[1, 2]] * 3


def test_definition_in_node_toml_without_a_format_version_has_version_2(tmp_path):
    enroll_nodes(tmp_path, "a")
    path, fleet_table = tmp_path / "nodes" / "a" / "node.toml", read_toml(tmp_path / "fleet.toml")
    del fleet_table["format_version"]
    path.write_text(format_toml(read_toml(path) | {"fleet": fleet_table}))

    assert load_node_config(path).fleet.format_version == 2
