"""The geometry of an inventory: where its sites are, and which pairs are in range of each other."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.fleet.inventory import InventoryNode

Indices = NDArray[np.intp]
Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]

_WGS84_RADIUS_M = 6_378_137.0
_WGS84_SQUARED_ECCENTRICITY = 6.694_379_990_14e-3


class Sites:
    """The inventory's rows by index. A site is *located* if it is stationary and has coordinates.

    Only located sites get new links. Two of them are *in range* if their distance is at most the lesser range.
    """

    def __init__(self, nodes: Sequence[InventoryNode], default_range_m: float | None = None) -> None:
        """Raise `InputError` for a row that can be neither planned nor left as it is."""
        for node in nodes:
            _validate_row(node, default_range_m)
        self.nodes = list(nodes)
        self.index_by_id = {node.id: index for index, node in enumerate(nodes)}
        self.is_located = np.array([node.latitude is not None and not node.candidates for node in nodes])
        if not self.is_located.any():
            raise InputError("no row has a latitude, a longitude and no candidates, so no link can be planned")
        self.ranges_m = np.array([(default_range_m or 0.0) if node.range_m is None else node.range_m for node in nodes])
        self.points_m = _convert_to_local_frame(nodes, self.is_located)
        """(sites, 3): east, north and up from the sites' mean. A site that is not located is at the origin."""

        # Sorted along the longest axis, the sites in range of any site are within one slice.
        located = np.flatnonzero(self.is_located & (self.ranges_m > 0))
        self._axis = int(np.ptp(self.points_m, axis=0).argmax())
        self._sorted_indices = located[np.argsort(self.points_m[located, self._axis], kind="stable")]
        self._sorted_points_m = np.ascontiguousarray(self.points_m[self._sorted_indices].T)
        self._sorted_ranges_m = self.ranges_m[self._sorted_indices]

    def __len__(self) -> int:
        return len(self.nodes)

    def find_in_range(self, site: int) -> tuple[Indices, Floats]:
        """Return the other sites that are in range of `site`, and their distances in metres."""
        if not (self.is_located[site] and self.ranges_m[site]):
            return np.empty(0, np.intp), np.empty(0)
        point, range_m = self.points_m[site], self.ranges_m[site]
        axis_values = self._sorted_points_m[self._axis]
        window = slice(
            axis_values.searchsorted(point[self._axis] - range_m, "left"),
            axis_values.searchsorted(point[self._axis] + range_m, "right"),
        )
        offsets = self._sorted_points_m[:, window] - point[:, None]
        distances_m = np.sqrt(np.einsum("ij,ij->j", offsets, offsets))
        indices = self._sorted_indices[window]
        is_in_range = (distances_m <= np.minimum(self._sorted_ranges_m[window], range_m)) & (indices != site)
        return indices[is_in_range], distances_m[is_in_range]

    def compute_distance_m(self, first: int, second: int) -> float:
        """Return the straight distance between two located sites."""
        return float(np.linalg.norm(self.points_m[first] - self.points_m[second]))


def _validate_row(node: InventoryNode, default_range_m: float | None) -> None:
    source = f"line {node.line_number}: node {node.id!r}"
    if node.candidates:
        return
    if node.latitude is None and not node.neighbours:
        raise InputError(f"{source} has no latitude and longitude; give it coordinates, neighbours or candidates")
    if node.latitude is not None and node.range_m is None and default_range_m is None:
        raise InputError(f"{source} has no range_m; give its longest possible link in metres there, or with --range-m")


def _convert_to_local_frame(nodes: Sequence[InventoryNode], is_located: Mask) -> Floats:
    """Shift and rotate earth-centred coordinates. Unlike a map projection, that keeps distances everywhere."""
    latitudes, longitudes = np.radians([(node.latitude or 0.0, node.longitude or 0.0) for node in nodes]).T
    normals = np.stack(
        [np.cos(latitudes) * np.cos(longitudes), np.cos(latitudes) * np.sin(longitudes), np.sin(latitudes)], axis=1
    )
    radii_m = _WGS84_RADIUS_M / np.sqrt(1 - _WGS84_SQUARED_ECCENTRICITY * np.sin(latitudes) ** 2)
    points_m = normals * radii_m[:, None] * (1, 1, 1 - _WGS84_SQUARED_ECCENTRICITY)

    x, y, z = normals[is_located].mean(axis=0)
    latitude, longitude = np.arctan2(z, np.hypot(x, y)), np.arctan2(y, x)
    east = np.array([-np.sin(longitude), np.cos(longitude), 0])
    up = np.array([np.cos(latitude) * np.cos(longitude), np.cos(latitude) * np.sin(longitude), np.sin(latitude)])
    rotation = np.stack([east, np.cross(up, east), up], axis=1)
    return np.where(is_located[:, None], (points_m - points_m[is_located].mean(axis=0)) @ rotation, 0.0)
