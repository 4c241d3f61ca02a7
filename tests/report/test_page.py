"""`report.html` in Chromium."""

import re
from itertools import combinations

import pytest
from playwright.sync_api import expect

from sheafmesh.testbed.report.build import build_report
from sheafmesh.testbed.report.page import render_page
from sheafmesh.testbed.report.scores import build_score_sets
from tests.report.support import TWO_GROUPS, SyntheticRun, create_event, create_status

READ_MAP_PIXELS = "document.getElementById('map').toDataURL()"
BUSES = {"name": "buses", "node_count": 2, "areas": ["north", "south"], "move_interval_rounds": 5}


@pytest.fixture
def open_report(browser):
    """Open a run's page offline, and fail the test on any script error or any request for another file."""
    page = browser.new_context(offline=True, has_touch=True).new_page()
    problems = []
    page.on("pageerror", lambda error: problems.append(error))
    page.on("console", lambda message: message.type == "error" and problems.append(message.text))
    page.on("request", lambda request: request.url.endswith("report.html") or problems.append(request.url))

    def open_page(synthetic):
        run, references = synthetic.load_run(), synthetic.create_references()
        path = synthetic.directory / "report.html"
        path.write_text(render_page(run, build_report(run, references), build_score_sets(run, references)), "utf-8")
        page.goto(path.as_uri())
        return page

    yield open_page
    page.context.close()
    assert problems == []


def test_the_page_shows_the_curves_the_map_and_each_verdict(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, group=[*TWO_GROUPS["group"], BUSES], event=[create_event("partition", 8, 11)])
    recorder, node_id = synthetic.add_models(lambda number, _: 50.0 + number).recorder, synthetic.ids[3]
    for time in range(1, 20):
        recorder.record_sent(node_id, time, 40_000 if time == 7 else 20_000)
        recorder.record_request(node_id, time, 3.0, None if time == 12 else time, time)
        recorder.record_status(node_id, time, create_status(node_id, time, sequencer=node_id), time)
    page = open_report(synthetic)

    expect(page.locator("#verdict")).to_have_text("failed")
    expect(page.locator(".figure.failed > span:first-child")).to_have_text(["Most bytes in a round", "Violations"])
    expect(page.locator("#promises tbody tr")).to_have_count(11)
    expect(page.locator("#promises tr:has(.failed) td:nth-child(2)")).to_have_text(["budget", "availability"])
    for section, line_count in {"learning": 3, "disagreement": 2, "traffic": 4, "latency": 3}.items():
        expect(page.locator(f"#{section} polyline")).to_have_count(line_count)
    page.locator("#learning svg").hover(position={"x": 50, "y": 50})
    expect(page.locator("#learning .readout")).to_contain_text("mesh: 51.0")

    last_frame = page.evaluate(READ_MAP_PIXELS)
    page.locator("#map-frame").fill("9")
    expect(page.locator("#map-round")).to_have_text("round 10")
    expect(page.locator("#map-status")).to_contain_text("10 cut off, 0 out of sync, 1 sequencers")
    assert page.evaluate(READ_MAP_PIXELS) != last_frame
    page.locator("#map-search").fill(node_id)
    expect(page.locator("#map-status")).to_contain_text("mesh 60, local 50, central 80")
    page.locator("#map-play").click()
    expect(page.locator("#map-round")).to_have_text("round 20")


def test_the_runs_name_stays_text(tmp_path, open_report):
    name = "</script><b id='markup'>$data & \"Straße\"</b><!--"
    page = open_report(SyntheticRun(tmp_path, name=name).add_models())
    expect(page.locator("h1")).to_have_text(name)
    expect(page.locator("#markup")).to_have_count(0)
    expect(page.locator("#verdict")).to_have_text("passed")


def test_an_unfinished_run_has_a_page_that_fits_a_phone(tmp_path, open_report):
    page = open_report(SyntheticRun(tmp_path))
    page.set_viewport_size({"width": 390, "height": 800})
    expect(page.locator("#failures")).to_contain_text("did not finish")
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    box = page.locator("#promises .badge").first.bounding_box()
    assert box["x"] + box["width"] < 390


def test_the_node_table_sorts_searches_and_selects(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path).add_models(lambda _, index: 40.0 if index == 13 else 60.0 + index)
    page, worst_id = open_report(synthetic), synthetic.ids[13]
    first_cells = page.locator("#nodes tbody tr:first-child td")
    expect(first_cells.nth(0)).to_have_text(worst_id)
    expect(first_cells.nth(1)).to_have_text("-10.0")
    unselected = page.evaluate(READ_MAP_PIXELS)
    first_cells.get_by_role("button").click()
    neighbor_ids = {synthetic.ids[index] for index in synthetic.deployment.city.get_neighbors(13, 20)}
    assert set(page.locator("#map-links button").all_text_contents()) == neighbor_ids
    assert page.evaluate(READ_MAP_PIXELS) != unselected
    page.get_by_role("button", name="Gain over local").click()
    expect(first_cells.nth(0)).to_have_text(synthetic.ids[19])
    page.locator("#map-search").fill("B-")
    assert set(page.locator("#nodes tbody button").all_text_contents()) == set(synthetic.ids[10:])


def test_every_event_has_a_frame_a_label_and_a_row(tmp_path, open_report):
    events = [
        create_event("partition", 6, 8, ["north"]),
        create_event("partition", 7, 8, ["south"]),
        create_event("power_cut", 12, 12),
    ]
    synthetic = SyntheticRun(tmp_path, event=events).add_models()
    synthetic.recorder.record_process_event(synthetic.ids[0], 12.5, "exit")
    synthetic.recorder.record_process_event(synthetic.ids[0], 13, "start")
    page = open_report(synthetic)
    expect(page.locator("#learning .event-label")).to_have_text(["partition", "partition", "power cut"])
    first, second = (label.bounding_box() for label in page.locator("#learning .event-label").all()[:2])
    assert abs(first["y"] - second["y"]) >= first["height"]
    expect(page.locator("#events tbody tr:nth-child(2) td")).to_contain_text(["partition", "7", "8", "south"])
    page.locator("#events button").nth(2).click()
    expect(page.locator("#map-events")).to_have_text("power cut of a, rounds 12 to 12")
    expect(page.locator("#map-status")).to_contain_text("1 down")

    page.locator("#events button").nth(1).click()
    north_end, south_end = next(edge for edge in synthetic.deployment.city.edges if min(edge) < 10 <= max(edge))
    page.locator("#map-search").fill(synthetic.ids[north_end])
    expect(page.locator("#map-links")).to_contain_text(f"{synthetic.ids[south_end]} (cut)")


def test_touch_and_the_keyboard_reach_nodes_and_chart_values(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path).add_models(lambda number, _: 50.0 + number)
    page = open_report(synthetic)
    page.set_viewport_size({"width": 390, "height": 800})
    page.locator("#learning svg").press("ArrowLeft")
    expect(page.locator("#learning .readout")).to_contain_text("Round 19 · mesh: 69.0")
    page.locator("#learning svg").tap(position={"x": 50, "y": 50})
    expect(page.locator("#learning .readout")).to_contain_text("Round 1 · mesh: 51.0")

    canvas, status = page.locator("#map"), page.locator("#map-status")
    canvas.press("ArrowLeft")
    central_node = status.text_content()
    canvas.press("ArrowLeft")
    assert "labels at the start" in central_node and status.text_content() != central_node
    canvas.press("Escape")
    whole_map = page.evaluate(READ_MAP_PIXELS)
    canvas.drag_to(canvas, source_position={"x": 10, "y": 100}, target_position={"x": 330, "y": 100})
    assert page.evaluate(READ_MAP_PIXELS) == whole_map
    x, y = page.evaluate("cityMap.points[3]")
    canvas.tap(position={"x": x + 1, "y": y})
    expect(status).to_contain_text(synthetic.ids[3])


def test_each_sensor_set_has_its_own_color(tmp_path, open_report):
    sensors = ("camera", "lidar", "radar", "position")
    sensor_sets = ["+".join(subset) for size in range(1, 5) for subset in combinations(sensors, size)]
    group = {"name": "a", "node_count": 15, "areas": ["north"], "sensor_sets": sensor_sets}
    page = open_report(SyntheticRun(tmp_path, group=[group], bridges=[]).add_models())
    page.locator("#map-mode").select_option("sensors")
    assert len(set(page.locator("#map-legend i").evaluate_all("items => items.map(i => i.style.background)"))) == 15


def test_the_map_works_with_12000_nodes(tmp_path, open_report):
    groups = [{"name": f"g{index}", "node_count": 500, "areas": [f"area{index}"]} for index in range(24)]
    bridges = [[f"area{index}", f"area{index + 1}", 3] for index in range(23)]
    synthetic = SyntheticRun(tmp_path, group=groups, bridges=bridges, round_count=150).add_models()
    page = open_report(synthetic)
    assert (tmp_path / "report.html").stat().st_size < 4_000_000
    assert page.evaluate("document.querySelectorAll('*').length") < 2_000
    pictures = set()
    for mode in ("test score", "sensors", "sync state"):
        page.locator("#map-mode").select_option(mode)
        pictures.add(page.evaluate(READ_MAP_PIXELS))
    assert len(pictures) == 3
    page.locator("#map-search").fill(synthetic.ids[-1])
    expect(page.locator("#map-status")).to_contain_text(synthetic.ids[-1])


def test_the_loss_of_weak_nodes_is_announced_and_does_not_raise_the_curve(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, event=[create_event("power_cut", 9, 11)])
    block = synthetic.add_models(lambda _, index: 40.0 if index < 10 else 80.0).recorder.block
    block.scores[:] = [score for score in block.scores if score.round != 10 or score.node >= 10]
    page = open_report(synthetic)
    expect(page.locator("#learning .absences")).to_contain_text("At most 10 not serving, in round 10")
    assert page.evaluate("data.score_curve.map((point) => point.mesh)") == [60.0] * 20
    page.locator("#events button").click()
    expect(page.locator("#map-round")).to_have_text("round 11")


def test_the_page_shows_what_was_not_measured(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, expect={"min_group_gap_closed": 0.84})
    block = synthetic.add_models(lambda _, index: 75.14 if index < 10 else 80.0).recorder.block
    block.scores[:] = [score for score in block.scores if score.node]
    block.probes[:] = [probe for probe in block.probes if not 8 <= probe.round <= 12]
    page = open_report(synthetic)

    expect(page.locator("#disagreement polyline")).to_have_count(3)
    expect(page.locator(".figure.failed > strong")).to_have_text(["83.8%"])
    expect(page.locator(".figure", has_text="from local to central")).to_contain_text("without 1 not serving")


def test_a_failed_card_shows_the_figure_that_failed(tmp_path, open_report):
    conditions = {"min_gap_closed": 0.9, "deadline_round": 10, "max_worst_decile_harm": 1.0}
    page = open_report(SyntheticRun(tmp_path, expect=conditions).add_models(lambda number, _: 35.0 + 2.25 * number))
    expect(page.locator(".figure.failed > strong")).to_have_text(["25%"])
    expect(page.locator(".figure", has_text="Worst tenth").locator("strong")).to_have_text("30.0 above")


def test_no_cell_of_a_failed_run_lies_outside_a_phone_screen(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, event=[create_event("partition", 3, 4)], expect={"min_gap_closed": 0.9})
    page = open_report(synthetic.add_models(lambda number, _: 90.0 - number, lambda _: 0.5))
    page.set_viewport_size({"width": 390, "height": 800})
    expect(page.locator("#verdict")).to_have_text("failed")
    assert max(page.locator("td").evaluate_all("cells => cells.map((c) => c.getBoundingClientRect().right)")) <= 390


def test_a_small_breach_is_visible_and_names_its_round_and_encoder(tmp_path, open_report):
    keys = {"round_count": 60, "event": [create_event("partition", 2, 4)], "expect": {"max_disagreement": 0.05}}
    page = open_report(SyntheticRun(tmp_path, **keys).add_models(get_disagreement=lambda _: 0.05002))

    expect(page.locator("#heals")).to_contain_text(re.compile(r"radar encoder's disagreement is 0\.05002 in round \d"))
    expect(page.locator("#failures")).to_contain_text("The worst value was 0.05002")


def test_the_card_of_a_small_breach_differs_from_its_limit(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, expect={"max_disagreement": 0.05, "min_gap_closed": 0.9})
    page = open_report(synthetic.add_models(lambda *_: 76.997, lambda _: 0.05002))

    expect(page.locator(".figure.failed > strong")).to_have_text(["89.99%", "0.05002"])


def test_a_cut_from_before_the_heal_is_not_called_a_later_one(tmp_path, open_report):
    events = [create_event("partition", 2, 6), create_event("one_way", 4, 19, ["b"])]
    page = open_report(SyntheticRun(tmp_path, event=events).add_models(get_disagreement=lambda _: 0.2))

    expect(page.locator("#heals tbody tr").first).to_contain_text("an earlier fault still lasted at the heal")


def test_a_breach_of_the_file_budget_shows_that_budget(tmp_path, open_report):
    synthetic = SyntheticRun(tmp_path, file_budget_bytes=45_000).add_models()
    synthetic.recorder.record_sent(synthetic.ids[0], 3, 20_000)
    synthetic.recorder.record_sent(synthetic.ids[0], 3, 45_001, is_file=True)
    page = open_report(synthetic)

    expect(page.locator(".figure.failed > strong")).to_have_text(["45,001", "1"])
    expect(page.locator(".figure.failed").first).to_contain_text("of 45,000")
