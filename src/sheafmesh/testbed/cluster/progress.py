"""What the launcher shows while a shard runs: `nodes.json`, and a live panel or else a line every few rounds."""

import math
from typing import Self

import msgspec
import numpy as np
from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.text import Text

from sheafmesh.storage.files import replace_file
from sheafmesh.testbed.cluster.session import NODE_LIST_FILENAME
from sheafmesh.testbed.cluster.shard import Shard

LINE_INTERVAL_ROUNDS = 5
MAX_DRAWN_NODE_COUNT = 240
BAR_WIDTH = 60


class NodeList:
    """Keeps `nodes.json` current. It first appears once the nodes that boot with the fleet have process ids."""

    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._indices = list(shard.http_ports)
        self._process_ids: list[int] | None = None
        plan, time = shard.deployment.plan, max(shard.get_time(), 0.0)
        self._booting_indices = [index for index in self._indices if plan.get_restart_time(index, time - 1) <= time]

    def update_file(self) -> None:
        """Replace the file atomically if a process id has changed. `pid` is null while a node is down."""
        shard = self._shard
        process_ids = shard.table["process_id"][self._indices].tolist()
        is_booted = shard.table["start_count"][self._booting_indices].all()
        if process_ids == self._process_ids or not is_booted:
            return
        self._process_ids = process_ids
        nodes = [shard.deployment.city.nodes[index] for index in self._indices]
        entries = [
            {
                "id": node.id,
                "group": node.group.name,
                "area": None if node.group.is_bus else node.area,
                "pid": process_id or None,
                "url": shard.get_url(node.index),
                "data_directory": str(shard.get_data_directory(node.index)),
                "sensors": node.sensors,
                "tasks": node.tasks,
            }
            for node, process_id in zip(nodes, process_ids, strict=True)
        ]
        content = msgspec.json.format(msgspec.json.encode(entries))
        replace_file(shard.options.output_directory / NODE_LIST_FILENAME, content)


class ProgressDisplay:
    """Shows the nodes' own reports. Scores are computed from checkpoints, in the report."""

    def __init__(self, shard: Shard, console: Console) -> None:
        self._shard = shard
        self._indices = list(shard.http_ports)
        self._console = console
        self._live = Live(console=console, auto_refresh=False, redirect_stdout=False, redirect_stderr=False)
        self._printed_state: tuple[int, str] | None = None

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._live.stop()

    def update_display(self) -> None:
        """Redraw the panel, or print a line when a few rounds have passed or the active events have changed."""
        scenario = self._shard.deployment.scenario
        time = min(self._shard.get_time(), scenario.round_count)
        heading = f"round {math.floor(time)}/{scenario.round_count}" if time >= 0 else "starting"
        active_events = [event for event in scenario.events if event.start_time <= time < event.end_time]
        events = "; ".join(f"{event.kind}: {', '.join(event.targets) or 'all'}" for event in active_events)
        if self._console.is_terminal:
            seconds = self._shard.get_delay_seconds(scenario.round_count)
            panel = Group(
                Text.assemble((heading, "bold"), f"  {seconds:.0f} s left  ", (events, "yellow")),
                ProgressBar(scenario.round_count, max(time, 0), BAR_WIDTH),
                self._draw_nodes(),
                Text(self._summarize_nodes()),
            )
            self._live.update(panel, refresh=True)
        elif (state := (max(math.floor(time / LINE_INTERVAL_ROUNDS), -1), events)) != self._printed_state:
            self._printed_state = state
            line = f"{heading}: {self._summarize_nodes()}" + (f" [{events}]" if events else "")
            self._console.print(Text(line), soft_wrap=True)

    def _summarize_nodes(self) -> str:
        rows = self._shard.table[self._indices]
        ready = rows[rows["is_ready"]]
        summary = f"{np.count_nonzero(rows['process_id'])}/{len(rows)} up, {len(ready)} serving"
        if not len(ready):
            return summary
        return (
            f"{summary}, {ready['is_in_sync'].sum()} in sync, busiest "
            f"{ready['window_bytes'].max():,}/{self._shard.deployment.scenario.budget_bytes:,} bytes"
        )

    def _draw_nodes(self) -> Text:
        text = Text("\n")
        for row in self._shard.table[self._indices[:MAX_DRAWN_NODE_COUNT]]:
            if not row["process_id"]:
                text.append("x", "red")
            else:
                text.append(*(("#", "green") if row["is_ready"] and row["is_in_sync"] else ("o", "yellow")))
        return text.append("  (# in sync, o starting or catching up, x down)", "dim")
