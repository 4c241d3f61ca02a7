"""Archives nodes whose classes release 0.5.1 has changed: python create_class_stores.py ARCHIVE.tar.xz [SEED_COUNT]

Each of `CASES` has a directory with the installed `node/`, its `backup/` and `expected.json`. That has the class as
which this release trains each sample: in the store as it is, after a restore of the backup, and after a wipe and a new
ingest of `rows`. With `SEED_COUNT`, the archive has that many random cases instead. It holds no keys.
"""

import json
import random
import shutil
import sys
import tarfile
import tempfile
from contextlib import chdir, suppress
from pathlib import Path
from unittest.mock import Mock, patch

import numpy as np
from correct_fleet import filter_member

from sheafmesh.config import InputError, format_toml, load_fleet_definition, load_node_config, read_toml
from sheafmesh.config.loading import load_with_overlay
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.fleet import enrollment, publication
from sheafmesh.runtime.fleet.inventory import read_inventory
from sheafmesh.runtime.fleet.revisions import build_overlay, describe_revision
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import sample_writer
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.types import SampleSelection

# The first classes, of each of which the node stores a sample, and the steps. A backup precedes them.
CASES = {
    "reordered": ("car bus van", "relabel 0 2; delete 1; enroll van car bus; ingest"),
    "added-and-removed": ("car bus van", "enroll tram car bus van; ingest; relabel 0 0; enroll tram car van; ingest"),
    "renamed-between-sizes": ("car bus", "enroll car bus van; ingest; relabel 0 1; enroll car coach van; back_up"),
    "renamed-after-the-backup": ("car bus van", "relabel 0 1; enroll car coach van; enroll coach car van"),
    "without-names": ("3", "relabel 0 2; delete 1; ingest"),
    "named-after-the-backup": ("3", "relabel 0 2; enroll car bus van; enroll van car bus; ingest"),
    "published-renaming": ("car bus van", "relabel 0 1; publish car coach van; publish coach car van tram; ingest"),
    "published-swap": ("car bus van", "relabel 2 0; publish car x van; publish bus x van; publish bus car van"),
    "published-reuse": ("car bus van", "publish car bus truck; ingest; publish car bus truck van; ingest"),
    "published-naming": ("3", "relabel 0 1; publish car bus van; publish van car bus; ingest"),
    "published-without-names": ("car bus van", "publish car bus van; publish van car bus; publish 3; ingest"),
    "aborted-canary": ("car bus van", "start_canary car coach van tram; ingest; abort"),
    "interrupted-reordering": ("car bus van", "ingest; interrupt van car bus"),
}
NODE_PATH = Path("node/node.toml")


def build_arrays(rows):
    keys = list(map(int, rows))
    return {"id": np.array(keys), "position": np.c_[keys, keys], "kind": np.array(list(rows.values()))}


def load_trained_indices(config):
    with open_store_reader(config) as reader:
        batch = load_training_samples(config, reader)
    rows = zip(batch.inputs.get("position", ()), batch.labels.get("kind", ()), strict=True)
    return {int(reading[0]): int(label.argmax()) for reading, label in rows if np.isfinite(label).all()}


class Fleet:
    """A fleet of one node in the working directory."""

    def __init__(self, first_classes):
        encoders = {"position": {"input_shape": [2], "arguments": {"hidden_sizes": [4]}}}
        enrollment.create_fleet(Path("fleet"), {"name": "classes", "epoch_unix_seconds": 1.7e9, "encoders": encoders})
        Path("inventory.csv").write_text("id,address,sensors,tasks,neighbours,group\nn,127.0.0.1:7411,position,kind,,g")
        self.row_count = 0
        self.enroll(first_classes)
        first_config = load_node_config(NODE_PATH)
        self.client = Mock(config=first_config, get_revision=lambda _: describe_revision(first_config.fleet))
        self.client.get_document.return_value = None
        self.client.list_pending_removal_keys.return_value = []
        self.ingest()
        self.back_up()

    def run_step(self, step):
        name, _, argument = step.strip().partition(" ")
        getattr(self, name)(*filter(None, [argument]))

    def edit(self, text):
        arguments = {"class_count": int(text)} if text.isdecimal() else {"classes": text.split()}
        tasks = {"kind": {"factory": "classification", "arguments": arguments}}
        Path("fleet/fleet.toml").write_text(format_toml(read_toml(Path("fleet/fleet.toml")) | {"tasks": tasks}))

    def install(self, text):
        self.edit(text)
        inventory = read_inventory(Path("inventory.csv"), load_fleet_definition(Path("fleet/fleet.toml")))
        enrollment.enroll_nodes(Path("fleet"), inventory)
        shutil.copytree("fleet/nodes/n", "node", dirs_exist_ok=True)

    def enroll(self, text):
        self.install(text)
        self.start()

    def interrupt(self, text):
        """The disk fails after the first two samples of the reordering."""
        self.install(text)
        permute_labels = sample_writer.permute_labels
        results = iter([permute_labels, permute_labels, Mock(side_effect=StorageError("the disk fails"))])
        with (
            patch.object(sample_writer, "DELETION_STEP_ROW_COUNT", 1),
            patch.object(sample_writer, "permute_labels", lambda *arguments: next(results)(*arguments)),
            open_store(load_node_config(NODE_PATH)) as store,
        ):
            assert store.manifest.pending_permutations

    def publish(self, text, groups=()):
        self.edit(text)
        self.apply(publication.publish_fleet(Path("fleet"), self.client, groups))

    def start_canary(self, text):
        self.publish(text, ["g"])

    def abort(self):
        self.apply(publication.end_canary(Path("fleet"), self.client, is_promoted=False))

    def apply(self, signed):
        self.client.get_document.return_value = signed.encode_document()
        trials = OverlayTrials(load_node_config(NODE_PATH), NODE_PATH.absolute())
        trials.begin_trial(overlay := build_overlay(signed, load_with_overlay(NODE_PATH, None))[0], True)
        trials.accept_overlay(overlay)
        self.start()

    def start(self):
        with open_node(load_node_config(NODE_PATH)):
            pass

    def count_classes(self):
        arguments = load_node_config(NODE_PATH).fleet.tasks["kind"].arguments
        return arguments.get("class_count") or len(arguments["classes"])

    def ingest(self):
        rows = {self.row_count + index: index for index in range(self.count_classes())}
        self.row_count += len(rows)
        self.send_rows(rows)

    def send_rows(self, rows):
        with open_node(config := load_node_config(NODE_PATH)) as node:
            node.add_samples(*validate_samples(config, build_arrays(rows)))

    def relabel(self, text):
        key, index = text.split()
        with open_node(load_node_config(NODE_PATH)) as node:
            node.relabel_samples([key], {"kind": np.array([int(index)])})

    def delete(self, key):
        with open_node(load_node_config(NODE_PATH)) as node:
            node.delete_samples(SampleSelection(ids=[key]))

    def back_up(self):
        shutil.rmtree("backup", ignore_errors=True)
        write_backup(load_node_config(NODE_PATH), Path("backup"))

    def describe_outcomes(self):
        """Return the content of `expected.json`, and leave the node's directory as it was."""
        shutil.copytree("node", "kept")
        expected = {"rows": dict.fromkeys(range(self.row_count), -1)}  # A row without a label conflicts with none.
        for outcome in ("stored", "restored", "wiped"):
            if outcome != "stored":
                shutil.rmtree("node/data")
            if outcome == "restored":
                shutil.copytree("backup", "node/data")
            self.start()
            if outcome == "wiped":
                self.send_rows(expected["rows"])
            with open_store_reader(config := load_node_config(NODE_PATH)) as reader:
                expected[outcome] = {"ids": sorted(reader.load_sample_ids()), "indices": load_trained_indices(config)}
            shutil.rmtree("node")
            shutil.copytree("kept", "node")
        return expected


def run_random_steps(seed):
    rng = random.Random(seed)
    names, command = ["car", "bus", "van"], rng.choice(["enroll", "publish"])
    fleet, deleted_keys = Fleet(rng.choice(["3", *[" ".join(names)] * 3])), set()
    for _ in range(10):
        key = rng.choice(sorted(set(range(fleet.row_count)) - deleted_keys))
        edited, index = list(names), rng.randrange(len(names))
        name = rng.choice([item for item in ("car", "bus", "van", "tram", "coach", "bike", "cab") if item not in names])
        match rng.choice(["rename", "reorder", "add", "remove", "ingest", "relabel", "delete", "back_up"]):
            case "rename":
                edited[index] = name
            case "reorder":
                rng.shuffle(edited)
            case "add" if len(names) < 5:
                edited.insert(index, name)
            case "remove" if len(names) > 2:
                del edited[index]
            case "relabel":
                fleet.relabel(f"{key} {rng.randrange(fleet.count_classes())}")
            case "delete" if len(deleted_keys) < 2:
                fleet.delete(str(key))
                deleted_keys.add(key)
            case "ingest" | "back_up" as step:
                fleet.run_step(step)
        with suppress(InputError):
            if edited != names:
                fleet.run_step(f"{command} {' '.join(edited)}")
                names = edited
    return fleet


def run_case(first_classes, steps):
    fleet = Fleet(first_classes)
    for step in steps.split(";"):
        fleet.run_step(step)
    return fleet


def main():
    names = [f"seed-{seed}" for seed in range(int(sys.argv[2]))] if sys.argv[2:] else list(CASES)
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for index, name in enumerate(names):
            with tempfile.TemporaryDirectory() as directory, chdir(directory):
                fleet = run_case(*CASES[name]) if name in CASES else run_random_steps(index)
                Path("expected.json").write_text(json.dumps(fleet.describe_outcomes()))
                for path in ("node", "backup", "expected.json"):
                    archive.add(path, f"{name}/{path}", filter=filter_member)


if __name__ == "__main__":
    main()
