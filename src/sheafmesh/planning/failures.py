"""Single points of failure: the sites and the links whose loss splits a connected mesh."""

from typing import NamedTuple

from sheafmesh.planning.graphs import BlockTree, Link, LinkGraph
from sheafmesh.planning.sites import Floats


class CutSite(NamedTuple):
    """Without `site`, the mesh has `part_count` parts, and `cut_off_count` sites are outside the largest."""

    site: int
    cut_off_count: int
    part_count: int


class CutLink(NamedTuple):
    """Without `link`, the smaller part has `cut_off_count` sites."""

    link: Link
    cut_off_count: int


def find_single_points(graph: LinkGraph, depths: Floats) -> tuple[list[CutSite], list[CutLink]]:
    """Return those of the component in which `depths`, the hops from any one site, are finite. The worst are first."""
    tree = BlockTree(graph, depths)
    is_member = depths < len(graph)
    site_count, branch_sizes = int(is_member.sum()), tree.compute_branch_sizes()
    cut_sites = []
    for site, sizes in branch_sizes.items():
        root_side_size = site_count - 1 - sum(sizes)
        part_sizes = [*sizes, root_side_size] if root_side_size else sizes
        if is_member[site] and len(part_sizes) > 1:
            cut_sites.append(CutSite(site, sum(part_sizes) - max(part_sizes), len(part_sizes)))
    cut_links = []
    for top, site in (block for block in tree.blocks if len(block) == 2 and is_member[block[0]]):
        far_side_size = 1 + sum(branch_sizes.get(site, ()))
        cut_links.append(CutLink((top, site), min(far_side_size, site_count - far_side_size)))
    cut_sites.sort(key=lambda item: (-item.cut_off_count, item.site))
    cut_links.sort(key=lambda item: (-item.cut_off_count, item.link))
    return cut_sites, cut_links
