"""A label trains as the class that has its id, and no change of configuration rewrites it (`class_model.py`).

Each case is named after the bug in `journal/` that it once showed. It has the first classes, of each of which the node
stores one sample, the steps, and the class that each sample finally trains as.
"""

import random

import pytest

from tests.control.class_model import TASK, ClassModel, parse_classes

FIRST = "car bus van"
CASES = {
    "reordered-classes-swap-labels": (FIRST, "edit van car bus; enroll; resend", FIRST),
    "replaced-class-takes-labels": (FIRST, "edit car van tram; enroll; publish; apply", "car - van"),
    "replaced-class-at-its-index": (FIRST, "edit car tram van; enroll", "car - van"),
    "declared-renaming": (FIRST, "edit car coach=bus van; enroll; resend", "car coach van"),
    "renaming-declared-late": (
        FIRST,
        "edit car coach van; enroll; ingest; edit car coach=coach+bus van; enroll; resend",
        "car coach van car coach van",
    ),
    "merged-classes-split-again": (FIRST, "edit car large=bus+van; enroll; resend; edit car bus van; enroll", FIRST),
    "labels-of-a-merged-class-after-its-split": (
        FIRST,
        "edit car bus=bus+van; enroll; ingest; edit car all=bus+van+tram; enroll; edit car bus van; enroll",
        f"{FIRST} car -",
    ),
    "unrelated-classes-take-labels": (FIRST, "edit day night; enroll; edit day night dusk dawn; publish", "- - -"),
    "added-class-inherits-labels": (
        FIRST,
        "edit car bus; enroll; edit car bus truck; enroll; edit truck car bus van; enroll",
        FIRST,
    ),
    "earlier-list-size-renames-class": ("car bus", "edit car bus van; enroll; edit bus tram; enroll", "- bus"),
    "added-class-prevents-export": (FIRST, "edit truck car bus van; enroll; ingest", f"{FIRST} truck {FIRST}"),
    "renamed-class-blocks-sample-export": (
        FIRST,
        "edit car bus van tram; enroll; edit car coach=bus van tram; enroll",
        "car coach van",
    ),
    "corrected-labels-keep-old-size": (FIRST, "relabel 0 2; edit truck van car bus; enroll; resend", "van bus van"),
    "class-changes-misread-labels": (
        "3",
        "delete 0; edit car=0 bus=1 van=2; enroll; resend; edit car=0 coach=1 van=2 truck; enroll; resend",
        "coach van",
    ),
    "undeclared-first-names": ("3", "edit car bus van; enroll", "- - -"),
    "more-indices": ("3", "delete 0; edit 4; enroll; resend; edit 2; enroll", "1 -"),
    "missed-manifest-renames-removed-class": (
        FIRST,
        "edit car bus; publish; edit car bus tram; publish; apply",
        "car bus -",
    ),
    "returning-class-misdirects-renaming": (
        FIRST,
        "edit car bus; publish; edit car bus tram; publish; edit van bus streetcar=tram; publish; apply",
        "- bus van",
    ),
    "former-class-name-counts-as-new": (
        FIRST,
        "edit car coach=bus van; publish; edit coach=bus car van; publish; apply; edit car bus van x; publish; apply",
        FIRST,
    ),
    "equal-class-lists-collide": (
        FIRST,
        "edit car bus x=van; publish; edit car bus van=new x=van; publish; edit car bus van=new; publish; apply",
        "car bus -",
    ),
    "list-before-history-takes-other-class": (
        FIRST,
        "edit car van; publish; edit car tram=van; publish; apply; ingest; edit car bus van; publish; apply",
        "car bus van car van",
    ),
    "reverted-trial-swaps-classes": (
        FIRST,
        "edit coach=bus auto=car van; publish; begin_trial; revert; begin_trial; lose_manifest",
        FIRST,
    ),
    "reverted-trial-permutes-unnamed-labels": ("3", "edit van=2 bus=1 car=0; publish; begin_trial; revert", "0 1 2"),
    "missed-reordering-before-unnamed-classes": (
        "3",
        "edit car=0 bus=1 van=2; publish; edit van=2 bus=1 car=0; publish; apply; edit 3; publish; apply",
        "0 1 2",
    ),
    "aborted-class-change-ends-task": (FIRST, "edit tram car bus; start_canary; apply; resend; abort; apply", FIRST),
    "replaced-canary-renames-class": (
        FIRST,
        "edit car tram=bus van; start_canary; apply; edit car bus tram=van; start_canary; promote; apply",
        "car bus tram",
    ),
    "second-canary-swaps-classes": (
        FIRST,
        "edit auto=car x=bus van; start_canary; apply; edit x=bus auto=car van; start_canary; apply; abort; apply",
        FIRST,
    ),
    "canary-groups-disagree-on-classes": (
        FIRST,
        "edit auto=car bus van; start_canary; edit ambulance auto=car bus van; start_canary; promote; apply",
        "auto bus van",
    ),
    "canary-moves-first-class-names": (
        "3",
        "edit car=0 bus=1 van=2; start_canary; apply; abort; edit van=2 bus=1 car=0; publish; apply",
        FIRST,
    ),
    "draft-renaming-loses-labels": (
        "car van",
        "edit car van bus; publish; edit car van coach=bus; enroll; ingest; apply; publish; apply",
        "car van car van coach",
    ),
    "draft-published-under-another-name": (
        FIRST,
        "publish; edit car bus van tram; enroll; ingest; edit car bus van streetcar=tram; publish; apply",
        f"{FIRST} {FIRST} streetcar",
    ),
    "draft-in-own-fleet-file": (FIRST, "edit car bus; publish; enroll; edit car bus tram; copy", "car bus -"),
    "withdrawn-draft-class-is-renamed": (
        "car bus",
        "publish; edit car bus tram; enroll; ingest; edit car bus; enroll; edit car bus bike; enroll",
        "car bus car bus -",
    ),
    "missed-draft-renames-removed-class": (
        "car van bus",
        "publish; edit car bus; edit car coach=bus; enroll",
        "car - coach",
    ),
    "missed-class-names-mislabel-samples": (
        "3",
        "back_up; edit car=0 bus=1 van=2; enroll; edit van=2 car=0 bus=1; enroll; replace_machine; restore",
        FIRST,
    ),
    "relabelling-from-before-the-names": ("3", "relabel 1 0; edit van=2 car=0; enroll; wipe; resend", "car van"),
    "restore-erases-removed-class": (
        FIRST,
        "back_up; relabel 0 1; edit van car; enroll; restore; wipe; resend; edit car tram van bus; enroll; resend",
        "bus bus van",
    ),
    "reused-class-name-changes-relabelling": (
        FIRST,
        "back_up; relabel 0 2; edit car bus truck=van van=new; enroll; restore; wipe; resend",
        "truck bus truck",
    ),
    "restore-from-before-the-class": (
        "car bus",
        "back_up; edit car bus van; enroll; ingest; relabel 4 1; edit bus van car; enroll; restore; resend",
        "car bus car bus bus",
    ),
    "replaced-machine-renames-removed-class": (
        FIRST,
        "back_up; edit car bus; enroll; edit car bus tram; enroll; replace_machine; restore",
        "car bus -",
    ),
    "restore-after-wipe-returns-class-samples": (
        FIRST,
        "back_up; edit van car bus; enroll; replace_machine; resend; delete 1; relabel 0 0; restore; resend",
        "van van",
    ),
    "renamings-that-swap-two-names": (
        FIRST,
        "back_up; edit car coach=bus van; enroll; edit bus=car car=bus van; enroll; replace_machine; restore",
        "bus car van",
    ),
}
NAMES = ("car", "bus", "van", "tram", "bike", "coach")
RANDOM_STEP_COUNT = 30


def draw_classes(rng):
    """Return any valid definition. Names and ids recur, so classes return, swap their names, merge and split."""
    if rng.random() < 0.15:
        return str(rng.randint(2, 4))
    ids, classes = rng.sample([*NAMES[:5], "0", "1", "2"], 8), []
    for name in rng.sample(NAMES, rng.randint(2, 4)):
        if name in ids and rng.random() < 0.6:
            classes.append(ids.pop(ids.index(name)))
        else:
            classes.append(f"{name}={'+'.join(ids.pop() for _ in range(rng.choice([1, 1, 1, 2])))}")
    return " ".join(classes)


def draw_steps(rng, model):
    edit = f"edit {draw_classes(rng)}"
    steps = [f"{edit}; enroll", f"{edit}; copy", "ingest", "resend", "back_up", "lose_manifest"]
    steps += [rng.choice(["wipe; resend", "replace_machine; resend"])]
    steps += ["promote", "abort"] if model.canary else [f"{edit}; publish"] * 2
    steps += [f"{edit}; start_canary"]
    steps += ["apply", "apply", "begin_trial; revert"] if model.is_published else []
    steps += ["restore"] if model.backed_up else []
    if model.stored:
        key = rng.choice(sorted(model.stored))
        steps += [f"delete {key}", *[f"relabel {key} {rng.randrange(len(model.list_classes()))}"] * 2]
    return rng.choice(steps)


@pytest.mark.parametrize("case", CASES)
def test_labels_keep_their_class_ids(offline_fleet, case):
    first_classes, steps, expected_names = CASES[case]
    model = ClassModel(offline_fleet, first_classes)
    model.run_steps(steps)
    assert model.list_trained_names() == expected_names


@pytest.mark.parametrize("seed", range(8))
def test_labels_keep_their_class_ids_through_random_steps(offline_fleet, seed):
    rng = random.Random(seed)
    model = ClassModel(offline_fleet, draw_classes(rng))
    for _ in range(RANDOM_STEP_COUNT):
        model.run_steps(draw_steps(rng, model))


@pytest.mark.parametrize(
    ("classes", "message"),
    [("car Car van", "'car' occurs 2 times"), ("car coach=van van", "both have the id"), ("9999999999", "class_count")],
)
def test_invalid_classes_are_not_published(offline_fleet, classes, message):
    ClassModel(offline_fleet, FIRST)
    arguments = parse_classes(classes)
    offline_fleet.edit_fleet(tasks={TASK: {"factory": "classification", "arguments": arguments}})

    assert message in offline_fleet.publish_fleet("--replace-classes", expected_status=2)
