import pytest

from tests.control.fleet import RunningFleet
from tests.control.offline_fleet import OfflineFleet


@pytest.fixture
def fleet(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    running = RunningFleet(monkeypatch, capsys)
    yield running
    for node_id in list(running.processes):
        running.kill_node(node_id)


@pytest.fixture
def offline_fleet(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    return OfflineFleet(monkeypatch, capsys)
