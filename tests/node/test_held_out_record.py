from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.storage.types import Commit
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder


def load_state(lone):
    return HeldOutState.decode_record(lone.store.load_checkpoint().records[HELD_OUT_RECORD])


def test_stored_state_outlasts_a_restart_and_a_new_encoder():
    lone = LoneNode()
    lone.run_rounds(2)
    state = load_state(lone)
    assert (state.next_sequence, len(state.ranges) > 5) == (500, True)
    expected = HeldOutState(500, state.ranges[-2:])  # The blocks' positions alone would hold out more.
    lone.store.write_commit(Commit(lone.store.load_checkpoint().round, {HELD_OUT_RECORD: expected.encode_record()}, ()))

    for config in (LONE_CONFIG, change_encoder(LONE_CONFIG, "radar", arguments={"hidden_sizes": [5]})):
        lone.restart_node(config)
        lone.run_rounds(2)

        assert load_state(lone) == expected
