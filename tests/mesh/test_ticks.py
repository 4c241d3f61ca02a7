from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh.ticks import PeerClock, compute_max_age_rounds, compute_tick

ROUNDING_ROUNDS = 0.1


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.floats(0, 1e6),
    st.floats(-1e-4, 1e-4),
    st.lists(st.floats(0, 20), min_size=1, max_size=5),
    st.floats(0, 9000),
    st.floats(0, 100),
)
def test_age_bound_covers_the_age_and_exceeds_it_by_the_shortest_opposite_delay(
    origin, rate_error, opposite_delays, idle_rounds, age_rounds
):
    def read_receiver_clock(time):
        return origin + time * (1 + rate_error)

    peer_clock = None
    for index, delay in enumerate(opposite_delays):
        tick, arrival_time = compute_tick(read_receiver_clock(20 * index)), 20 * index + delay
        peer_clock = peer_clock.merge_tick(tick, arrival_time) if peer_clock else PeerClock(tick, arrival_time)
    send_time = 100 + idle_rounds
    bound = compute_max_age_rounds(peer_clock.compute_echo(send_time), read_receiver_clock(send_time + age_rounds))
    assert (
        age_rounds * (1 - 1e-4) - 1e-2
        <= bound
        <= age_rounds + min(opposite_delays) + 3e-4 * send_time + ROUNDING_ROUNDS
    )


def test_age_bound_is_valid_again_after_the_peers_clock_has_stood_still():
    suspended_rounds = 40
    peer_clock = PeerClock(compute_tick(0), 0).merge_tick(compute_tick(1), 1 + suspended_rounds, max_age_rounds=0.1)
    assert 6 <= compute_max_age_rounds(peer_clock.compute_echo(2 + suspended_rounds), 2 + 6) <= 6 + ROUNDING_ROUNDS
