"""The options of one shard of a cluster run."""

import math
from dataclasses import dataclass
from pathlib import Path

from sheafmesh.config import InputError, parse_address

DEFAULT_HOST_PORT = 7600
MAX_SPEED = 1000.0

Address = tuple[str, int]


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    """`hosts` is empty for a run on one machine. Node directories go under `data_root`, or else `output_directory`."""

    name: str
    output_directory: Path
    overrides: tuple[str, ...] = ()
    speed: float = 1.0
    hosts: tuple[Address, ...] = ()
    host_index: int = 0
    data_root: Path | None = None
    references_path: Path | None = None
    is_resumed: bool = False
    are_partitions_external: bool = False

    def __post_init__(self) -> None:
        if not (math.isfinite(self.speed) and 0 < self.speed <= MAX_SPEED):
            raise InputError(f"--speed {self.speed}: expected a number above 0 and at most {MAX_SPEED:g}")
        if not 0 <= self.host_index < self.host_count:
            raise InputError(f"--host-index {self.host_index}: expected 0 to {self.host_count - 1}, a --hosts index")
        if len(set(self.hosts)) < len(self.hosts):
            raise InputError("--hosts has a duplicate entry; shards on one machine need distinct ports, as host:port")

    @property
    def host_count(self) -> int:
        """The number of shards."""
        return max(len(self.hosts), 1)

    @property
    def nodes_directory(self) -> Path:
        """The directory that holds one subdirectory for each node of this shard."""
        return (self.data_root or self.output_directory).resolve() / "nodes"


def parse_hosts(text: str) -> tuple[Address, ...]:
    """Split the value of `--hosts`: comma-separated `host` or `host:port` entries."""
    entries = [entry.strip() for entry in text.split(",")]
    addresses = [entry if ":" in entry else f"{entry}:{DEFAULT_HOST_PORT}" for entry in entries]
    return tuple(parse_address(address, "--hosts entry") for address in addresses)
