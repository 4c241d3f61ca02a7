"""What four nodes at one site gain from each other for blockage, on the windows of DeepSense 6G scenario 17.

    python -m benchmarks.task_study.blockage_mesh DIRECTORY

The nodes have 400, 550, 556 and 60 consecutive windows. The cases are:

- alone: no links.
- mesh: the defaults.
- antenna: each node lists the others in `shared_antenna_peer_ids`, and that setting also applies to blockage.
- pooled: one node with all windows.

Each cell is a node's F1 five frames ahead, on the published validation and test windows. The last column is for the
first node's encoders with heads that are fitted on all windows. No exchange of heads could do better.
"""

import tempfile
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from benchmarks.mesh_gain import UnlinkedDeployment
from benchmarks.task_study.node import parse_options, run_cases
from sheafmesh.model.state import TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.runtime.evaluation import evaluate_model
from sheafmesh.runtime.samples.batches import convert_samples
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.simulator.simulation import Simulation

FIRST_ROWS = (400, 950, 1506)
MODEL = "[encoders.power]\ninput_shape = [8, 64]\n[tasks.blockage]\narguments = { horizons_seconds = [0.5] }\n"


class SharedAntennaDeployment(Deployment):
    def build_node_config(self, index, peers=()):
        config = super().build_node_config(index, peers)
        peer_ids = tuple(node_id for node_id in self.node_ids if node_id != config.id)
        return msgspec.structs.replace(config, shared_antenna_peer_ids=peer_ids)


DEPLOYMENT_TYPES = {
    "alone": UnlinkedDeployment,
    "mesh": Deployment,
    "antenna": SharedAntennaDeployment,
    "pooled": UnlinkedDeployment,
}


def load_windows(directory, parts):
    """Return the windows of the published `parts` in recorded order."""
    with np.load(directory / "deepsense17-blockage" / "data.npz") as data:
        indices, labels = (np.concatenate([data[f"h5_{part}_{name}"] for part in parts]) for name in ("idx", "y"))
        order = np.argsort(indices[:, 0])
        return {"power": data["power"][indices[order]], "blockage": labels[order, None].astype(np.float32)}


def write_scenario(directory, training, test, first_rows, round_count):
    (directory / "model.toml").write_text(MODEL)
    site_rows = np.split(np.arange(len(training["blockage"])), first_rows)
    for index, rows in enumerate(site_rows):
        (site_directory := directory / "sites" / f"part-{index}").mkdir(parents=True)
        np.savez(site_directory / "train.npz", **{name: values[rows] for name, values in training.items()})
        np.savez(site_directory / "test.npz", **test)
    (path := directory / "scenario.toml").write_text(
        f'dataset = "."\nround_count = {round_count}\nrestart_rate_per_hour = 0\n'
        f'[[group]]\nname = "site"\nnode_count = {len(site_rows)}\n'
    )
    return path


def measure_case(case, seed, options):
    """Return each node's F1, and that of pooled heads on the first node's encoders."""
    training, test = load_windows(options.directory, ["train"]), load_windows(options.directory, ["val", "test"])
    with tempfile.TemporaryDirectory() as directory, mock.patch.object(BlockageTask, "depends_on_antenna", True):
        first_rows = () if case == "pooled" else FIRST_ROWS
        path = write_scenario(Path(directory), training, test, first_rows, options.round_count)
        simulation = Simulation(deployment := DEPLOYMENT_TYPES[case](load_scenario(path, seed)))
        simulation.run_until(options.round_count - 0.01)
    config, models = deployment.build_node_config(0), [host.node.served.model for host in simulation.hosts.values()]
    (trainer := Trainer(config, seed)).add_samples(convert_samples(config, training))
    models.append(trainer.train_round(models[0].encoders, {}, None, TrainingPlan(is_frozen=True)).model)
    batches = [convert_samples(config, test)]
    return [evaluate_model(config, model, batches)["blockage"].metrics["score"] for model in models]


def main():
    print("| case | 400 | 550 | 556 | 60 | pooled heads |\n" + "| --- " * 6 + "|")
    for case, results in run_cases(measure_case, DEPLOYMENT_TYPES, parse_options(__doc__)):
        *scores, pooled_score = (
            f"{item.mean():.1f} ({item.min():.0f} to {item.max():.0f})" for item in np.transpose(results)
        )
        print(f"| {case} | {' | '.join([*scores, *[''] * (4 - len(scores)), pooled_score])} |", flush=True)


if __name__ == "__main__":
    main()
