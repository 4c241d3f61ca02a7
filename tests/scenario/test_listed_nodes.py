"""A scenario that lists its fixed nodes and their links."""

import pytest

from sheafmesh.config import InputError
from sheafmesh.testbed.city import City
from sheafmesh.testbed.scenario import parse_scenario

GROUPS = [
    {"name": "poles", "node_count": 2, "areas": ["north"], "sensor_sets": ["radar"]},
    {"name": "roofs", "node_count": 1, "areas": ["south"]},
    {"name": "buses", "node_count": 1, "areas": ["north", "south"]},
]
NODES = [
    {"id": "a", "group": "poles", "neighbours": ["roof"]},
    {"id": "roof", "group": "roofs", "position": [0.25, 1], "sensors": "Camera", "tasks": "beam", "uplink_kbps": 70},
    {"id": "b", "group": "poles", "neighbours": ["roof"]},
]


def test_listed_values_replace_the_drawn_ones():
    city = City(parse_scenario({"group": GROUPS, "node": NODES}))
    roof = city.nodes[2]

    assert [node.id for node in city.nodes] == ["a", "b", "roof", "buses-0"]
    assert city.edges == [(0, 2), (1, 2)]
    assert (roof.position, roof.sensors, roof.tasks, roof.uplink_kbps) == ((0.25, 1), ("camera",), ("beam",), 70)
    assert city.nodes[0].sensors == ("radar",)
    assert city.get_neighbors(3, 0)


@pytest.mark.parametrize(
    ("node_keys", "keys", "message"),
    [
        ({"id": "a"}, {}, r"node\[2\].id = 'a' is already"),
        ({"id": "buses-0"}, {}, r"node\[2\].id = 'buses-0' is already"),
        ({"group": "buses"}, {}, r"node\[2\].group = 'buses'"),
        ({"group": "roofs"}, {}, "group 'poles' has node_count = 2, but 1 node tables"),
        ({"neighbours": ["c"]}, {}, r"node\[2\].neighbours contains 'c'"),
        ({"neighbours": ["b"]}, {}, r"node\[2\].neighbours contains 'b'"),
        ({"sensors": "sonar"}, {}, "node 'b': sensors contains 'sonar'"),
        ({}, {"bridges": [["north", "south", 1]]}, "bridges = .* draws links"),
    ],
)
def test_inconsistent_list_is_refused(node_keys, keys, message):
    with pytest.raises(InputError, match=message):
        City(parse_scenario({"group": GROUPS, "node": [*NODES[:2], NODES[2] | node_keys], **keys}))
