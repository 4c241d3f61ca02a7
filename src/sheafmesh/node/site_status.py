"""What a node reports about the changes of its site."""

import numpy as np
from msgspec import Struct

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.model.site_tracking import SiteEstimate, SiteState


class ChangeEstimate(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The effect of a declared change, and the number of training samples after it.

    `shifts` is the displacement in beams by task, and `factor` the new unit's readings over the previous one's.
    """

    sample_count: int
    shifts: dict[str, float] = {}
    factor: float | None = None


class SuspectedMove(Struct, frozen=True, kw_only=True):
    """The labels of `task` in the newest `sample_count` training samples are displaced by about `shift` beams."""

    task: str
    shift: int
    sample_count: int
    first_sequence: int


class SiteStatus(Struct, frozen=True, kw_only=True):
    """`estimates` are by the id of a declaration. Local experts answer in `changed_fractions` of the site, by task."""

    estimates: dict[str, ChangeEstimate] = {}
    changed_fractions: dict[str, float] = {}
    suspected_move: SuspectedMove | None = None


def describe_site(rows: TrainingRows, state: SiteState | None) -> SiteStatus:
    """Return the status after a round on `rows`. Its `state` is None if there are no rows."""

    def count_later_samples(first_sequence: int) -> int:
        return int(np.count_nonzero(rows.sequences >= first_sequence))

    estimate = state.estimate if state else SiteEstimate()
    shifts, factors = estimate.list_shifts(), rows.get_unit_factors()
    estimates = {
        item.change.id: ChangeEstimate(
            sample_count=count_later_samples(item.first_sequence),
            shifts=shifts.get(item.change.id, {}),
            factor=factors.get(item),
        )
        for item in rows.site_changes
    }
    fractions = {name: float(table.is_changed.mean()) for name, table in estimate.expert_tables.items()}
    suspected_move = None
    if suspicion := estimate.find_suspicion(rows.site_changes):
        suspected_move = SuspectedMove(
            **suspicion._asdict(), sample_count=count_later_samples(suspicion.first_sequence)
        )
    return SiteStatus(estimates=estimates, changed_fractions=fractions, suspected_move=suspected_move)
