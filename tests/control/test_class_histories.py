"""Stored labels keep their classes on a node that misses manifests."""

import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.config.overlay import get_overlay_path
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleBatch, SampleSelection

FIRST_CLASSES = ["car", "bus", "bicycle"]


def set_classes(fleet, classes):
    fleet.edit_fleet(tasks={"vehicle": {"factory": "classification", "arguments": {"classes": classes}}})


def list_label_names(config):
    """Start the store, and return the class with which each of its samples trains, by that sample's reading."""
    classes = config.fleet.tasks["vehicle"].arguments["classes"]
    with open_store(config) as store:
        batch = load_training_samples(config, store)
    return {
        int(reading[0]): classes[label.argmax()]
        for reading, label in zip(batch.inputs.get("position", ()), batch.labels.get("vehicle", ()), strict=True)
        if np.isfinite(label).all()
    }


@pytest.fixture
def fleet(offline_fleet):
    """Each node has one sample of each of `FIRST_CLASSES`."""
    set_classes(offline_fleet, FIRST_CLASSES)
    return install_labelled_nodes(offline_fleet)


def install_labelled_nodes(offline_fleet):
    for node_id, neighbours in zip("abc", ["", "a", "b"], strict=True):
        offline_fleet.set_row(node_id, neighbours=neighbours, group="test" * (node_id != "c"), tasks="vehicle")
    offline_fleet.enroll_nodes()
    offline_fleet.install_nodes()
    offline_fleet.client.config = load_node_config("a/node.toml")
    readings = np.arange(3, dtype=np.float32).repeat(2).reshape(3, 2)
    for node_id in "abc":
        with open_store(load_node_config(f"{node_id}/node.toml")) as store:
            store.add_samples(
                list("xyz"), SampleBatch({"position": readings}, {"vehicle": np.eye(3, dtype=np.float32)})
            )
    return offline_fleet


def test_class_that_is_added_after_a_missed_removal_gets_no_labels(fleet):
    for classes in (["car", "bus"], ["car", "bus", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()

    assert "tram" not in list_label_names(fleet.get_config("b")).values()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-returning-class-misdirects-renaming.md")
def test_new_name_does_not_rename_the_class_whose_index_a_returning_class_takes(fleet):
    """`streetcar` has the index of `tram`, but gets the labels of `car`."""
    for classes in (["car", "bus"], ["car", "bus", "tram"], ["bicycle", "bus", "streetcar"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()

    assert list_label_names(fleet.get_config("b")) == {1: "bus", 2: "bicycle"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-draft-renaming-loses-labels.md")
def test_class_that_is_added_in_a_nodes_own_fleet_file_gets_no_labels_of_a_removed_class(fleet):
    set_classes(fleet, ["car", "bus"])
    fleet.publish_fleet()
    fleet.enroll_nodes()
    fleet.install_nodes("b")
    list_label_names(load_node_config("b/node.toml"))  # The store records the removal.

    set_classes(fleet, ["car", "bus", "tram"])
    shutil.copy("fleet/fleet.toml", "b/fleet.toml")

    assert list_label_names(load_node_config("b/node.toml")) == {0: "car", 1: "bus"}


@pytest.mark.parametrize("is_directory_lost", [False, True])
@pytest.mark.parametrize(
    ("class_lists", "expected"),
    [
        ((["car", "bus"], ["car", "bus", "tram"]), {0: "car", 1: "bus"}),
        ((["auto", "bus", "bike"], ["bike", "bus", "auto"]), {0: "auto", 1: "bus", 2: "bike"}),
    ],
)
def test_old_disk_on_a_new_machine_follows_the_missed_classes(fleet, class_lists, expected, is_directory_lost):
    """The node starts from the directory's files, before it has a manifest."""
    for classes in class_lists:
        set_classes(fleet, classes)
        fleet.enroll_nodes()
        fleet.publish_fleet()
    if is_directory_lost:
        shutil.rmtree("fleet/nodes/b")
        fleet.enroll_nodes()
    fleet.install_nodes("b")

    assert list_label_names(load_node_config("b/node.toml")) == expected


@pytest.mark.parametrize("has_overlay", [False, True])
@pytest.mark.parametrize("ending", ["revert", "lost state"])
def test_labels_keep_their_classes_when_a_node_returns_to_an_earlier_configuration(fleet, has_overlay, ending):
    path, last_classes = Path("b/node.toml").absolute(), ["coach", "auto", "bicycle"]
    trials = OverlayTrials(load_node_config(path), path)
    if has_overlay:
        fleet.publish_fleet()
        trials.accept_overlay(fleet.get_overlay("b"))
    for classes in (["auto", "coach", "bicycle"], last_classes):
        set_classes(fleet, classes)
        fleet.publish_fleet()

    for _ in range(2):
        trials.begin_trial(fleet.get_overlay("b"), True)
        assert list_label_names(load_node_config(path)) == {0: "auto", 1: "coach", 2: "bicycle"}
        if ending == "revert":
            trials.revert_trial("no link was up")
        else:
            get_overlay_path("b/identity.key").unlink()
        assert list_label_names(load_node_config(path)) == dict(enumerate(FIRST_CLASSES))


@pytest.mark.parametrize("is_ingested_again", [False, True])
@pytest.mark.parametrize("classes", [["tram", *FIRST_CLASSES], ["bus", "car"]])
def test_labels_train_during_and_after_an_aborted_canary_with_another_number_of_classes(
    fleet, classes, is_ingested_again
):
    set_classes(fleet, classes)
    fleet.publish_fleet("--group test")
    if is_ingested_again:
        readings = np.arange(2, dtype=np.float32).repeat(2).reshape(2, 2)
        labels = np.eye(len(classes), dtype=np.float32)[[classes.index(name) for name in FIRST_CLASSES[:2]]]
        with open_store(fleet.get_config("b")) as store:
            store.add_samples(list("xy"), SampleBatch({"position": readings}, {"vehicle": labels}))
    canary_labels = list_label_names(fleet.get_config("b"))

    fleet.end_canary("abort")

    assert list_label_names(fleet.get_config("b")) == dict(enumerate(FIRST_CLASSES))
    assert canary_labels == {index: name for index, name in enumerate(FIRST_CLASSES) if name in classes}


def test_labels_train_after_the_reverted_trials_of_a_removed_and_an_added_class(fleet):
    path = Path("b/node.toml").absolute()
    trials = OverlayTrials(load_node_config(path), path)
    for classes in (["car", "bus"], ["car", "bus", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()
        trials.begin_trial(fleet.get_overlay("b"), True)
        list_label_names(load_node_config(path))

        trials.revert_trial("the node failed")

        assert list_label_names(load_node_config(path)) == dict(enumerate(FIRST_CLASSES))


def remove_class_names(fleet):
    fleet.edit_fleet(tasks={"vehicle": {"factory": "classification", "arguments": {"class_count": 3}}})


def load_class_indices(config):
    with open_store(config) as store:
        return store.load_samples().labels["vehicle"].argmax(axis=1).tolist()


@pytest.fixture
def unnamed_fleet(offline_fleet):
    """Each node has the labels 0, 1 and 2 of a task without class names."""
    remove_class_names(offline_fleet)
    return install_labelled_nodes(offline_fleet)


@pytest.mark.parametrize("first_classes", [FIRST_CLASSES, ["auto", "coach", "bicycle"]])
def test_labels_without_names_keep_their_indices_after_a_reverted_trial_of_reordered_names(
    unnamed_fleet, first_classes
):
    path = Path("b/node.toml").absolute()
    trials = OverlayTrials(load_node_config(path), path)
    for classes in (first_classes, FIRST_CLASSES, FIRST_CLASSES[::-1]):
        set_classes(unnamed_fleet, classes)
        unnamed_fleet.publish_fleet()
    for _ in range(2):
        trials.begin_trial(unnamed_fleet.get_overlay("b"), True)
        assert load_class_indices(load_node_config(path)) == [2, 1, 0]

        trials.revert_trial("the node failed")

        config = load_node_config(path)
        with open_reader(config.data_directory, config) as reader:
            assert reader.load_samples().labels["vehicle"].argmax(axis=1).tolist() == [0, 1, 2]
        assert load_class_indices(config) == [0, 1, 2]


@pytest.mark.parametrize("is_named", [False, True])
def test_labels_follow_a_missed_reordering_that_precedes_the_removal_of_names(offline_fleet, is_named):
    set_classes(offline_fleet, FIRST_CLASSES) if is_named else remove_class_names(offline_fleet)
    fleet = install_labelled_nodes(offline_fleet)
    for classes in (FIRST_CLASSES, FIRST_CLASSES[::-1]):
        set_classes(fleet, classes)
        fleet.publish_fleet()
        load_class_indices(fleet.get_config("a"))
    remove_class_names(fleet)
    fleet.publish_fleet()

    assert [load_class_indices(fleet.get_config(node_id)) for node_id in "ab"] == [[2, 1, 0]] * 2
    path = Path("b/node.toml").absolute()
    trials, revision = OverlayTrials(running := load_node_config(path), path), fleet.get_manifest().decode_content()
    assert trials.verify_overlay(fleet.get_overlay("b"), revision.stable, running)


def test_store_that_begins_without_names_follows_their_return_in_another_order(fleet):
    fleet.publish_fleet()
    remove_class_names(fleet)
    fleet.publish_fleet()
    with open_store(config := fleet.get_config("b")) as store:
        batch = store.load_samples()
    shutil.rmtree(config.data_directory)
    with open_store(config) as store:
        store.add_samples(list("xyz"), batch)

    set_classes(fleet, FIRST_CLASSES[::-1])
    fleet.publish_fleet()

    for node_id in "ab":
        assert list_label_names(fleet.get_config(node_id)) == dict(enumerate(FIRST_CLASSES))


@pytest.mark.parametrize("is_aborted", [False, True])
def test_first_names_cannot_move_before_they_are_stable(unnamed_fleet, is_aborted):
    """The canary's nodes would move their labels, and the others would take the new order for that of the indices."""
    publish_canaries(unnamed_fleet, [FIRST_CLASSES], (0,))
    if is_aborted:
        unnamed_fleet.end_canary("abort")
    set_classes(unnamed_fleet, FIRST_CLASSES[::-1])

    assert "'car' had index 0" in unnamed_fleet.publish_fleet("--group test" * (not is_aborted), 2)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_other_first_names_than_a_canarys_denote_the_indices_on_all_nodes(unnamed_fleet, is_aborted):
    publish_canaries(unnamed_fleet, [FIRST_CLASSES], (0,))
    if is_aborted:
        unnamed_fleet.end_canary("abort")
    for index, classes in enumerate((["first", "bus", "third"], FIRST_CLASSES[::-1])):
        set_classes(unnamed_fleet, classes)
        unnamed_fleet.publish_fleet("--group test" * (not is_aborted and not index))
        if not (is_aborted or index):
            unnamed_fleet.end_canary("promote")

        for node_id in "bc":
            assert list_label_names(unnamed_fleet.get_config(node_id)) == dict(enumerate(classes))


def test_class_of_a_canary_after_a_missed_abort_gets_no_labels(fleet):
    set_classes(fleet, ["car", "bus"])
    fleet.publish_fleet()
    set_classes(fleet, FIRST_CLASSES)
    fleet.publish_fleet("--group test")
    assert len(list_label_names(fleet.get_config("b"))) == 3
    fleet.end_canary("abort")
    set_classes(fleet, ["car", "bus", "tram"])
    fleet.publish_fleet("--group test")

    assert "tram" not in list_label_names(fleet.get_config("b")).values()


@pytest.mark.parametrize("observed_ids", ["", "b", "c", "bc"])
def test_replaced_canary_renames_no_class(fleet, observed_ids):
    """Node b is in the canary's group, and c is not. Those of `observed_ids` apply each manifest."""
    for classes in (["car", "tram", "bicycle"], ["car", "bus", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet("--group test")
        for node_id in observed_ids:
            list_label_names(fleet.get_config(node_id))
    fleet.end_canary("promote")

    for node_id in "bc":
        assert list_label_names(fleet.get_config(node_id)) == {0: "car", 1: "bus", 2: "tram"}


RENAMED_AND_MOVED = [
    (["auto", "articulated", "bicycle"], ["articulated", "auto", "bicycle"]),
    (["auto", "bus", "bicycle"], ["ambulance", "auto", "bus", "bicycle"]),
]


def list_exported_names(config):
    """Return the classes of the fixture's samples. One label of the present size gives all others that size."""
    classes = config.fleet.tasks["vehicle"].arguments["classes"]
    label = np.eye(len(classes), dtype=np.float32)[:1]
    with open_store(config) as store:
        store.add_samples(["w"], SampleBatch({"position": np.full((1, 2), 3, np.float32)}, {"vehicle": label}))
    with open_reader(config.data_directory, config) as reader:
        _, batch = reader.export_samples(SampleSelection())
    return [classes[index] for index in batch.labels["vehicle"].argmax(1)[batch.inputs["position"][:, 0].argsort()][:3]]


def list_stored_names(config):
    """Return the present name of each stored label's class, whichever size the label has."""
    with open_store(config) as store:
        class_lists = store.manifest.class_lists["vehicle"]
    with open_reader(config.data_directory, config) as reader:
        samples = sorted(reader.list_samples(SampleSelection()), key=lambda sample: sample.id)
    keys, names = {len(item.keys): item.keys for item in class_lists}, class_lists[-1].names
    labels = [sample.labels["vehicle"] for sample in samples]
    return [names[keys[len(names)].index(keys[len(label)][label.argmax()])] for label in labels]


def publish_canaries(fleet, class_lists, applied_indices):
    """Node b applies the canaries at `applied_indices` of `class_lists`."""
    for index, classes in enumerate(class_lists):
        set_classes(fleet, classes)
        fleet.publish_fleet("--group test")
        if index in applied_indices:
            list_label_names(fleet.get_config("b"))


@pytest.mark.parametrize("class_lists", RENAMED_AND_MOVED)
@pytest.mark.parametrize("applied_indices", [(0,), (1,), (0, 1)])
@pytest.mark.parametrize("command", [None, "promote", "abort"])
def test_labels_follow_a_renamed_class_that_a_second_canary_moves(fleet, class_lists, applied_indices, command):
    publish_canaries(fleet, class_lists, applied_indices)
    if command:
        fleet.end_canary(command)

    expected = FIRST_CLASSES if command == "abort" else class_lists[0]
    assert list_exported_names(fleet.get_config("b")) == expected


def test_node_that_misses_the_correction_of_a_canary_undoes_the_renaming(fleet):
    publish_canaries(fleet, (["car", "tram", "bicycle"], ["car", "bus", "tram"]), (0,))
    fleet.end_canary("promote")

    assert list_label_names(fleet.get_config("b")) == {0: "car", 1: "bus", 2: "tram"}


@pytest.mark.parametrize("is_added_to_canary", [False, True])
def test_node_outside_the_group_replays_no_replaced_canary(fleet, is_added_to_canary):
    fleet.set_row("c", neighbours="b", group="other", tasks="vehicle")
    fleet.enroll_nodes()
    publish_canaries(fleet, [["car", "bus"]], ())
    set_classes(fleet, ["car", "bus", "cycle"])
    fleet.publish_fleet("--group test" + " --group other" * is_added_to_canary)
    if not is_added_to_canary:
        fleet.end_canary("promote")

    assert list_label_names(fleet.get_config("c")) == {0: "car", 1: "bus", 2: "cycle"}


@pytest.mark.parametrize("class_lists", RENAMED_AND_MOVED)
def test_all_nodes_agree_on_a_renamed_class_that_a_second_canary_moves(fleet, class_lists):
    publish_canaries(fleet, class_lists, (0, 1))
    fleet.end_canary("promote")

    assert [list_exported_names(fleet.get_config(node_id)) for node_id in "bc"] == [class_lists[0]] * 2


def test_class_that_a_replaced_canary_adds_gets_no_labels_outside_the_group(fleet):
    publish_canaries(fleet, (["car", "bus", "bicycle", "tram"], ["car", "bus", "tram"]), (0, 1))
    fleet.end_canary("promote")

    for node_id in "bc":
        assert "tram" not in list_label_names(fleet.get_config(node_id)).values()


def test_canary_whose_new_name_could_rename_either_of_two_classes_is_refused(fleet):
    publish_canaries(fleet, [["bus", "car", "bicycle"]], ())
    set_classes(fleet, ["coach", "auto", "bicycle"])

    assert "tasks.vehicle.arguments.classes: the new name 'coach'" in fleet.publish_fleet("--group test", 2)


def test_earlier_list_whose_names_now_denote_other_classes_is_refused(fleet):
    """A store has only the names of its last list, so a node that has missed the changes would keep its labels."""
    for classes in (["car", "bus", "cycle"], [*FIRST_CLASSES, "cycle"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()
    set_classes(fleet, FIRST_CLASSES)

    assert "'bicycle' denoted another class" in fleet.publish_fleet(expected_status=2)

    set_classes(fleet, ["bicycle", "car", "bus"])
    fleet.publish_fleet()
    assert "bicycle" not in list_label_names(fleet.get_config("b")).values()


def test_repeated_class_name_is_refused(fleet):
    set_classes(fleet, ["car", "Car", "bicycle"])

    assert "'car'" in fleet.publish_fleet(expected_status=2)


@pytest.mark.parametrize("seed", range(12))
def test_labels_follow_their_classes_through_random_canaries_on_all_nodes(fleet, seed):
    """Node a applies each manifest and b some, and c is in no group. `names` has each class's name by its sample."""
    rng, is_open = random.Random(seed), False
    stable = names = dict(enumerate(FIRST_CLASSES))
    for step_index in range(8):
        if is_open and rng.random() < 0.3:
            is_open, command = False, rng.choice(["promote", "abort"])
            fleet.end_canary(command)
            stable = names = names if command == "promote" else stable
        else:
            items, kind = list(names.items()), rng.choice(["rename", "reorder", "insert"])
            index, name = rng.randrange(len(items)), f"class{step_index}"
            if kind == "rename":
                items[index] = items[index][0], name
            elif kind == "insert":
                items.insert(index, (name, name))
            else:
                rng.shuffle(items)
            names = dict(items)
            is_open |= items != list(stable.items()) and rng.random() < 0.8
            if is_open and items == list(stable.items()):
                continue
            set_classes(fleet, list(names.values()))
            fleet.publish_fleet("--group test" * is_open)
            stable = stable if is_open else names
        for node_id in "abc" if step_index == 7 else ["a", *rng.sample("bc", rng.randrange(2))]:
            expected = stable if node_id == "c" else names
            assert list_stored_names(fleet.get_config(node_id)) == [expected[index] for index in range(3)]


@pytest.mark.parametrize("seed", range(12))
def test_labels_follow_their_classes_through_random_changes_that_a_node_misses(fleet, seed):
    rng, classes, expected = random.Random(seed), list(FIRST_CLASSES), dict(enumerate(FIRST_CLASSES))
    for step_index in range(6):
        kind = rng.choice(
            ["rename", "reorder", *["remove"] * 2 * (len(classes) > 2), *["add"] * 2 * (len(classes) < 4)]
        )
        index, name = rng.randrange(len(classes)), f"class{step_index}"
        if kind == "reorder":
            rng.shuffle(classes)
        elif kind == "add":
            classes.append(name)
        elif kind == "remove":
            del classes[index]
        else:
            expected = {key: name if item == classes[index] else item for key, item in expected.items()}
            classes[index] = name
        set_classes(fleet, classes)
        fleet.publish_fleet()
        for node_id in "ab" if step_index == 5 or rng.random() < 0.25 else "a":
            labels = list_label_names(fleet.get_config(node_id))
            assert labels.items() <= expected.items()
            assert labels == expected or set(classes) != set(expected.values())


@pytest.mark.parametrize("is_published", [False, True])
def test_edit_that_may_replace_a_class_or_rename_and_move_it_is_refused(fleet, is_published):
    if is_published:
        fleet.publish_fleet()
    set_classes(fleet, ["car", "bicycle", "tram"])
    for command in ("publish fleet --via a/node.toml", "enroll fleet inventory.csv")[: 2 - is_published]:
        assert "'tram' may be a new class, or the new name of 'bus'" in fleet.run_command(command, 2)

    for classes in (["car", "bicycle"], ["car", "bicycle", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()
    fleet.enroll_nodes()
    assert list_label_names(fleet.get_config("b")) == {0: "car", 2: "bicycle"}


@pytest.mark.parametrize("classes", [["day", "night"], ["day", "night", "dusk", "dawn"]])
@pytest.mark.parametrize("is_published", [False, True])
def test_list_of_another_size_without_any_earlier_name_is_refused(fleet, is_published, classes):
    if is_published:
        fleet.publish_fleet()
    set_classes(fleet, classes)
    for command in ("publish fleet --via a/node.toml", "enroll fleet inventory.csv")[: 2 - is_published]:
        assert "'day' may be a new class, or the new name of 'car'" in fleet.run_command(command, 2)


def test_class_that_returns_to_a_former_name_at_another_index_keeps_its_labels(fleet):
    for classes in (["car", "coach", "bicycle"], ["coach", "car", "bicycle"], [*FIRST_CLASSES, "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()
        list_label_names(fleet.get_config("a"))

    for node_id in "ab":
        assert list_label_names(fleet.get_config(node_id)) == dict(enumerate(FIRST_CLASSES))


def draw_class_edit(rng, order, names, step_index):
    """Return the classes' `order` and `names` after a naming, a renaming, a reordering or the removal of the names."""
    if not names:
        return order, [rng.choice([FIRST_CLASSES[key], f"class{step_index}{key}"]) for key in order]
    kind, indices = rng.choice(["rename", "reorder", "reorder", "remove names"]), rng.sample(range(3), 3)
    if kind == "reorder":
        return [order[index] for index in indices], [names[index] for index in indices]
    renamed = [f"class{step_index}" if index == indices[0] else name for index, name in enumerate(names)]
    return order, renamed if kind == "rename" else None


@pytest.mark.parametrize("seed", range(12))
def test_labels_follow_random_namings_through_missed_manifests_and_reverted_trials(unnamed_fleet, seed):
    fleet, rng, path = unnamed_fleet, random.Random(seed), Path("b/node.toml").absolute()
    trials, order, names = OverlayTrials(load_node_config(path), path), [0, 1, 2], None
    applied_order = order
    for step_index in range(10):
        order, names = draw_class_edit(rng, order, names, step_index)
        set_classes(fleet, names) if names else remove_class_names(fleet)
        fleet.publish_fleet()
        outcome = rng.choice(["miss", "revert", "accept"])
        if outcome != "miss":
            trials.begin_trial(overlay := fleet.get_overlay("b"), True)
            assert load_class_indices(load_node_config(path)) == [order.index(key) for key in range(3)]
        if outcome == "accept":
            trials.accept_overlay(overlay)
            applied_order = order
        elif outcome == "revert":
            trials.revert_trial("the node failed")
        assert load_class_indices(load_node_config(path)) == [applied_order.index(key) for key in range(3)]
