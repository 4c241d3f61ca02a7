"""The engines by their `encoder.sync` value."""

from sheafmesh.sync.engine import SyncEngine
from sheafmesh.sync.gossip.engine import GossipEngine
from sheafmesh.sync.solo import SoloEngine

ENGINES: dict[str, type[SyncEngine]] = {"gossip": GossipEngine, "none": SoloEngine}
