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
