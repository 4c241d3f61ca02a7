"""The sheaf's constants. journal/sheaf-sections.md and journal/sheaf-privacy.md have the effect of each."""

from dataclasses import dataclass


@dataclass(frozen=True)
class SheafParameters:
    """Masses count labels."""

    # Of the section in a contribution. At 1, noise would accumulate in the directions that no site's labels determine.
    max_echo_weight: float = 0.8

    subspace_rank: int = 12  # At most a quarter of the embedding.
    subspace_step: float = 8.0
    subspace_variances: tuple[float, float] = (4.0, 0.4)  # Of the prior inside and outside, over the ridge's.

    # Each round a section loses this fraction of its mass, and gains this fraction of the node's own.
    renewal_fraction: float = 0.04
    min_mass: float = 1e-6  # A node that is cut off keeps its sections.
    max_mass: float = 200.0  # Of one node's contribution, so that a data-rich site does not dominate its area.

    # A head is pulled toward an anchor, which follows the section at the rate (mass / anchor's mass) ** exponent.
    # While the pull is below `min_anchor_weight`, as after a change of the encoders, that is at least the renewal rate.
    anchor_exponent: int = 8
    anchor_mass_rate: float = 0.05  # Of the anchor's own rate.
    min_anchor_weight: float = 0.3

    # A section of heads needs this many sites (`quorum.py`). A site's report ages by at least one round on each hop.
    min_site_count: int = 3
    max_site_age_rounds: int = 12

    # A contribution comes from the oldest rows only: this many, times a power of `contribution_growth`.
    min_contribution_rows: int = 40
    contribution_growth: float = 1.25
    # A section spans the embeddings of those rows. So they need this many distinct scenes, and so does the last batch,
    # which the difference of two sections spans (journal/bugs/sections-reveal-static-scenes.md).
    min_scene_count: int = 32
    min_batch_scene_count: int = 8
    max_counted_rows: int = 512
    # The norm of the noise on a head contribution over its own, times the square root of its fraction of the section.
    noise_ratio: float = 2.5

    # The encoder section's weight rises from 0 to 1 over this range of the variance that it explains on the node's
    # rows, relative to the uncoupled head. Encoders that have not learned it stay below the range.
    encoder_section_ratio_range: tuple[float, float] = (0.45, 0.65)
    # A prior whose mean leaves less than this fraction of the targets' variance has a larger penalty, up to the factor.
    loose_prior_fraction: float = 0.4
    max_penalty_factor: float = 8.0

    fold_count: int = 4
    # The prior on a section's weight has this mean, and is as strong as this many rows of the squared held-out error.
    prior_weight: float = 0.9
    prior_row_count: float = 3.0

    # The factor on the prior's penalty for a node with `shared_antenna_peer_ids`.
    antenna_strength: float = 30.0

    # After an upgrade from release 0.1.0: the penalty on the distance from the stored head, and its duration.
    migration_strength: float = 10.0
    migration_round_count: int = 8


PARAMETERS = SheafParameters()
