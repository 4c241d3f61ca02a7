from itertools import groupby

import numpy as np
import pytest

from sheafmesh.testbed.city import City
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.scenario import parse_scenario

ROUND_MS = 10_000


def build_links(first_group=None, events=()):
    """Return the line a - b - c. Its links lose nothing, unless `first_group` changes a's values."""
    groups = [{"name": name, "node_count": 1, "packet_loss": 0, "uplink_kbps_range": [800, 800]} for name in "abc"]
    groups[0] |= first_group or {}
    return LinkModel(City(parse_scenario({"group": groups, "topologies": {"main-area": "line"}, "event": events})))


def test_link_takes_the_loss_and_latency_of_its_worse_end():
    links, times = build_links({"packet_loss": 0.2, "latency_ms": 50}), np.arange(5000) / 100
    delays_ms = [(arrival - t) * ROUND_MS for t in times for arrival in links.transmit_datagram(1, 0, 72, t)]
    assert len(delays_ms) == pytest.approx(4000, abs=100)
    assert min(delays_ms) == pytest.approx(51, abs=0.1)
    assert np.std(delays_ms) > 5


def test_outages_have_the_stated_fraction_and_duration_in_each_direction():
    links, times = build_links({"outage_fraction": 0.3, "mean_outage_seconds": 20}), np.arange(80_000) / 10
    is_down = [np.array([not links.transmit_datagram(*link, 72, t) for t in times]) for link in ((0, 1), (1, 0))]
    for flags in is_down:
        assert flags.mean() == pytest.approx(0.3, abs=0.03)
        assert np.mean([len(list(run)) for flag, run in groupby(flags) if flag]) == pytest.approx(21, abs=2.5)
    assert (is_down[0] & is_down[1]).mean() == pytest.approx(0.09, abs=0.025)


def test_links_share_one_bounded_uplink():
    links = build_links()
    arrivals = [arrival for count in range(200) for arrival in links.transmit_datagram(1, count % 2 * 2, 972, 0)]
    assert len(arrivals) == pytest.approx(65, abs=1)
    assert max(arrivals) * ROUND_MS == pytest.approx(len(arrivals) * 10 + 20, abs=20)


@pytest.mark.parametrize(("kind", "is_inbound_delivered"), [("partition", False), ("one_way", True)])
def test_cut_covers_its_inclusive_range(kind, is_inbound_delivered):
    links = build_links(events=[{"kind": kind, "round_range": [2, 3], "targets": ["a", "b"]}])
    assert [bool(links.transmit_datagram(1, 2, 72, time)) for time in (1.9, 2, 3.9, 4)] == [True, False, False, True]
    assert bool(links.transmit_datagram(2, 1, 72, 3)) == is_inbound_delivered
    assert links.transmit_datagram(0, 1, 72, 3)
    assert not links.transmit_datagram(0, 2, 72, 5)


def test_replay_repeats_a_fraction_up_to_three_times_the_staleness_limit():
    links = build_links(events=[{"kind": "replay", "round_range": [0, 50], "targets": ["b"], "fraction": 0.25}])
    results = [links.transmit_datagram(0, 1, 72, time) for time in np.arange(4000) / 100]
    delays = [arrivals[1] - arrivals[0] for arrivals in results if len(arrivals) == 2]
    assert len(delays) == pytest.approx(1000, abs=90)
    assert min(delays) < 1 < 11 < max(delays) <= 12
    assert all(len(links.transmit_datagram(1, 0, 72, time)) == 1 for time in range(40))
