"""Entries shrink while much of the fleet is behind links that keep failing, and not for a single outage."""

import pytest

from sheafmesh.sync.log.entry_size import compute_max_factor_bytes, compute_modality_budget_bytes
from tests.sync.log.support import create_line, cut_link, get_relay


def measure_size_fraction(outage_count, missed_entry_count):
    """Cut the link between two pairs of holders, and return the later factor size over the greatest one."""
    simulation = create_line(["camera", "camera", "radar", "radar", "camera", "camera"])
    simulation.run_until(4.9)
    for _ in range(outage_count):
        cut_link(simulation, 2, 3)
        simulation.run_until(simulation.time + missed_entry_count + 0.2)
        simulation.blocked_links.clear()
        simulation.run_until(simulation.time + 1.8)
    simulation.run_until(simulation.time + 12)
    greatest_bytes = compute_max_factor_bytes(compute_modality_budget_bytes(simulation.deployment.fleet))
    return get_relay(simulation, 0).state.position.head.fields.next_factor_bytes / greatest_bytes


def test_entries_stay_small_after_repeated_outages():
    assert measure_size_fraction(outage_count=3, missed_entry_count=1) < 0.4


@pytest.mark.parametrize("missed_entry_count", [1, 12])
def test_entries_regain_their_size_after_one_outage(missed_entry_count):
    assert measure_size_fraction(1, missed_entry_count) > 0.8
