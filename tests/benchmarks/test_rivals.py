from collections import Counter

import networkx as nx
import numpy as np
import pytest

from benchmarks.rivals.comparison import find_crossing_round
from benchmarks.rivals.fleets import SensorGossip
from benchmarks.rivals.links import allocate_bytes, count_link_transmissions, count_multicast_transmissions, find_paths
from benchmarks.rivals.mixers import MIXERS
from benchmarks.rivals.trial import get_constant
from benchmarks.rivals.tuning import SEARCH_SPACES, TUNED_CONSTANTS
from sheafmesh.model.state import EncoderUpdate


def test_relay_is_charged_for_each_link_but_once_for_a_multicast_hop():
    # Holder 0 reaches holders 3 and 4 through nodes 1 and 2.
    neighbors = nx.to_dict_of_lists(nx.Graph([(0, 1), (1, 2), (2, 3), (1, 5), (5, 4)]))
    paths = find_paths(neighbors, {0, 3, 4})
    assert count_link_transmissions(paths)[0, 3] == {0: 1, 1: 2, 2: 2, 3: 1}
    assert count_multicast_transmissions(paths)[0] == {0: 1, 1: 2, 2: 1, 5: 1}


def test_allocation_is_max_min_fair():
    streams = {"a": Counter({0: 2}), "b": Counter({0: 2, 1: 1}), "c": Counter({1: 1})}
    assert allocate_bytes(streams, 1000) == {"a": 250, "b": 250, "c": 750}


@pytest.mark.parametrize("method", MIXERS)
def test_mixer_carries_one_holders_update_to_the_other(method):
    mixer, paths = MIXERS[method](((20, 30),)), find_paths({0: [1], 1: [0, 2], 2: [1]}, {0, 2})
    gossip = SensorGossip(mixer, np.zeros(600, np.float32), [0, 2])
    gossip.set_links(paths, allocate_bytes(mixer.count_transmissions(paths), 300))
    delta = np.random.default_rng(0).normal(size=600).astype(np.float32)
    for round_number in range(60):
        weights = gossip.mix_updates(round_number, {0: EncoderUpdate(delta * (round_number < 5), 500), 2: None})
    assert np.corrcoef(weights[2][1], delta)[0, 1] > 0.8


@pytest.mark.parametrize(("score", "expected_round"), [(1, 5), (3, 20), (5, None)])
def test_crossing_round_is_the_first_from_which_the_score_stays_reached(score, expected_round):
    assert find_crossing_round({5: 1, 10: 3, 15: 2, 20: 4}, score) == expected_round


@pytest.mark.parametrize("method", SEARCH_SPACES)
def test_search_starts_on_its_grid(method):
    for name, values in SEARCH_SPACES[method].items():
        assert TUNED_CONSTANTS[method].get(name, get_constant(name)) in values
