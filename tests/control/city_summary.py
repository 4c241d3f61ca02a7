"""A fleet directory of many sites, and a stand-in for a node that has their summary."""

import random
from functools import reduce

import tomli_w

from sheafmesh.control.figures import summarize_results
from sheafmesh.control.node_states import encode_state
from sheafmesh.control.summary import FleetSummary, RankedNode, decode_summary, encode_summary, merge_summaries
from sheafmesh.node.problems import PROBLEMS
from sheafmesh.runtime.fleet.enrolled_cells import CELLS_FILENAME
from sheafmesh.runtime.monitoring.mesh_status import describe_summary

STUCK_SENSOR = "sensor fault: position is stuck: one reading for 140 changing labels"


def create_cells(site_count, area_names):
    """Each area is a cloud of sites. Every 40th site is a bus, without coordinates."""
    rng, cells = random.Random(0), {}
    for index in range(site_count):
        number = rng.randrange(len(area_names))
        latitude, longitude = 33.4 + number // 4 * 0.05, -111.9 + number % 4 * 0.06
        site = {
            "area": area_names[number],
            "latitude": rng.gauss(latitude, 0.01),
            "longitude": rng.gauss(longitude, 0.012),
        }
        is_bus = index % 40 == 39
        cells[f"site-{index}"] = {"address": "127.0.0.1:1", "group": "buses" if is_bus else "poles"} | (
            {} if is_bus else site
        )
    return cells


def write_cells(directory, cells):
    (directory / CELLS_FILENAME).write_text(tomli_w.dumps(cells))


def summarize_site(node_id, cells, is_stuck):
    rng = random.Random(node_id)
    offset = random.Random(cells.get("area")).uniform(-12, 12)
    score, gain = 5 if is_stuck else round(min(max(rng.gauss(78 + offset, 8), 20), 100)), rng.gauss(12 + offset, 5)
    means = {
        "served": {"score": score, "power_loss_db": (100 - score) / 30, "beam_set_size": 6, "coverage": 95},
        "alone": {"score": score - gain, "power_loss_db": (100 - score + gain) / 30},
        "gain": {"score": gain, "power_loss_db": gain / 30},
    }
    results = {
        section: {name: {"mean": mean, "margin": abs(mean) / 4} for name, mean in figures.items()}
        for section, figures in means.items()
    }
    nodes, rank = (
        summarize_results(not is_stuck, results),
        PROBLEMS.index("sensor fault") if is_stuck else len(PROBLEMS),
    )
    reason = "" if is_stuck else f"it has only {score} labels"
    return FleetSummary(
        1,
        {"sensor fault" if is_stuck else "healthy": 1},
        worst_nodes=(RankedNode(rank, score, node_id, STUCK_SENSOR * is_stuck, reason),),
        groups={cells["group"]: nodes},
        areas={cells["area"]: nodes} if "area" in cells else {},
        node_states=encode_state(node_id, rank, score, gain),
    )


def describe_city(cells, stuck_ids):
    """Return the body of `GET /v1/mesh`."""
    total = reduce(merge_summaries, (summarize_site(i, item, i in stuck_ids) for i, item in cells.items()))
    return describe_summary(decode_summary(encode_summary(total, 5500)), 1.0, 10.0)
