"""A plain model of one node's labels, which runs beside the real fleet directory, manifests and store.

The model knows the class id of each sample, and resolves ids by itself from the definition that the node runs. After
each step, the node must train, list and export each sample as the class that has its id, or else not at all. A step
that changes only the configuration must leave the bytes of every stored sample as they were.
"""

import io
import itertools
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np

from sheafmesh.config import InputError, load_node_config
from sheafmesh.config.overlay import get_overlay_path
from sheafmesh.config.paths import get_external_path
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import decode_samples, validate_samples
from sheafmesh.runtime.samples.export import write_export
from sheafmesh.storage.types import SampleSelection

TASK = "vehicle"
DELETED = None
SAMPLE_STEPS = ("ingest", "resend", "relabel", "delete", "restore", "wipe", "replace_machine")


def parse_classes(text):
    """Return the arguments for `3`, or for `car coach=bus van=1+truck`, where `=` precedes the declared ids."""
    if text.isdecimal():
        return {"class_count": int(text)}
    items = [item.partition("=") for item in text.split()]
    declared = {name: [int(x) if x.isdecimal() else x for x in ids.split("+")] for name, _, ids in items if ids}
    class_ids = {name: ids[0] if len(ids) == 1 else ids for name, ids in declared.items()}
    return {"classes": [name for name, _, _ in items]} | ({"class_ids": class_ids} if class_ids else {})


def resolve_ids(arguments):
    """Return the set of the ids of each class. A label has the set of the class that it arrived as."""
    if "classes" not in arguments:
        return [frozenset([index]) for index in range(arguments["class_count"])]
    declared = [arguments.get("class_ids", {}).get(name, name) for name in arguments["classes"]]
    return [frozenset(ids if isinstance(ids, list | tuple) else [ids]) for ids in declared]


def is_replacement(earlier_lists, classes):
    """Return whether the command must refuse `classes` until the operator confirms them."""

    def describe_ids(class_list):
        return {*class_list, *(frozenset([item]) for ids in class_list for item in ids)}

    if describe_ids(classes) in map(describe_ids, earlier_lists):
        return False
    listed_ids, earlier_sets = set().union(*classes), [set().union(*item) for item in earlier_lists]
    return any(earlier - listed_ids and any(ids.isdisjoint(earlier) for ids in classes) for earlier in earlier_sets)


def find_class(classes, label_ids):
    return next((index for index, ids in enumerate(classes) if label_ids <= ids), None)


def format_ids(ids):
    return "|".join(sorted(item if isinstance(item, str) else f"#{item}" for item in ids))


class ClassModel:
    """Node b of `fleet` is in the canary's group. Each public method without a result is a step.

    `rows` has the class ids that each sample has arrived with, `stored` the present id of each stored one, and
    `corrections` what the corrections file holds.
    """

    def __init__(self, fleet, first_classes):
        self.fleet, self.path = fleet, Path("b/node.toml").absolute()
        self.budgets = itertools.count(33_000)
        self.edit(first_classes)
        for node_id, neighbours in zip("abc", ["", "a", "b"], strict=True):
            fleet.set_row(node_id, neighbours=neighbours, group="test" * (node_id != "c"), tasks=TASK)
        fleet.enroll_nodes()
        fleet.install_nodes()
        fleet.client.config = load_node_config("a/node.toml")
        self.enrolled = self.stable = self.edited
        self.canary, self.is_published, self.trials = None, False, None
        self.rows, self.stored, self.corrections, self.backed_up = {}, {}, {}, None
        self.run_steps("ingest")

    def run_steps(self, text):
        """Run steps such as `edit car bus; publish`, and check the node after each."""
        for step in text.split(";"):
            name, _, argument = step.strip().partition(" ")
            initial_values = None if name in SAMPLE_STEPS else self.read_values()
            getattr(self, name)(*filter(None, [argument]))
            self.check_labels(step)
            assert initial_values is None or self.read_values() == initial_values, step

    # The operator's steps.

    def edit(self, text):
        self.edited = resolve_ids(arguments := parse_classes(text))
        self.fleet.edit_fleet(tasks={TASK: {"factory": "classification", "arguments": arguments}})

    def enroll(self):
        """Install the directory's files, which the node runs unless it has applied a manifest."""
        self._run_confirmed("enroll fleet inventory.csv", [] if self.is_published else [self.enrolled])
        self.fleet.install_nodes("b")
        self.enrolled = self.edited

    def copy(self):
        shutil.copy("fleet/fleet.toml", "b/fleet.toml")

    def publish(self, options=""):
        earlier_lists = [self.stable, *filter(None, [self.canary])]
        self._run_confirmed(f"publish fleet --via a/node.toml {options}", earlier_lists)
        self.stable, self.canary = (self.stable, self.edited) if options else (self.edited, None)
        self.is_published = True

    def start_canary(self):
        self.fleet.edit_fleet(budget_bytes=next(self.budgets))  # The classes may be the stable ones.
        self.publish("--group test")

    def promote(self):
        self.fleet.end_canary("promote")
        self.stable, self.canary = self.canary, None

    def abort(self):
        self.fleet.end_canary("abort")
        self.canary = None

    def _run_confirmed(self, command, earlier_lists):
        if is_replacement(earlier_lists, self.edited):
            assert "--replace-classes" in self.fleet.run_command(command, 2)
            command += " --replace-classes"
        self.fleet.run_command(command)

    # The node's steps.

    def begin_trial(self):
        self.trials = OverlayTrials(load_node_config(self.path), self.path)
        self.trials.begin_trial(self.fleet.get_overlay("b"), True)

    def revert(self):
        self.trials.revert_trial("no link was up")

    def apply(self):
        self.begin_trial()
        self.trials.accept_overlay(self.fleet.get_overlay("b"))

    def lose_manifest(self):
        get_overlay_path("b/identity.key").unlink(missing_ok=True)

    def ingest(self):
        """Store a new sample of each class."""
        self._send_rows({len(self.rows) + index: index for index in range(len(self.list_classes()))})

    def resend(self):
        """Send each row again whose ids still denote one listed class."""
        indices = {key: set(map(self.find_index, ids)) for key, ids in self.rows.items()}
        self._send_rows({key: min(items) for key, items in indices.items() if len(items) == 1 and None not in items})

    def _send_rows(self, indices):
        classes, config, keys = self.list_classes(), load_node_config(self.path), list(indices)
        arrays = {"id": np.array(keys), "position": np.c_[keys, keys], TASK: np.array(list(indices.values()))}
        if indices:
            with open_node(config) as node:
                node.add_samples(*validate_samples(config, arrays))
        for key, index in indices.items():
            if key not in self.stored and self.corrections.get(key, "") is not DELETED:
                self.rows.setdefault(key, set()).add(classes[index])
                self.stored[key] = self.corrections.get(key, classes[index])

    def relabel(self, text):
        """Give a sample the class at an index, as in `0 2`."""
        key, index = map(int, text.split())
        with open_node(load_node_config(self.path)) as node:
            changed_count = node.relabel_samples([str(key)], {TASK: np.array([index])})
        assert changed_count == (self.find_index(self.stored[key]) != index)
        if changed_count:
            self.stored[key] = self.corrections[key] = self.list_classes()[index]

    def delete(self, text):
        with open_node(load_node_config(self.path)) as node:
            node.delete_samples(SampleSelection(ids=[text]))
        del self.stored[int(text)]
        self.corrections[int(text)] = DELETED

    def back_up(self):
        shutil.rmtree("backup", ignore_errors=True)
        write_backup(load_node_config(self.path), Path("backup"))
        self.backed_up = dict(self.stored), dict(self.corrections)

    def restore(self):
        self.wipe()
        shutil.copytree("backup", "b/data")
        samples, corrections = self.backed_up
        self.corrections = corrections | self.corrections
        labels = {key: self.corrections.get(key, class_id) for key, class_id in samples.items()}
        self.stored = {key: class_id for key, class_id in labels.items() if class_id is not DELETED}

    def wipe(self):
        shutil.rmtree("b/data")
        self.stored = {}

    def replace_machine(self):
        self.wipe()
        self.lose_manifest()
        get_external_path(load_node_config(self.path), "corrections").unlink(missing_ok=True)
        self.corrections = {}

    # The checks.

    def list_classes(self):
        """Return the ids of the classes that the node runs with."""
        return resolve_ids(load_node_config(self.path).fleet.tasks[TASK].arguments)

    def find_index(self, class_id):
        return find_class(self.list_classes(), class_id)

    def read_values(self):
        with closing(sqlite3.connect("b/data/node.sqlite")) as connection:
            return connection.execute("SELECT id, value FROM samples").fetchall()

    def list_trained_names(self):
        """Return the name of the class that each sample trains as, or `-`, in the order of the samples' ids."""
        config = load_node_config(self.path)
        arguments, indices = config.fleet.tasks[TASK].arguments, self._load_trained_indices(config)
        names = arguments.get("classes") or list(map(str, range(arguments["class_count"])))
        return " ".join(names[indices[key]] if key in indices else "-" for key in sorted(self.stored))

    def _load_trained_indices(self, config):
        with open_store_reader(config) as reader:
            return _index_classes(load_training_samples(config, reader))

    def check_labels(self, step):
        config, classes = load_node_config(self.path), self.list_classes()
        indices = {key: find_class(classes, class_id) for key, class_id in self.stored.items()}
        expected = {key: index for key, index in indices.items() if index is not None}
        with open_node(config):  # As at a start, it applies the corrections that the store lacks.
            pass
        assert self._load_trained_indices(config) == expected, step
        with open_store_reader(config) as reader:
            summaries = {int(item.id): item for item in reader.list_samples(SampleSelection())}
            assert summaries.keys() == self.stored.keys(), step
            for key, item in summaries.items():
                if key in expected:
                    assert item.labels[TASK].tolist() == np.eye(len(classes))[expected[key]].tolist(), step
                else:
                    assert (item.labels, item.unlisted_labels) == ({}, {TASK: {format_ids(self.stored[key]): 1}}), step
            if expected:
                assert _export_classes(config, reader, expected) == expected, step
            if expected.keys() != self.stored.keys():
                assert _export_classes(config, reader, self.stored) is None, step


def _index_classes(batch):
    rows = zip(batch.inputs.get("position", ()), batch.labels.get(TASK, ()), strict=True)
    return {int(reading[0]): int(label.argmax()) for reading, label in rows if np.isfinite(label).all()}


def _export_classes(config, reader, keys):
    """Return the classes with which the node reads its own export of the samples `keys`, or None if it refuses that."""
    with reader.open_samples(SampleSelection(ids=list(map(str, keys))), ["position", TASK]) as read_samples:
        write_export(file := io.BytesIO(), config, read_samples)
    try:
        return _index_classes(decode_samples(config, file.getvalue())[1])
    except InputError:
        return None
