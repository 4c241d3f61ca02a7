"""An operator's revert ends the earlier models whose weights it has undone."""

import pytest

from sheafmesh.model.memory_plan import MAX_SLOT_COUNT
from tests.node.test_readiness import wait_until_ready, wipe_hosts
from tests.node.test_slots import FULL_ROUND, get_members
from tests.sync.log.support import run_round
from tests.sync.log.test_revert_orders import create_order


def list_slot_rounds(host):
    return sorted(slot.round for slot in host.node._selector.selection.slots.values())


@pytest.mark.usefixtures("prior_weights")
@pytest.mark.parametrize(
    ("point_index", "is_down", "kept_count"),
    [(0, False, 0), (1, False, 1), (-1, False, 2), (0, True, 0)],
    ids=["before both", "between", "after both", "while the node is down"],
)
def test_revert_removes_the_members_from_after_its_point(trained_pair, point_index, is_down, kept_count):
    simulation = trained_pair
    host, slot_rounds = simulation.hosts[0], list_slot_rounds(simulation.hosts[0])
    order = create_order(simulation, 1, point_index=point_index, sensor="radar")
    assert len(slot_rounds) == MAX_SLOT_COUNT
    if is_down:
        host.kill_process()
    simulation.hosts[1].node.log_engine.add_revert_order(order)
    if is_down:
        run_round(simulation, FULL_ROUND + 8)
        host.start_process()
    run_round(simulation, int(simulation.time) + 5)

    assert host.node.log_engine.describe_restore_points()["radar"].applied_order_round == order.round
    assert list_slot_rounds(host) == slot_rounds[:kept_count]
    assert len(get_members(simulation)) == kept_count


@pytest.mark.usefixtures("prior_weights")
@pytest.mark.parametrize(("is_down", "kept_count"), [(True, 0), (False, 1)])
def test_wipe_restores_only_the_members_that_a_revert_has_kept(trained_pair, is_down, kept_count):
    simulation = trained_pair
    host, slot_rounds = simulation.hosts[0], list_slot_rounds(simulation.hosts[0])
    order = create_order(simulation, 1, point_index=1, sensor="radar")
    if is_down:
        host.kill_process()
    simulation.hosts[1].node.log_engine.add_revert_order(order)
    run_round(simulation, FULL_ROUND + 8)

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    assert host.node.log_engine.describe_restore_points()["radar"].applied_order_round == order.round
    assert [number for number in list_slot_rounds(host) if number in slot_rounds] == slot_rounds[:kept_count]
