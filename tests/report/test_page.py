"""`report.html` in Chromium."""

import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from sheafmesh.testbed.report.build import build_report
from sheafmesh.testbed.report.page import render_page
from sheafmesh.testbed.report.scores import build_score_sets
from tests.report.support import TWO_GROUPS, SyntheticRun, create_event, create_status

READ_MAP_PIXELS = "document.getElementById('map').toDataURL()"
BUSES = {"name": "buses", "node_count": 2, "areas": ["north", "south"], "move_interval_rounds": 5}


@pytest.fixture(scope="module")
def browser():
    executable_path = shutil.which("chromium")
    if executable_path is None:
        if os.environ.get("CI"):
            pytest.fail("chromium is not on PATH; CI must install it")
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path)


@pytest.fixture
def open_report(browser):
    """Open a run's page offline, and fail the test on any script error or any request for another file."""
    page = browser.new_context(offline=True).new_page()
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
    expect(page.locator("#promises tbody tr")).to_have_count(9)
    expect(page.locator("#promises tr:has(.failed) td:nth-child(2)")).to_have_text(["budget", "availability"])
    for section, line_count in {"learning": 3, "disagreement": 2, "traffic": 4, "latency": 3}.items():
        expect(page.locator(f"#{section} polyline")).to_have_count(line_count)
    page.locator("#learning svg").hover(position={"x": 50, "y": 50})
    expect(page.locator("#tooltip")).to_contain_text("mesh: 55.0")

    last_frame = page.evaluate(READ_MAP_PIXELS)
    page.locator("#map-frame").fill("1")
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
