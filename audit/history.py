"""The history: one JSON object per line, each with a `kind` and a wall-clock `time`.

A client operation starts at `time` and ends at `end_time`. Its `status` is the HTTP status, or null without a reply.
"""

import json
import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
HISTORY_PATTERN = "history-*.jsonl"
# A status's served and newest entry. The served one is delayed, so after a short outage it can precede the fault.
ENTRY_HASH_FIELDS = ("entry_hash", "trained_hash")


class Recorder:
    """Appends records, from any thread, to a new history file in `output_directory`."""

    def __init__(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        self.file_index = len(list(output_directory.glob(HISTORY_PATTERN)))
        self._file = (output_directory / f"history-{self.file_index}.jsonl").open("x")
        self._lock = threading.Lock()

    def write_record(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n"
        with self._lock:
            self._file.write(line)

    def sync_file(self) -> None:
        with self._lock:
            self._file.flush()
        os.fsync(self._file.fileno())


class History:
    """Records, indexed by kind and by node, in order of `time`."""

    def __init__(self, records: Iterable[Record]) -> None:
        self._index: dict[tuple[str, str | None], list[Record]] = defaultdict(list)
        for record in sorted(records, key=lambda record: record["time"]):
            self._index[record["kind"], None].append(record)
            if "node" in record:
                self._index[record["kind"], record["node"]].append(record)
        self.nodes = {record["node"]: record for record in self.get_records("node")}

    @property
    def fleet(self) -> Record:
        return self.get_records("fleet")[0]

    def get_records(self, kind: str, node_id: str | None = None) -> list[Record]:
        return self._index.get((kind, node_id), [])

    def get_replies(self, kind: str, node_id: str | None = None) -> list[Record]:
        """Return the operations that succeeded."""
        return [record for record in self.get_records(kind, node_id) if record["status"] == 200]

    def get_events(self, node_id: str, *actions: str) -> list[Record]:
        return [record for record in self.get_records("event", node_id) if record["action"] in actions]

    def format_location(self, record: Record) -> str:
        round_time = (record["time"] - self.fleet["epoch_unix_seconds"]) / self.fleet["round_seconds"]
        return f"{record.get('node', 'fleet')} at round {round_time:.2f}"


def load_history(directories: Iterable[Path]) -> History:
    """Merge the history files of `directories`. A last line without a newline is a torn write, and is dropped."""
    paths = [path for directory in directories for path in sorted(directory.glob(HISTORY_PATTERN))]
    return History(json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1])
