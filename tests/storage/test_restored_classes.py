"""Labels keep their classes if a store misses changes of the published lists, as a backup does."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition
from sheafmesh.data.loading import load_training_samples
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon.record_file import get_external_path
from sheafmesh.runtime.fleet.class_histories import add_class_version
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleSelection
from tests.storage.old_formats import downgrade_database
from tests.storage.test_corrections import restore_backup, wipe_store
from tests.storage.test_repeated_ingest import build_class_config

FIRST_NAMES, REORDERED_NAMES = ("car", "bus", "van"), ("van", "car", "bus")


def publish_classes(config, names, is_canary=False):
    """Return `config` with the list `names` appended to its history."""
    history = add_class_version((config.class_histories or {}).get("kind", ()), names, is_canary)
    return replace(build_class_config(config.data_directory, list(names)), class_histories={"kind": history})


def remove_class_names(config):
    task = TaskDefinition(factory="classification", arguments={"class_count": 3})
    return replace(config, fleet=replace(config.fleet, tasks={"kind": task}))


def add_labels(config, labels):
    arrays = {"position": np.c_[: len(labels), : len(labels)], "kind": np.array(labels)}
    with open_node(config) as node:
        node.add_samples(*validate_samples(config, arrays, Source("drive")))


def relabel_sample(config, index, name):
    with open_node(config) as node, open_reader(config.data_directory) as reader:
        node.relabel_samples([reader.load_sample_ids(SampleSelection())[index]], {"kind": np.array([name])})


def load_class_indices(config):
    """Return each label's index in the stored list of its size."""
    with open_node(config), open_reader(config.data_directory) as reader:
        return [int(item.labels["kind"].argmax()) for item in reader.list_samples(SampleSelection())]


@pytest.fixture
def config(tmp_path):
    return build_class_config(tmp_path / "data", list(FIRST_NAMES))


def test_labels_without_names_follow_a_missed_naming_and_reordering(config):
    add_labels(remove_class_names(config), [0, 1, 2])
    config = publish_classes(publish_classes(config, FIRST_NAMES), REORDERED_NAMES)
    with open_reader(config.data_directory, config) as reader:
        assert reader.load_samples().labels["kind"].argmax(axis=1).tolist() == [1, 2, 0]
    assert load_class_indices(config) == [1, 2, 0]


def test_labels_without_names_ignore_the_list_of_an_aborted_canary(config):
    add_labels(remove_class_names(config), [0, 1, 2])
    config = publish_classes(publish_classes(config, FIRST_NAMES, is_canary=True), REORDERED_NAMES)
    assert load_class_indices(config) == [0, 1, 2]


def test_labels_without_names_ignore_the_lists_that_preceded_them(config):
    config = publish_classes(publish_classes(config, FIRST_NAMES), REORDERED_NAMES)
    add_labels(remove_class_names(config), [0, 1, 2])
    assert load_class_indices(publish_classes(config, REORDERED_NAMES)) == [0, 1, 2]


@pytest.mark.parametrize(
    ("class_lists", "expected"),
    [
        ((REORDERED_NAMES, (*REORDERED_NAMES, "tram"), ("car", "van", "tram")), ["car", "bus", "van"]),
        ((("auto", "bus", "van"), ("auto", "coach", "van"), ("coach", "auto", "van")), ["auto", "coach", "van"]),
        ((("x", "y", "z"), ("z", "y", "x")), ["x", "y", "z"]),
        ((("car", "bus"), ("car", "bus", "tram")), ["car", "bus", "van"]),
        ((("car", "bus", "tram"), ("car", "bus"), ("bus", "car", "van")), ["car", "bus", "van"]),
    ],
    ids=["removed", "renamed and moved", "all renamed", "removed before the history", "unpublished draft"],
)
def test_labels_follow_the_history_from_a_list_that_it_lacks(config, class_lists, expected):
    add_labels(first := config, list(FIRST_NAMES))
    for names in class_lists:
        config = publish_classes(config, names)

    with open_node(config), open_reader(config.data_directory) as reader:
        names = {len(item.names): item.names for item in reader.load_class_lists()["kind"]}
        labels = [item.labels["kind"] for item in reader.list_samples(SampleSelection())]
    assert [names[len(label)][label.argmax()] for label in labels] == expected
    reverted = replace(first, class_histories=config.class_histories)
    with DiskStore(reverted) as store:
        assert load_training_samples(reverted, store).labels["kind"].argmax(axis=1).tolist() == [0, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-list-before-history-takes-other-class.md")
def test_labels_follow_the_history_from_an_earlier_list_that_it_repeats(config):
    """The history lacks the first list, so `publish` takes the return to it for a renaming of `tram` to `bus`."""
    load_class_indices(config)
    for names in (("car", "van"), ("car", "tram")):
        load_class_indices(config := publish_classes(config, names))
    add_labels(config, ["tram"])

    with DiskStore(config := publish_classes(config, FIRST_NAMES)) as store:
        assert load_training_samples(config, store).labels["kind"].argmax(axis=1).tolist() == [FIRST_NAMES.index("van")]


@pytest.mark.parametrize(
    "is_draft_published",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-list-before-history-takes-other-class.md"
            ),
        ),
    ],
)
def test_labels_of_an_installed_draft_follow_the_renaming_of_its_added_class(config, is_draft_published):
    draft_names = (*FIRST_NAMES, "tram")
    add_labels(build_class_config(config.data_directory, list(draft_names)), ["car", "tram"])
    config = publish_classes(config, FIRST_NAMES)
    config = publish_classes(config, draft_names) if is_draft_published else config

    with DiskStore(config := publish_classes(config, (*FIRST_NAMES, "streetcar"))) as store:
        assert load_training_samples(config, store).labels["kind"].argmax(axis=1).tolist() == [0, 3]


@pytest.mark.parametrize("lose_store", [restore_backup, wipe_store])
def test_relabelling_keeps_its_class_whose_former_name_a_new_class_has(config, tmp_path, lose_store):
    add_labels(config := publish_classes(config, FIRST_NAMES), ["car", "car"])
    write_backup(config, tmp_path / "backup")
    relabel_sample(config, 0, "van")
    for names in (("car", "bus", "truck"), ("car", "bus", "truck", "van")):
        config = publish_classes(config, names)
        assert load_class_indices(config) == [2, 0]
    lose_store(config)
    add_labels(config, ["car", "car"])
    assert load_class_indices(config) == [2, 0]


@pytest.mark.parametrize("is_published", [True, False])
def test_replaced_machine_keeps_the_relabelling_of_a_row_that_the_backup_lacks(config, tmp_path, is_published):
    add_labels(config := publish_classes(config, FIRST_NAMES), ["car"])
    write_backup(config, tmp_path / "backup")
    config = publish_classes(config, REORDERED_NAMES)
    config = config if is_published else replace(config, class_histories=None)
    wipe_store(config)
    get_external_path(config, "corrections").unlink()
    add_labels(config, ["car", "bus"])
    relabel_sample(config, 1, "van")
    restore_backup(config)
    add_labels(config, ["car", "bus"])
    assert load_class_indices(config) == [1, 0]


def change_classes(config, *lists):
    """Open the store with each of `lists`, as in a fleet without a manifest, and return the last configuration."""
    for names in lists:
        load_class_indices(config := build_class_config(config.data_directory, list(names)))
    return config


@pytest.mark.parametrize("last_names", [REORDERED_NAMES, (*REORDERED_NAMES, "tram")])
def test_backup_without_names_follows_an_unpublished_naming_and_reordering(config, tmp_path, last_names):
    add_labels(unnamed := remove_class_names(config), [0, 1, 2])
    write_backup(unnamed, tmp_path / "backup")
    config = change_classes(config, FIRST_NAMES, REORDERED_NAMES, last_names)
    add_labels(config, list(FIRST_NAMES))
    restore_backup(config)
    add_labels(config, list(FIRST_NAMES))
    assert load_class_indices(config) == [1, 2, 0]


@pytest.mark.parametrize("last_names", [REORDERED_NAMES, (*REORDERED_NAMES, "tram")])
@pytest.mark.parametrize("format_version", [2, 3])
def test_earlier_copy_without_a_commit_follows_an_unpublished_reordering(config, tmp_path, format_version, last_names):
    with DiskStore(config) as store:
        store.add_samples(*validate_samples(config, {"position": np.c_[:3, :3], "kind": np.array(FIRST_NAMES)}))
        downgrade_database(store, format_version, (), ["kind", "position"])
    shutil.copytree(config.data_directory, tmp_path / "backup")
    config = change_classes(config, FIRST_NAMES, REORDERED_NAMES, last_names)
    restore_backup(config)
    assert [load_class_indices(config) for _ in range(2)] == [[1, 2, 0]] * 2


def test_backup_without_names_follows_the_reordering_of_a_replaced_machine(config, tmp_path):
    add_labels(unnamed := remove_class_names(config), [0, 1, 2])
    write_backup(unnamed, tmp_path / "backup")
    wipe_store(config)
    get_external_path(config, "corrections").unlink(missing_ok=True)
    config = change_classes(config, FIRST_NAMES, REORDERED_NAMES)
    restore_backup(config)
    assert load_class_indices(config) == [1, 2, 0]


def test_backup_follows_an_unpublished_reuse_of_a_class_name(config, tmp_path):
    add_labels(config, list(FIRST_NAMES))
    write_backup(config, tmp_path / "backup")
    config = change_classes(config, ("car", "coach", "van"), ("bus", "coach", "van"))
    restore_backup(config)
    assert load_class_indices(config) == [0, 1, 2]


@pytest.mark.parametrize("lose_store", [restore_backup, wipe_store])
def test_relabelling_keeps_its_class_over_an_unpublished_reuse_of_its_name(config, tmp_path, lose_store):
    add_labels(config, ["van", "van"])
    write_backup(config, tmp_path / "backup")
    relabel_sample(config, 0, "bus")
    config = change_classes(config, ("car", "coach", "van"), ("bus", "coach", "van"))
    lose_store(config)
    add_labels(config, ["van", "van"])
    assert load_class_indices(config) == [1, 2]


def test_replaced_machine_keeps_the_deletion_of_a_row_that_the_backup_lacks(config, tmp_path):
    add_labels(config, ["car"])
    write_backup(config, tmp_path / "backup")
    wipe_store(config)
    get_external_path(config, "corrections").unlink()
    add_labels(config := change_classes(config, REORDERED_NAMES), labels := ["car", "bus", "van"])
    with open_node(config) as node, open_reader(config.data_directory) as reader:
        node.delete_samples(SampleSelection(ids=reader.load_sample_ids()[1:2]))
    relabel_sample(config, 1, "bus")
    for lose_store in (restore_backup, wipe_store):
        lose_store(config)
        add_labels(config, labels)
        assert load_class_indices(config) == [1, 2]


def test_backup_follows_an_unpublished_renaming_and_an_inserted_class(config, tmp_path):
    add_labels(config, list(FIRST_NAMES))
    write_backup(config, tmp_path / "backup")
    config = change_classes(config, ("car", "bus", "truck"), ("tram", "car", "bus", "truck"))
    restore_backup(config)
    add_labels(config, ["car", "bus", "truck"])
    assert load_class_indices(config) == [1, 2, 3]


def test_backup_follows_an_unpublished_replacement_of_a_class(config, tmp_path):
    add_labels(config, list(FIRST_NAMES))
    write_backup(config, tmp_path / "backup")
    config = change_classes(config, ("tram", *FIRST_NAMES), ("car", "bus", "tram"), ("car", "coach", "tram"))
    expected = load_class_indices(config)
    restore_backup(config)
    assert [load_class_indices(config) for _ in range(2)] == [expected] * 2 == [[1, 2, 3]] * 2


def restore_on_new_machine(config, tmp_path, class_lists):
    add_labels(config, list(FIRST_NAMES))
    write_backup(config, tmp_path / "backup")
    config = change_classes(config, *class_lists)
    get_external_path(config, "corrections").unlink()
    restore_backup(config)
    return config


@pytest.mark.parametrize(
    ("class_lists", "expected"),
    [
        ((("car", "coach", "van"), ("bus", "coach", "van")), [0, 1, 2]),
        ((("car", "bus", "truck"), ("tram", "car", "bus", "truck")), [0, 1, 2]),
        ((("car", "bus", "truck"), ("car", "truck", "bus")), [0, 2, 1]),
    ],
)
def test_backup_of_a_replaced_machine_needs_each_list_of_an_ambiguous_change(config, tmp_path, class_lists, expected):
    config = restore_on_new_machine(config, tmp_path, class_lists)
    for _ in range(2):
        with pytest.raises(InputError, match=r"tasks\.kind\.arguments\.classes: .* each list in between"):
            load_class_indices(config)

    assert load_class_indices(change_classes(config, *class_lists)) == expected
    with open_reader(config.data_directory) as reader:
        assert set(reader.load_class_lists()["kind"][-1].keys) >= {"0", "1", "2"}


@pytest.mark.parametrize("names", [REORDERED_NAMES, ("car", "coach", "van", "tram"), ("van", "car"), ("auto", "bus")])
def test_backup_of_a_replaced_machine_follows_one_unpublished_change(config, tmp_path, names):
    add_labels(config, list(FIRST_NAMES))
    write_backup(config, tmp_path / "backup")
    expected = load_class_indices(config := change_classes(config, names))
    get_external_path(config, "corrections").unlink()
    restore_backup(config)
    assert load_class_indices(config) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-after-wipe-returns-class-samples.md")
def test_backup_of_a_replaced_machine_follows_unpublished_renamings_that_swap_two_names(config, tmp_path):
    class_lists = ("car", "coach", "van"), ("bus", "coach", "van"), ("bus", "car", "van")
    assert load_class_indices(restore_on_new_machine(config, tmp_path, class_lists)) == [0, 1, 2]
