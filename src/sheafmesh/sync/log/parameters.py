"""Every tuning value of the log protocol. Times are in rounds or request `_timeouts`, and a `_fraction` of bytes is one
of the budget. All nodes of a fleet should use the same values. journal/ has the measurements behind them.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class FloodParameters:
    """Spreading an entry, and the timeouts of live requests."""

    # A head outlives the election timeout by this much, so it expires only if no holder that has it can be reached.
    expiry_margin_rounds: int = 2
    # For its expiry, a head that arrives late counts as at most this old.
    max_head_age_at_arrival_rounds: int = 2
    # A hop with an announcement, a request and its repetitions takes up to this multiple of its one-way delay.
    max_transit_ratio: float = 6.0
    # A node's timeouts grow with the median of this many timers' delays, by at most that long.
    timer_delay_sample_count: int = 7
    max_stall_rounds: float = 32.0
    message_lifetime_rounds: float = 0.4
    max_neighbor_count: int = 256

    # What optional traffic leaves free, for sums and for the children that have no other source.
    reserve_fraction: float = 0.1
    # Further copies of entries in a round go only to such children.
    entry_fraction: float = 0.34
    # A node with less than this free omits what it can.
    busy_fraction: float = 0.3
    # It omits projections for this long afterwards, since they would otherwise make it busy in every other round.
    busy_memory_rounds: float = 3.0
    entry_header_bytes: int = 130
    # A child is admitted only if the budget's window lets the entry leave within this time.
    lookahead_rounds: float = 0.03
    budget_poll_rounds: float = 0.04
    # A chunk that waits for the budget after this phase marks its link as overloaded, for as long again.
    overload_phase: float = 0.6
    # An overload that has recurred for this long, without a gap of this length, limits the size of all entries.
    lasting_overload_rounds: float = 1.9
    # One at a relay whose neighbours are few of the holders must last up to this long, which a detour's does not.
    local_overload_rounds: float = 12.0
    # The limit outlasts the overload by this long, since entries would otherwise grow until it returns.
    size_limit_rounds: float = 256.0
    # A child that asks this often, of any sources, has no other. Each further request waits that much longer.
    forcing_attempt: int = 3
    request_backoff_rounds: float = 0.03
    batch_size: int = 3
    batch_timeouts: float = 0.7
    # After this time, a node announces its head even if it can admit no child.
    max_announcement_delay_rounds: float = 0.08
    # What each relay that must first fetch the entry adds to a request's timeout.
    fetch_hop_timeouts: float = 0.6
    in_flight_timeouts: float = 0.5
    reorder_timeouts: float = 0.25
    credit_timeouts: float = 2.0

    # A busy source counts as this many hops farther from the sequencer.
    busy_hop_count: int = 3
    # A node leaves its parent for a neighbour that is closer by this fraction of a hop.
    min_saved_hop_fraction: float = 0.3
    push_wait_timeouts: float = 0.35
    # A standing request needs no admission if the node's subtree has this many holders.
    trunk_holder_count: int = 3
    # It names several entries at this path delay, and during `standing_rounds` after an entry that was this late.
    distant_rounds: float = 0.15
    late_rounds: float = 0.7
    standing_rounds: float = 16.0
    # How many entries a standing request names, and for how many rounds any request stays open.
    standing_entry_count: int = 8

    # A relay keeps a snapshot and the entries after it for this long after a holder behind it has needed one.
    prefetch_rounds: float = 24.0

    poll_rounds: float = 0.125
    # An entry is late after its usual delay, which one late entry raises only by this much.
    max_delay_increase_rounds: float = 0.03
    election_poll_count: int = 3

    initial_round_trip_rounds: float = 0.008
    round_trip_smoothing: float = 0.1
    round_trip_sample_count: int = 12
    max_round_trip_ratio: float = 2.0
    min_timeout_rounds: float = 0.012
    max_timeout_rounds: float = 0.3
    backoff_factor: float = 1.7


@dataclass(frozen=True)
class SumParameters:
    """Training in time for a round, and returning the sums."""

    # A relay sends an entry twice and a sum once per modality, each with its request or offer and their headers.
    messages_per_modality: int = 3
    message_overhead_bytes: int = 350
    initial_training_rounds: float = 0.03
    # A longer gap between calls means that the process was paused or that the clock stepped.
    max_call_gap_rounds: float = 2.0

    # An entry that arrives later than this in a round is trained on in the next.
    latest_training_phase: float = 0.7
    latest_job_end_phase: float = 0.95
    # A job starts this multiple of its usual time before it is needed, but at most that much earlier than it must.
    job_margin_factor: float = 1.5
    max_job_margin_rounds: float = 0.1
    # The served weights count as in sync while they are at most this many entries behind the head.
    max_sync_lag: int = 2
    # A holder that falls behind usually lacks one entry, so training waits this long for the catch-up.
    gap_repair_rounds: float = 0.4
    # A holder's labels count for this long after its last update, since a slow holder does not have one in every round.
    label_lifetime_rounds: float = 32.0

    # A holder can return to an entry after a detour on another branch.
    contributed_hash_count: int = 16
    # A log's first entry that no other has replaced for this long is probably the winner.
    settling_rounds: float = 0.15

    # A sum is large beside another with at most this multiple of its weight, or of its holders if neither has factors.
    large_sum_ratio: int = 4
    # A late sum with this fraction of the cohort's weight waits for no others.
    urgent_weight_fraction: float = 0.05
    # Any other further sum is sent only if the spare budget holds this many.
    small_sum_headroom: int = 2
    # The usual size of a sum with many contributors, in factors, and its limit in a step of more than a round.
    large_sum_size_ratio: float = 1.8
    compact_size_ratio: float = 1.25
    # A sum's finer quantisation leaves this much free, for the next round's entries if this round's were late.
    growth_reserve_fraction: float = 0.25

    # An offer precedes its sum by this much, which covers the grant, or the detection of a failed link.
    offer_lead_timeouts: float = 2.2
    # A sum leaves only this soon after a grant. It waits for a release if the link fails in between.
    grant_timeouts: float = 3.5
    # A node waits past its deadline for at most this long for a large sum that it has granted.
    max_wait_timeouts: float = 10.0
    # After this many, a receiver releases the sum. If that has factors, it repeats the release at these intervals.
    max_unanswered_request_count: int = 2
    release_interval_rounds: tuple[float, ...] = (0.03, 0.3)
    max_bound_sum_count: int = 4

    # The sequencer prefers a later entry's survey with this fraction of the holders of the fullest.
    min_survey_fraction: float = 0.96

    # A sequencer keeps all sums of a step, of which each neighbour can send 8 in a round.
    max_part_count: int = 256
    # The fraction of the cohort's weight that a part needs, by how many entries it is older than the head.
    min_fractions_by_age: tuple[float, ...] = (0.0, 0.0, 0.03, 0.15)
    # A step with this many contributors is taken even if most holders are cut off.
    sufficient_contributor_count: int = 100


@dataclass(frozen=True)
class StepParameters:
    """The slot of a step, and the wait for its quorum. journal/quorum-steps.md has the measurements."""

    # A sum's way up is given this multiple of its path delay, which covers a repair every few hops.
    return_factor: float = 1.3
    # The slot covers the return times of this fraction of the holders' value, and this margin.
    slot_quantile: float = 0.85
    slot_margin_rounds: float = 0.02
    min_slot_rounds: float = 0.15
    # Early in the training, the slot of a sampled cohort is at most this, unless that covers less than this fraction.
    early_slot_rounds: float = 1.0
    early_slot_quantile: float = 0.2
    # A holder reports the median of this many entries' delays, so that an outage does not move the slot.
    delay_sample_count: int = 3
    # A step that fits in its round lets its last sums arrive this long before that ends.
    arrival_margin_rounds: float = 0.08
    late_sum_interval_rounds: float = 0.08
    # For a sampled cohort's step with spare time. Each interval can cost every relay of its trunk one more sum.
    sampled_late_sum_interval_rounds: float = 0.16
    # A sampled cohort's entries are at least this far apart, so that a relay's budget window never holds two steps.
    min_sampled_step_rounds: float = 1.02
    # A first sum leaves earlier by the step's spare time, times this multiple of its way up's fraction of the slot.
    # From 2 on, the farthest members have not trained by then.
    spare_time_factor: float = 1.4

    quorum_fraction: float = 0.8
    # Without any sum, a step takes this multiple of the slot. The wait after the slot is in proportion to this power
    # of the missing fraction of the quorum.
    max_step_slot_ratio: float = 2.0
    wait_exponent: float = 1.0
    # The least wait for a sampled cohort, whose weight the survey underestimates. Detours delay its trunks this much.
    repair_rounds: float = 0.25
    # The failover after a sequencer's crash is later by as much as a step can take beyond a round.
    max_step_rounds: int = 3
    max_slot_fraction: float = 0.8


@dataclass(frozen=True)
class RouteParameters:
    """Routing a sum around a failed link."""

    path_node_count: int = 8
    max_failed_link_count: int = 16
    # One unanswered offer is more likely a lost datagram than an outage.
    attempt_count: int = 2
    # For this long after a link has failed for one log, all logs prefer other routes.
    failure_memory_rounds: float = 0.7
    # The hop limits of a node's queries. None is above the number of the sum's members, or of a survey's holders.
    hop_limits: tuple[int, ...] = (0, 3, 6, 6)
    query_hop_timeouts: float = 0.6
    # After the first answer, a node waits this long for a shorter route.
    answer_timeouts: float = 0.15
    # A survey with at most this fraction of the holders is not worth the bytes of a query.
    max_unrouted_fraction: float = 0.1
    retry_backoff_steps: int = 3
    max_retry_rounds: float = 0.2
    # After a handover's entry, a node waits this long for the successor's wave before it sends a query.
    wave_wait_rounds: float = 0.6
    # A node passes a wave on after this fraction of the time that a sum takes on its uplink.
    wave_hold_fraction: float = 0.3


@dataclass(frozen=True)
class ElectionParameters:
    """When a holder starts a term, and to whom the sequencer hands its role."""

    # A round of silence after boot, and the handshake that follows it.
    boot_timeout_rounds: float = 1.3

    backup_timeout_rounds: float = 3.0
    failover_timeout_rounds: float = 1.1
    failover_jitter_rounds: float = 0.35
    # The logarithm of a holder's odds at which it has no jitter. A city has hundreds of holders with 3,000 labels and
    # 6 links, or odds of 20, whose simultaneous broadcasts would use up the budget.
    max_priority: float = 28.0
    # A holder whose partition timeout has grown to this is behind a flapping link, and uses no shorter one.
    flapping_timeout_rounds: float = 8.0

    min_partition_timeout_rounds: float = 5.0
    # With its jitter, this is below the smallest reconvergence bound.
    max_partition_timeout_rounds: float = 11.0
    gap_multiple: float = 3.0
    # What the timeout loses with each entry that arrives.
    timeout_decay_rounds: float = 0.03
    max_tracked_term_count: int = 4

    # A sequencer that is ahead of a rival which has grown for this long raises its order to lead by that many entries.
    rival_rounds: int = 1
    lead_entry_count: int = 12

    # The first step of a term takes at least this long.
    min_first_step_rounds: float = 0.25

    # A sequencer with a later slot hands its role over, if that saves this fraction of the holders' path delays for
    # each handover since the election. At 12,000 nodes, the members are then within 10% of the least possible delay.
    min_handover_slot_rounds: float = 0.8
    min_saved_delay_fraction: float = 0.15
    # The far holders' surveys take this many entries to follow a new term.
    min_handover_term_length: int = 2
    # It must also save the mean holder this much, which it does not if the slot is late because of slow jobs.
    min_saved_delay_rounds: float = 0.04
    # A holder with fewer links has a lower score. It may be a bus, which loses them when it moves.
    min_successor_link_count: int = 4
    few_links_score_factor: float = 0.8


@dataclass(frozen=True)
class EntryParameters:
    """The size of entries, and the spacing of snapshots."""

    # The greatest factor is this fraction of a modality's budget, less the overhead. The next three are of that.
    factor_budget_fraction: float = 0.265
    factor_overhead_bytes: int = 465
    initial_factor_fraction: float = 0.75
    increase_fraction: float = 0.06
    reduced_factor_fraction: float = 0.5  # The least for late sums.
    # Above this mean path delay of the holders, the farthest miss a slot of one round. A new log allows that fraction
    # of it, since its surveys have reached only the near holders.
    max_path_delay_rounds: float = 0.15
    new_log_delay_fraction: float = 0.5
    # Below this size a hop takes mostly its latency, so a step loses more than its speed gains.
    latency_bound_factor_bytes: int = 2450
    # A holder with more outages than this is behind flapping links. Each one's weight halves in that many rounds.
    flapping_outage_count: float = 2.0
    outage_half_life_rounds: float = 48.0
    # Between these fractions of such holders, the limit falls from the greatest factor to that fraction of it.
    flapping_fraction_range: tuple[float, float] = (0.15, 0.4)
    flapping_factor_fraction: float = 0.25
    # Most accuracy is gained in this many steps from the start of the rate schedule.
    early_step_count: int = 24
    # A log yields to a congested relay whose waiting neighbours are this fraction of the holders, or early on that.
    waiting_fraction: float = 0.1
    early_waiting_fraction: float = 0.5
    # At the full rate, an entry without overload also regains this fraction of what it lacks, as after a join.
    early_recovery_fraction: float = 0.4
    overload_gain: float = 0.65
    # The entries and sums of a relay with a lasting overload must fit in this fraction of the budget, and those of
    # any node in this fraction of what its uplink carries in a round.
    relay_budget_fraction: float = 0.75
    # That is multiplied by this while its neighbours, `waiting_fraction` of the holders, lack over that fraction of a
    # budget. The full limit leaves no room for a backlog, which would then never drain.
    backlog_relay_fraction: float = 0.5
    min_relay_backlog_fraction: float = 0.2
    # What a relay sends for each child beside the factor: the entry's header, its announcement, and the sum's grant.
    child_overhead_bytes: int = 410
    new_log_rounds: int = 6
    min_snapshot_interval: int = 4
    # Below this training fraction, the deviation from the anchor is not worth a third of a congested hub's backlog.
    max_stationary_fraction: float = 0.02
    snapshot_term_count: int = 12


@dataclass(frozen=True)
class CatchUpParameters:
    """Fetching and caching old entries and snapshots."""

    # A request lets its receiver send this fraction of the budget, and is renewed once that one has arrived.
    credit_fraction: float = 0.18
    renewal_fraction: float = 0.12
    # Further copies of a chunk leave at this fraction of the budget's rate.
    copy_fraction: float = 0.75
    # While a relay is congested, only one round in this many has an entry, and projections of that relay.
    congested_interval: int = 4
    # A backlog below this many budgets has left before smaller entries would help, and they regrow slowly.
    min_congested_rounds: float = 4.0
    max_object_count: int = 48
    max_in_flight_count: int = 32
    # A source that has sent nothing for this long is replaced, or after that long if it has answered a poll.
    source_timeout_rounds: float = 0.25
    stall_rounds: float = 1.0
    # A node that lacks more entries than a short outage costs polls their source this much later.
    max_repair_count: int = 2
    long_poll_delay_rounds: float = 0.2
    # It also requests no new head for this long. Its backlog becomes active first, and would get half of the bytes.
    head_deferral_rounds: float = 2.7
    max_waiting_head_count: int = 6
    # A stalled plan is given up after this many heads, or after as many as a new snapshot of all encoders would take.
    min_stalled_head_count: int = 4

    # A holder asks for a snapshot if it lacks this multiple of a snapshot's size, in more than this many objects.
    snapshot_request_ratio: float = 1.5
    always_replayed_count: int = 8
    # The sequencer grants that at once if the factors after the last snapshot amount to this fraction of its size.
    snapshot_request_fraction: float = 0.5

    max_snapshot_interval: int = 64
    snapshot_capacity: int = 3
    basis_capacity: int = 24
    snapshot_bytes_per_parameter: float = 0.5


@dataclass(frozen=True)
class ActivationParameters:
    """When the holders serve an entry. journal/scheduled-activation.md has the measurements."""

    # Rounded down to the period, so 11 to 13 rounds. Links that fail in series cut holders off for over 8.
    max_delay_rounds: int = 13
    period_rounds: int = 3
    # A request for a snapshot and this delay fit in the smallest reconvergence bound.
    max_snapshot_delay_rounds: int = 6
    # A new log's delay is shorter by what remains of these rounds of training, so its first 26 have none. A delay
    # of 3 rounds costs a label stream a twentieth of its gap at round 30, and one of 12 little from round 45 on.
    young_round_count: int = 39
    # This many steps have no delay after a deletion has restarted the training,
    retraining_step_count: int = 20
    # and this many after new labels have restarted the schedule with at most this fraction of known ones.
    join_step_count: int = 10
    max_known_fraction: float = 2 / 3
    # All holders commit new weights at this phase. A job that has waited for its round's entry ends just before it.
    switch_phase: float = 0.75
    commit_rounds: float = 0.1


@dataclass(frozen=True)
class CheckParameters:
    """The defences against faulty nodes. journal/faulty-nodes.md has the measurements."""

    # This many holders with one digest confirm it, or a majority of a smaller fleet.
    max_digest_quorum: int = 5

    # A sum's size may be this multiple of the geometric mean of the updates' sizes, or of 1.
    max_size_ratio: float = 4.0
    # A node scales its own contribution and its sums down to this multiple, which leaves room for their quantisation.
    max_sent_size_ratio: float = 2.0
    max_size: float = 1e6
    # A sum's mean shrinks with this power of its contributors, until what they have in common remains.
    cancellation_exponent: float = 0.25
    max_cancelling_count: int = 16
    # A lighter sum counts as this heavy. Privacy noise enlarges just those, and they move the total little.
    min_size_weight: int = 8
    # A step's sides have about this cosine with those of its total. A sequencer discards one below the minimum.
    step_cosine: float = 0.85
    min_step_alignment: float = 0.3
    # It also discards one that is this multiple of the planned size. A large matrix's correct step has up to 1.5.
    max_step_size_ratio: float = 3.0

    # Holders vote on one entry in this many. Restore points are as far apart, and later up to the maximum.
    vote_interval: int = 4
    max_point_interval: int = 64
    max_point_count: int = 10
    # A holder is harmed if its error over that at the good entry exceeds this plus the freshness.
    # That fraction of voters reverts.
    harmful_error_ratio: float = 1.05
    revert_vote_fraction: float = 2 / 3
    # The geometric mean of that multiple over the voters' labels must exceed this too. One voter's part is bounded.
    harmful_mean_error_ratio: float = 1.25
    max_error_ratio: float = 4.0
    max_vote_label_count: int = 1024
    # A revert needs the votes of half the holders, within this range. A few sites can all get worse by chance.
    min_voter_count: int = 12
    max_vote_quorum: int = 100
    # A converged fleet gets slightly worse for most holders, so an old good entry advances unless it must revert.
    max_good_age_intervals: int = 4
    order_lifetime_rounds: int = 1024
    order_survey_count: int = 6  # A sequencer takes an earlier point if none of these surveys has the ordered one.
    order_timeout_rounds: int = 60  # After this, the status reports an order that the head has not applied.

    trace_entry_count: int = 32
    max_opposed_cosine: float = -0.1
    min_quarantine_rounds: int = 16
    max_quarantine_rounds: int = 1024
    # For this long after a quarantine, one failure of the same check starts the next.
    probation_rounds: int = 96


FLOOD = FloodParameters()
SUMS = SumParameters()
STEP = StepParameters()
ROUTES = RouteParameters()
ELECTION = ElectionParameters()
ENTRIES = EntryParameters()
CATCH_UP = CatchUpParameters()
ACTIVATION = ActivationParameters()
CHECKS = CheckParameters()
