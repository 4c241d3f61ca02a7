"""A plan's report as text for a terminal."""

from collections.abc import Sequence

from sheafmesh.planning.report import PlanReport, SinglePoint
from sheafmesh.planning.suggestions import SuggestedLink
from sheafmesh.planning.timing import PARTITION_ROUNDS

_MAX_LISTED_COUNT = 5
_SENSOR_HEADINGS = ("holders", "islands", "largest", "lone", "unconnected", "mean hops", "entry, s", "return, s")


def format_report(report: PlanReport) -> str:
    """Return the report's lines. Long lists are cut; `--json` has them whole."""
    depth, budget, heal = report.depth, report.budget, report.heal
    lines = [
        f"Sites: {report.site_count:,}, of which mobile: {report.mobile_count:,}. "
        f"Links: {report.link_count:,}, of which new: {report.new_link_count:,}.",
        _format_components(report.unconnected_ids),
        f"Depth: {depth.mean_hops} hops on average and at most {depth.max_hops}, from {depth.centre_id}. "
        f"Diameter: {depth.diameter_hops} hops.",
        _format_single_points("Sites", report.cut_sites),
        _format_single_points("Links", report.cut_links),
        f"Budget: {budget.budget_bytes:,} bytes a round. Links that it allows a site: {budget.link_limit}. "
        f"{budget.busiest_id} has the most ({budget.busiest_link_count}), and needs {budget.required_bytes:,}.",
    ]
    if slow_ids := budget.slow_uplink_ids:
        lines.append(f"Uplinks below the budget, which shrink all entries ({len(slow_ids):,}): {_join(slow_ids)}.")
    lines.append(
        f"Heal: about {heal.expected_rounds} rounds after a partition of {PARTITION_ROUNDS}, and at most "
        f"{heal.bound_rounds} ({heal.bound_seconds:g} s) after any. "
        f"A snapshot of all {report.parameter_count:,} parameters takes {heal.snapshot_seconds:g} s of budget."
    )
    lines += ["", *_format_sensors(report)]
    if report.suggested_links:
        lines += ["", "Further links that would help most, each with those above it:"]
        lines += map(_format_suggestion, report.suggested_links)
    return "\n".join(lines)


def _join(items: Sequence[str]) -> str:
    return ", ".join([*items[:_MAX_LISTED_COUNT], *["and others"] * (len(items) > _MAX_LISTED_COUNT)])


def _format_components(components: list[list[str]]) -> str:
    if not components:
        return "All stationary sites are connected."
    descriptions = [ids[0] if len(ids) == 1 else f"{ids[0]} and {len(ids) - 1:,} more" for ids in components]
    return (
        f"NOT CONNECTED to the rest, and training apart: {sum(map(len, components)):,} of the sites. "
        f"Their groups ({len(components):,}): {_join(descriptions)}."
    )


def _format_single_points(kind: str, points: list[SinglePoint]) -> str:
    descriptions = [f"{' - '.join(point.ids)} (cuts off {point.cut_off_count:,})" for point in points]
    return f"{kind} that are single points of failure ({len(points):,}): {_join(descriptions) or 'none'}."


def _format_sensors(report: PlanReport) -> list[str]:
    rows: list[tuple[str, ...]] = [("sensor", *_SENSOR_HEADINGS)]
    for name, sensor in report.sensors.items():
        counts = (
            sensor.holder_count,
            sensor.island_count,
            sensor.largest_island_size,
            sensor.lone_holder_count,
            sensor.unconnected_holder_count,
        )
        figures = sensor.mean_hops, sensor.entry_seconds, sensor.return_seconds
        rows.append((name, *(f"{count:,}" for count in counts), *(f"{figure:.1f}" for figure in figures)))
    name_width, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return ["  ".join([name.ljust(name_width), *map(str.rjust, cells, widths)]) for name, *cells in rows]


def _format_suggestion(link: SuggestedLink) -> str:
    sites = "1 site" if link.site_count == 1 else f"{link.site_count:,} sites"
    effects = {
        "connect": f"connects {sites}",
        "bypass": f"keeps {sites} connected if {link.bypassed_id} fails",
        "shorten": f"shortens the paths of {sites}, and the mean depth by {link.saved_hops} hops",
    }
    return f"  {' - '.join(link.ids)} ({link.length_m:,} m) {effects[link.purpose]}."
