"""The sites nearby that can contribute to a section of heads.

The section of one site is its head, and each of two sites can subtract its own. So a section needs a quorum of
`min_site_count` sites. Nodes gossip the largest sites, which count once however many paths lead to them.
"""

from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta

from sheafmesh.sheaf.parameters import PARAMETERS


class Site(NamedTuple):
    """A node that could contribute `label_count` labels `age_rounds` ago. `tag` is a hash of its id."""

    tag: Annotated[int, Meta(ge=0, lt=2**16)]
    label_count: Annotated[int, Meta(ge=1, lt=2**16)]
    age_rounds: Annotated[int, Meta(ge=0, lt=2**8)]


def merge_sites(sites: Iterable[Site], elapsed_rounds: int = 0) -> tuple[Site, ...]:
    """Return the latest unexpired reports of up to `min_site_count` sites, by descending `label_count`."""
    latest = {site.tag: site for site in sorted(sites, key=lambda site: -site.age_rounds)}
    aged = (site._replace(age_rounds=site.age_rounds + elapsed_rounds) for site in latest.values())
    current = (site for site in aged if site.age_rounds <= PARAMETERS.max_site_age_rounds)
    return tuple(sorted(current, key=lambda site: (-site.label_count, site.age_rounds))[: PARAMETERS.min_site_count])


def get_quorum_label_count(sites: tuple[Site, ...]) -> int:
    """Return the label count that every site of a quorum has, or 0 if the result of `merge_sites` is no quorum."""
    return sites[-1].label_count if len(sites) == PARAMETERS.min_site_count else 0
