import re
from pathlib import Path

from sheafmesh.runtime.http.metrics import _list_fault_metrics
from sheafmesh.sync.engine import Fault, FaultStatus


def test_each_finding_has_a_series_and_an_alert():
    faults = {
        "camera": FaultStatus(quarantine=Fault.WRONG_SUM),
        "radar": FaultStatus(refused_peers=("b",), is_disputed=True),
    }
    series = {sample.name: sample.labels for metric in _list_fault_metrics(faults) for sample in metric.samples}
    assert series == {
        "sheafmesh_quarantined": {"sensor": "camera", "fault": "wrong_sum"},
        "sheafmesh_peer_sums_refused": {"sensor": "radar", "peer": "b"},
        "sheafmesh_encoder_disputed": {"sensor": "radar"},
    }
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    assert series.keys() <= set(re.findall(r"sheafmesh_\w+", rules))


def test_each_job_has_an_alert_for_a_failed_scrape():
    deploy_directory = Path(__file__).parents[2] / "deploy"
    job_names = re.findall(r"job_name: (\S+)", (deploy_directory / "prometheus.yml").read_text())
    watched_names = re.findall(r'up\{job="([^"]+)"\}\)? == 0', (deploy_directory / "alerts.yml").read_text())
    assert job_names and set(job_names) <= set(watched_names)


def test_one_alert_stays_pending_while_a_trainer_alternates_between_down_and_unready():
    expressions = re.findall(r"expr: (.*)", (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text())

    assert any({"sheafmesh_ready == 0", "sheafmesh_trainer_up == 0"} <= set(item.split(" or ")) for item in expressions)


def test_alert_for_refused_samples_covers_both_routes_that_store_samples():
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    pattern = re.search(r'SheafmeshSamplesRefused\s+expr: .*?route=~?"([^"]+)"', rules)[1]

    assert [route for route in ("samples", "feedback", "samples_read") if re.fullmatch(pattern, route)] == [
        "samples",
        "feedback",
    ]
