"""No label is rewritten or dropped on an inference, and new labels change the answers only near themselves.

`site_model.py` has the invariants. The named histories are cases of earlier bugs, and the others are drawn from seeds.
"""

import numpy as np
import pytest

from benchmarks.task_study.changes import remove_experts
from sheafmesh.model.predictor import Predictor
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.drift.experts import find_local_changes
from tests.model.compiled import Compilation
from tests.model.site_model import CONFIG, ROAD_AXES, ZONES, SiteModel
from tests.model.test_answer_paths import load_exported_model

CHECK = ("check_invariants",)
RESTART = ("restart_node",)
TURN = ("turn_antenna", 5, False)
DECLARED_TURN = (("turn_antenna", 5, True), ("add_labels", 4))
OBSTACLE, NO_OBSTACLE = ("set_obstacle", 2, -10), ("set_obstacle", 2, 0)
SETTLE = ("add_labels", 160)

HISTORIES = {
    "declared turn": [*DECLARED_TURN, CHECK, RESTART],
    "turn that is declared later": [TURN, ("add_labels", 6), CHECK, ("declare_change", "antenna", 6)],
    "declared turn and its repair": [*DECLARED_TURN, ("add_labels", 30), ("turn_antenna", -5, True), ("add_labels", 4)],
    "two declared turns without a label between": [("turn_antenna", 3, True), *DECLARED_TURN],
    "declaration without a turn": [("declare_change", "antenna"), CHECK, ("add_labels", 4)],
    "withdrawn declaration before outliers": [
        *(("declare_change", "antenna"), ("add_faulty_labels", 4, "outliers"), ("withdraw_last_declaration",)),
    ],
    "deleted outliers after a declaration": [
        *(("declare_change", "antenna"), ("add_labels", 2), CHECK, ("add_faulty_labels", 9, "outliers")),
        ("delete_last_batch",),
    ],
    "declared turn, then a stuck receiver": [*DECLARED_TURN, ("add_labels", 30), ("add_faulty_labels", 20, "stuck")],
    "declared turn, then random labels": [*DECLARED_TURN, ("add_labels", 30), ("add_faulty_labels", 20, "random")],
    "declared turn, then a standing user": [*DECLARED_TURN, ("add_labels", 30), ("add_standing_user", 120)],
    "declared turn, then a new lane": [*DECLARED_TURN, ("add_labels", 30), ("add_other_road", 120, 4)],
    "declared turn, then a busy obstacle": [
        *DECLARED_TURN,
        ("add_labels", 36),
        ("set_obstacle", 2, -5),
        ("add_labels", 200, [2]),
    ],
    "declared turn among drives": [("turn_antenna", 5, True), ("add_labels", 80, ZONES, "drives")],
    "declared turn among interleaved users": [("turn_antenna", 2, True), ("add_labels", 160, ZONES, "interleaved")],
    "undeclared turn": [TURN, SETTLE, CHECK, RESTART, CHECK, ("add_labels", 300)],
    "undeclared turn after random labels": [("add_faulty_labels", 16, "random"), TURN, SETTLE],
    "undeclared turn and its repair": [TURN, SETTLE, ("turn_antenna", -5, False), SETTLE],
    "undeclared turn and its declared repair": [TURN, SETTLE, ("turn_antenna", -5, True), ("add_labels", 4)],
    "late declaration that is not dated back": [TURN, SETTLE, ("declare_change", "antenna"), ("add_labels", 4)],
    "undeclared turn, a new lane and a repair": [
        *(TURN, SETTLE, ("add_other_road", 80, 6, 0, "drives")),
        *(("turn_antenna", -5, False), SETTLE),
    ],
    "undeclared turn, then a busy obstacle": [TURN, SETTLE, ("set_obstacle", 2, -5), ("add_labels", 200, [2])],
    "undeclared turn, then labels of one zone": [TURN, SETTLE, ("add_labels", 400, [0])],
    "obstacle": [OBSTACLE, ("add_labels", 20), CHECK, SETTLE],
    "obstacle in a busy zone": [OBSTACLE, ("add_labels", 200, [2])],
    "obstacle, then labels up to its edge": [OBSTACLE, SETTLE, ("add_labels", 600, [0, 1])],
    "ended obstacle, then labels elsewhere": [OBSTACLE, SETTLE, NO_OBSTACLE, SETTLE, ("add_labels", 400, [0, 1])],
    "returning obstacle": [OBSTACLE, SETTLE, NO_OBSTACLE, SETTLE, OBSTACLE, SETTLE],
    "obstacle, then a distant road": [OBSTACLE, SETTLE, ("add_other_road", 80, 30, 0.24)],
    "lane at 8 times the noise": [("add_other_road", 12, 4), CHECK, ("add_other_road", 240, 4)],
    "lane at 4 times the noise": [("add_other_road", 12, 2), CHECK, ("add_other_road", 60, 2)],
    "crossing road": [("add_other_road", 80, 0, 0.24, "drives"), CHECK, ("add_other_road", 160, 0, 0.24)],
    "distant road": [("add_other_road", 160, 30, 0.24, "drives")],
    "few outliers": [("add_faulty_labels", 5, "outliers")],
    "random labels": [("add_faulty_labels", 16, "random"), CHECK, ("add_faulty_labels", 48, "random")],
    "stuck receiver": [("add_faulty_labels", 16, "stuck"), CHECK, ("add_faulty_labels", 48, "stuck")],
    "standing user": [("add_standing_user", 200)],
    "sorted labels": [("add_labels", 400, ZONES, "sorted")],
    "drives and interleaved users": [("add_labels", 160, ZONES, "drives"), ("add_labels", 160, ZONES, "interleaved")],
    "unit with a declared factor": [("change_unit", 3.28, True), CHECK, RESTART],
    "unit with an estimated factor": [("change_unit", 0.02, False), ("add_labels", 6), CHECK, RESTART],
    "unit, then a long stop near the origin": [
        ("change_unit", 10, False),
        ("add_labels", 60),
        ("add_labels", 400, [1]),
    ],
    "alternating units": [
        step for factor in (1000, 0.001, 1000) for step in (("change_unit", factor, False), ("add_labels", 40), CHECK)
    ],
    "unit and turn": [("change_unit", 100, False), ("add_labels", 20), *DECLARED_TURN],
}


def run_history(seed, steps):
    site = SiteModel(seed)
    for name, *arguments in [("add_labels", 300), *steps, CHECK]:
        result = getattr(site, name)(*arguments)
    return result


@pytest.mark.parametrize("name", HISTORIES)
def test_named_history_keeps_the_invariants(name):
    run_history(0, HISTORIES[name])


@pytest.mark.parametrize("seed", [1, 3])
def test_road_beside_an_obstacle_does_not_end_its_expert(seed):
    run_history(seed, [OBSTACLE, SETTLE, ("add_other_road", 80, 0, 0.24)])


def draw_steps(rng):
    """Return one event with enough labels for the node to follow it."""
    shift_beams, zone = rng.choice([-5, -4, 4, 5]), rng.choice(ZONES)
    events = [
        [("turn_antenna", shift_beams, True), ("add_labels", 12)],
        [("turn_antenna", shift_beams, False), SETTLE],
        [("set_obstacle", zone, rng.choice([-9, 0, 9])), ("add_labels", 80, [zone])],
        [("change_unit", rng.choice([0.02, 3.28]), rng.random() < 0.5), ("add_labels", 24)],
        [("add_faulty_labels", 12, rng.choice(["stuck", "random"]))],
        [("add_other_road", 80, rng.choice([-6, 6]), 0, rng.choice(["shuffled", "drives"]))],
        [("add_labels", 80, [zone], rng.choice(["shuffled", "sorted", "drives"]))],
        [("declare_change", "antenna"), ("add_labels", 12), ("withdraw_last_declaration",)],
    ]
    return events[rng.integers(len(events))]


@pytest.mark.parametrize("seed", range(6))
def test_random_history_keeps_the_invariants(seed):
    rng = SiteModel(seed).rng
    run_history(seed, [step for _ in range(4) for step in (*draw_steps(rng), RESTART, CHECK)][:-1])


@pytest.mark.parametrize("seed", range(3))
def test_few_labels_show_an_undeclared_turn_but_no_other_road(seed):
    table = run_history(seed, [TURN, ("add_labels", 24)]).site.estimate.expert_tables["beam"]

    assert table.is_changed.mean() > 0.75 and table.rotation[1] == 5
    for road in ((24, 2), (24, 0, 0.24)):
        assert not run_history(seed, [("add_other_road", *road)]).site.estimate.expert_tables


@pytest.mark.parametrize("seed", [10, 13, 14, 16])
def test_chance_starts_no_expert_at_a_stationary_site(seed):
    """Each neighbourhood spans a third of the beams. These seeds have switches of 3 to 4.5 standard errors."""
    rng, task = np.random.default_rng(seed), BeamTask(beam_count=32)
    latents = rng.uniform(size=(rng.integers(300, 900), 2))
    frequencies = rng.normal(0, 3, (3, 320))
    readings = np.sin(latents @ frequencies[:2] + frequencies[2]) + rng.normal(0, 0.03, (len(latents), 320))
    sketches = (readings @ rng.normal(size=(320, 64))).astype(np.float32)
    labels = np.eye(32, dtype=np.float32)[(32 * latents[:, 0]).astype(int)]
    points = sketches / np.sqrt(sketches.var(axis=0).sum())

    assert find_local_changes(task.create_experts(labels), points, sketches, task.compute_targets(labels)) is None


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("later_beam", "has_expert"), [(7, False), (20, True)])
def test_labels_in_a_gap_of_the_earlier_rows_start_an_expert_only_for_a_distant_beam(seed, later_beam, has_expert):
    """The earlier rows have no beam 7. Their points are nearly a function of the beam, as under a trained encoder."""
    rng, task = np.random.default_rng(seed), BeamTask(beam_count=32)
    beams = np.append(rng.choice(np.delete(np.arange(32), 7), 600), np.full(12, 7))
    points = np.column_stack([rng.normal(beams, 0.3), rng.normal(0, 0.1, len(beams))]).astype(np.float32)
    beams[600:] = later_beam
    order = np.append(np.arange(560), 560 + rng.permutation(52))
    points, labels = points[order] / np.sqrt(points.var(axis=0).sum()), np.eye(32, dtype=np.float32)[beams[order]]

    changes = find_local_changes(task.create_experts(labels), points, points, task.compute_targets(labels))

    assert (changes is not None) == has_expert


def test_undeclared_turn_is_suspected_until_it_is_declared_or_dismissed():
    estimate = run_history(0, [TURN, ("add_labels", 40)]).site.estimate
    suspicion = estimate.find_suspicion([])

    assert suspicion.shift == 5
    assert suspicion.first_sequence == pytest.approx(300, abs=6)
    for declaration in (("declare_change", "antenna", 40), ("declare_change", "dismissal")):
        site = SiteModel(0)
        for name, *arguments in [("add_labels", 300), TURN, ("add_labels", 40), declaration]:
            getattr(site, name)(*arguments)
        assert site.check_invariants().site.estimate.find_suspicion(site.changes) is None


@pytest.mark.parametrize(
    "name", ["obstacle", "obstacle in a busy zone", "lane at 8 times the noise", "stuck receiver", "sorted labels"]
)
def test_other_history_is_no_suspected_turn(name):
    assert run_history(1, HISTORIES[name]).site.estimate.find_suspicion([]) is None


def test_program_and_export_convert_the_unit_and_answer_with_the_experts(tmp_path):
    model = run_history(0, [OBSTACLE, SETTLE, ("change_unit", 3.28, True)]).model
    inputs = {"sensor": np.float32(3.28 * np.array([[-30, 0], [26.7, 0], [50, 0.5], [50, 90]]) @ ROAD_AXES)}

    expected = Predictor(CONFIG).predict(model, "beam", inputs)

    plain = Predictor(CONFIG).predict(remove_experts(model), "beam", inputs)
    assert (np.abs(expected - plain).max(axis=1) > 0.01)[[0, 2, 3]].tolist() == [False, True, False]
    program = Compilation(CONFIG).get_program(model, "beam", inputs)
    np.testing.assert_allclose(program.run_steps(inputs)[0], expected, atol=1e-3)
    np.testing.assert_allclose(load_exported_model(CONFIG, model, tmp_path)(inputs["sensor"]), expected, atol=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/history-drops-obstacle.md")
def test_thousands_of_labels_from_elsewhere_do_not_end_an_obstacles_expert(monkeypatch):
    monkeypatch.setattr(SiteModel, "_check_labels", lambda _: None)  # Only some of so many rows train.
    run_history(0, [OBSTACLE, SETTLE, ("add_labels", 12_000, [0])])
