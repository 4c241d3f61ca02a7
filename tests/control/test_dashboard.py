"""The live page in Chromium."""

import json
import multiprocessing
import re
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect

from sheafmesh.runtime.dashboard.server import Dashboard
from sheafmesh.runtime.server.listener import bind_socket
from tests.control.city_summary import create_cells, describe_city, write_cells
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address

MARKUP = "<img src=x onerror=alert(1)>"
PHONE = {"width": 360, "height": 740}


@pytest.fixture
def page(browser):
    """Fails the test on a script error, a dialog, or a request to another host."""
    page, problems = browser.new_context(has_touch=True).new_page(), []
    page.on("pageerror", lambda error: problems.append(error))
    page.on("dialog", lambda dialog: problems.append(dialog.message))
    page.on("request", lambda request: request.url.startswith("http://127.0.0.1:") or problems.append(request.url))
    expect.set_options(timeout=1000 * TIMEOUT_SECONDS)
    yield page
    expect.set_options(timeout=None)
    page.context.close()
    assert problems == []


class FixedNode:
    def __init__(self, summary):
        self._summary = summary

    def get_mesh_status(self):
        return self._summary

    def get_history(self, node_id, since, until, max_row_count):
        events = [{"time": 1000, "kind": "manifest rejected", "detail": MARKUP}]
        rows = [{"time": 60 * minute, "score": 90.0 - minute} for minute in (15, 16, 30)]
        return {"node": node_id, "step_minutes": 1, "rows": rows, "events": events, "omitted_event_count": 0}


def serve_summary(directory, summary, token, listening_socket):
    Dashboard(directory, lambda: FixedNode(summary), token).serve_forever(listening_socket)


@pytest.fixture
def serve_city(fleet):
    processes = []

    def start_server(cells, summary, token=None):
        write_cells(directory := Path("fleet").absolute(), cells)
        with bind_socket(address := find_free_address()) as listening_socket:
            listening_socket.listen()
            arguments = directory, summary, token, listening_socket
            processes.append(multiprocessing.get_context("spawn").Process(target=serve_summary, args=arguments))
            processes[-1].start()
        return f"http://{address}/"

    yield start_server
    for process in processes:
        process.kill()
        process.join()


def test_running_fleet_shows_a_stopped_node_and_another_ones_history(fleet, page):
    fleet.start_line(dict.fromkeys("abc", "position"), canary_ids="b")
    address = find_free_address()
    command = [sys.executable, "-m", "sheafmesh", "dashboard", "fleet", "--via", "a/node.toml", "--listen", address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            page.goto(re.search("http://[^;]+", process.stdout.readline())[0])
            expect(page.locator("#figures")).to_contain_text("of 3 reached")
            expect(page.locator("#groups")).to_contain_text("canary")
            fleet.kill_node("c")
            expect(page.locator("#worst tbody tr").first).to_have_text(re.compile("^c.*not reached"))
            expect(page.locator("#verdict")).to_contain_text("need attention")
            page.fill("#map-search", "b")
            page.press("#map-search", "Enter")
            expect(page.locator("#site-events")).to_contain_text("without a stored model")
            expect(page.locator("#site-chart-3 svg")).to_be_visible()
            page.click("#site-close")
            fleet.kill_node("a")
            expect(page.locator("#verdict")).to_have_text("No current data")
        finally:
            process.terminate()
    assert process.returncode == 0


def test_city_on_a_phone_with_markup_in_its_names(serve_city, page):
    cells = create_cells(12_000, ["constructor", MARKUP, *(f"district {index}" for index in range(10))])
    reached = {node_id: item for node_id, item in cells.items() if item.get("area") != "district 3"}
    page.set_viewport_size(PHONE)
    page.goto(serve_city(cells, describe_city(reached, stuck_ids={"site-39"})))

    expect(page.locator("#verdict")).to_have_text(f"{len(cells) - len(reached) + 1:,} of 12,000 sites need attention")
    expect(page.locator("#areas tbody tr").first).to_contain_text("district 3")
    expect(page.locator("#areas")).to_contain_text(MARKUP)
    expect(page.locator("#figures")).to_contain_text(re.compile(r"Gain from the mesh\+\d"))
    page.locator("#worst tr", has_text="position is stuck").get_by_role("button").tap()
    expect(page.locator("#site-name")).to_have_text("site-39")
    expect(page.locator("#site-events")).to_contain_text(MARKUP)
    expect(page.locator("#site-chart-0 polyline")).to_have_count(2)  # The node did not run in between.
    assert page.locator("img").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]


def test_data_needs_the_token_or_else_a_local_host(serve_city, page):
    cells = create_cells(5, ["centre"])
    guarded_url, open_url = (serve_city(cells, describe_city(cells, ()), token) for token in ("secret", None))
    page.goto(guarded_url)
    expect(page.locator("#failures")).to_contain_text("with its token")
    page.goto("about:blank")
    page.goto(f"{guarded_url}#token=secret")
    expect(page.locator("#verdict")).to_have_text("All sites are healthy")
    with urllib.request.urlopen(f"{open_url}api/sites") as response:
        assert len(json.load(response)["sites"]) == 5
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.urlopen(urllib.request.Request(f"{open_url}api/sites", headers={"Host": "other.example"}))


def test_fleet_without_nodes_is_bad_input(fleet):
    assert "no enrolled nodes" in fleet.run_command("dashboard fleet --via http://127.0.0.1:1", expected_status=2)
