from sheafmesh.runtime.monitoring.events import EventDetector

HEALTHY = {
    "is_ready": True,
    "sensors": ["radar"],
    "links": [{"peer_id": "b", "is_up": True}, {"peer_id": "guest", "is_up": True}],
    "encoders": {"radar": {"is_in_sync": True, "sequencer": "b", "holder_count": 40}},
    "encoder_digests": {"radar": "0123456789abcdef"},
    "served_sources": ["shared"],
    "manifest": {"applied_version": 0, "state": "applied"},
    "counters": {},
    "live_score": 90.0,
    "live_score_margin": 10.0,
    "pinned_round": None,
    "rollout": None,
}


def list_events(*phases):
    """Each phase is a number of rounds of 10 s, and the fields that differ from `HEALTHY`. Ten healthy ones precede."""
    detector, events = EventDetector(10), []
    statuses = [HEALTHY | fields for round_count, fields in ((10, {}), *phases) for _ in range(round_count)]
    for index, status in enumerate(statuses):
        events += detector.observe_status(status, frozenset("b"), 10.0 * index)
    return [tuple(event) for event in events if event.time]


def set_links(*states):
    return {"links": [{"peer_id": name, "is_up": is_up} for name, is_up in zip(("b", "guest"), states, strict=True)]}


def test_intermittent_drop_is_one_event_and_one_recovery():
    drop = {"live_score_drop": 50.0}
    assert list_events((1, drop), (3, {}), (2, drop), (10, {})) == [
        (100, "scoring badly", "its live score dropped by 50 points"),
        (160, "recovered", "scoring badly, after 60 s"),
    ]


def test_fall_of_the_score_beyond_its_margin():
    assert not list_events((2, {"live_score": 45.0, "live_score_margin": 50.0}))
    assert list_events((2, {"live_score": 12.0})) == [(100, "score fell", "from 90 to 12 points")]


def test_lasting_fall_recovers_only_with_the_score():
    low = {"live_score": 13.0}
    phases = (2, low | {"live_score_drop": 70.0}), (500, low), (20, {"live_score": None}), (8, {})
    assert [(time, kind) for time, kind, _ in list_events(*phases)] == [
        (100, "scoring badly"),
        (100, "score fell"),
        (5320, "recovered"),
        (5320, "recovered"),
    ]


def test_only_a_long_outage_of_a_configured_link_is_recorded():
    assert not list_events((3, set_links(False, True)), (1, {}), (20, set_links(True, False)))
    assert list_events((9, set_links(False, True)), (9, {})) == [
        (100, "link down", "to b"),
        (190, "recovered", "link down to b, after 90 s"),
    ]


def test_partition_shows_in_the_log():
    minority = {"encoders": {"radar": {"is_in_sync": True, "sequencer": "c", "holder_count": 7}}}
    kinds = [(time, kind) for time, kind, _ in list_events((5, minority), (5, {}))]
    assert kinds == [(100, "sequencer"), (100, "holders lost"), (150, "sequencer"), (150, "holders joined")]


def test_model_changes():
    events = list_events((2, {"pinned_round": 7}), (2, {"served_sources": ["local"]}))
    assert [detail for *_, detail in events] == ["pinned at round 7", "serves local encoders: radar 01234567"]
