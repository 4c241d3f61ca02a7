"""The tables of `fleet.toml` and `node.toml`, with their types and defaults."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from sheafmesh.config.encoder_history import EncoderHistory

FLEET_FORMAT_VERSION = 6  # It differs from 5 only in `EncodingRules.compresses_state`.
MIN_FLEET_FORMAT_VERSION = 5  # `migrations` converts an earlier version to this one.
# As the first size of an `input_shape`: each reading has its own number of points or time steps.
VARIABLE_LENGTH = -1
DEFAULT_GUEST_LINK_COUNT = 4
DEFAULT_IDENTITY_FILE = "identity.key"
MIN_FILE_BUDGET_BYTES = 4000
# How long a promotion waits for the new encoders to catch up, before it is refused.
PROMOTION_WAIT_ROUNDS = 14

PositiveInt = Annotated[int, Meta(gt=0)]
PositiveFloat = Annotated[float, Meta(gt=0)]
ExampleLength = Annotated[int, Meta(gt=0, le=2**20)]
BufferStorage = Literal["shared", "shared_logarithm", "reset", "cache", "constant"]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}\Z")]
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,47}\Z")]


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An immutable configuration table that refuses unknown keys."""


class EncodingRules(Section, frozen=True, kw_only=True, omit_defaults=True):
    """How an encoder's module becomes a weight vector. Only `InheritedEncoder` changes all but the last."""

    has_portable_sampling: bool = True
    # Whether NumPy's and Python's generators start each build from their state after the factory's import.
    uses_import_seed: bool = False
    discarded_draws: tuple[str, ...] = ()  # Zero weights for which values are drawn before `reinitialized_weights`.
    allows_factorization: bool = True
    has_step_scales: bool = True
    fine_tuning_scale: PositiveFloat | None = None  # None is that of `model/parameters.py`.
    unused_slots: tuple[str, ...] = ()  # Shared buffers that no update changes.
    rounds_frames: bool = False
    compresses_state: bool = False  # From `format_version` 6 on; see `model.layout.compress_state`.


class InheritedEncoder(Section, frozen=True, kw_only=True, omit_defaults=True):
    """Continues the log `log_digest` of an earlier release, for as long as the manifest has `manifest_digest`."""

    log_digest: Digest
    manifest_digest: Digest
    rules: EncodingRules = EncodingRules()
    replaces_stored_scaling: bool = False  # The declared scaling also applies on a node that has chosen another.
    earlier_logs: tuple["InheritedEncoder", ...] = ()  # Of replaced definitions, which an edit may restore.


class InputScaling(Section, frozen=True, kw_only=True):
    """What a node does to a sensor's readings before the encoder gets them."""

    is_normalized: bool
    raw_columns: tuple[int, ...]
    scale: float


class EncoderDefinition(Section, frozen=True, kw_only=True):
    """One sensor's encoder: `factory(input_shape, embedding_size, **arguments)` returns an `nn.Module`.

    A declaration that is None has its documented default, unless a probe of `model/declarations.py` refuses that.
    """

    input_shape: tuple[int, ...]
    factory: str = "sheafmesh.model.encoders:build_mlp_encoder"
    arguments: dict[str, Any] = {}
    pretrained_weights: str | None = None
    normalization: Literal["auto", "none"] | None = None
    raw_columns: tuple[Annotated[int, Meta(ge=0)], ...] | None = None
    input_scale: Annotated[float, Meta(ge=1e-24, le=1e24)] | None = None
    pretrained_modules: tuple[str, ...] | None = None
    reinitialized_weights: tuple[str, ...] | None = None
    buffers: dict[str, BufferStorage] | None = None
    example_length: ExampleLength | None = None
    inherited: InheritedEncoder | None = None  # Only `sheafmesh upgrade` writes it.

    def list_inherited_logs(self) -> tuple[InheritedEncoder, ...]:
        """Return the logs of earlier releases, of which the encoder continues the one with its manifest, if any."""
        return (self.inherited, *self.inherited.earlier_logs) if self.inherited else ()

    def has_default_normalization(self) -> bool:
        """Return whether the readings are normalised although no key says so."""
        return self.normalization is None and self.pretrained_weights is None and not self.raw_columns

    def get_scaling(self) -> InputScaling:
        """Return the declared scaling. Pretrained weights expect raw readings by default."""
        return InputScaling(
            is_normalized=self.normalization == "auto" if self.normalization else self.pretrained_weights is None,
            raw_columns=tuple(sorted(self.raw_columns or ())),
            scale=float(self.input_scale or 1),
        )


class AdapterDefinition(Section, frozen=True, kw_only=True):
    """A node's own format of a sensor: `factory(input_shape, encoder_input_shape, **arguments)` converts it."""

    input_shape: tuple[int, ...]
    factory: str = "sheafmesh.data.adapters:build_resizing_adapter"
    arguments: dict[str, Any] = {}
    example_length: ExampleLength | None = None


class TaskDefinition(Section, frozen=True, kw_only=True):
    """One task: `factory(**arguments)` returns a `Task`.

    `factory` is `module:function` or the name of a built-in task. By default it is the task's own name.
    """

    factory: str | None = None
    arguments: dict[str, Any] = {}


class RelayedLog(Section, frozen=True, kw_only=True):
    """All that a node must know of an encoder whose log it only relays: its digest, and the shapes of its matrices."""

    digest: Digest
    layout: tuple[tuple[PositiveInt, PositiveInt], ...]


class FleetDefinition(Section, frozen=True, kw_only=True):
    """What all nodes of a fleet have in common."""

    # A definition of an earlier version builds no encoder until `migrations` has converted it.
    format_version: Annotated[int, Meta(ge=1, le=FLEET_FORMAT_VERSION)] = FLEET_FORMAT_VERSION
    name: Name
    authority_key: str
    revoked_keys: tuple[str, ...] = ()
    epoch_unix_seconds: float
    round_seconds: PositiveFloat = 10.0
    budget_bytes: PositiveInt = 32_000
    # Bytes per round for published weights files, beside `budget_bytes`. With None, they take what training leaves.
    file_budget_bytes: Annotated[int, Meta(ge=MIN_FILE_BUDGET_BYTES)] | None = None
    max_stale_rounds: PositiveInt = 4
    disagreement_threshold: PositiveFloat = 0.05
    seed: Annotated[int, Meta(ge=0)] = 0
    embedding_size: PositiveInt = 48
    encoders: dict[Name, EncoderDefinition]
    tasks: dict[Name, TaskDefinition] = field(
        default_factory=lambda: {"beam": TaskDefinition(), "blockage": TaskDefinition()}
    )
    # The default of each node's `settings`, key by key.
    settings: dict[str, dict[str, Any]] | None = None
    # Not for operators: the logs that the node relays without building their encoders.
    relayed_logs: dict[str, RelayedLog] | None = None


class EncoderSettings(Section, frozen=True, kw_only=True):
    """Encoder agreement."""

    sync: Literal["log", "gossip", "none"] = "log"
    # "off" contributes every update without noise. A fleet in which no node has 70 samples then gains 7 points, but a
    # neighbour can reconstruct the node's readings: use it only among trusted peers. See journal/reading-privacy.md.
    privacy: Literal["budget", "off"] = "budget"
    # Whether a node with two or more CNNs trains them on the readings of its requests. That gains under 1 point, and
    # lets clients influence the shared encoders: use it with few labels and trusted clients (journal/cross-sensor.md).
    trains_on_requests: bool = False
    # "immediate" serves a new encoder without a comparison, and so starts with its untrained accuracy. Use it when the
    # previous encoder can no longer be built. See journal/rollout.md.
    rollout: Literal["compared", "immediate"] = "compared"


class SheafSettings(Section, frozen=True, kw_only=True):
    """Coupling of heads."""

    # "frozen" (maps never learned) and "gradient" (the published update) are baselines: they gain less, and neither
    # keeps a head private. See journal/sheaf-sections.md.
    mode: Literal["procrustes", "frozen", "gradient", "off"] = "procrustes"


class StorageSettings(Section, frozen=True, kw_only=True):
    """The limits on the samples on disk and in memory."""

    sample_limit_bytes: PositiveInt = 256 * 2**20
    # "evict_oldest" lets a node ingest forever. It is off because it deletes acknowledged samples (each response
    # counts them); turn it on where samples stream in and old ones lose their value. See journal/storage.md.
    sample_overflow: Literal["refuse", "evict_oldest"] = "refuse"
    buffer_limit_bytes: PositiveInt = 256 * 2**20


class ComputeSettings(Section, frozen=True, kw_only=True):
    """Where the encoders train, and the resources of the node."""

    device: Annotated[str, Meta(pattern=r"^(cpu|cuda(:[1-9]?[0-9])?)\Z")] = "cpu"
    # More threads shorten the passes of a large CNN, but take cores from the predictions, and small encoders gain
    # nothing. Raise it on a host with spare cores. See journal/devices.md.
    thread_count: Annotated[int, Meta(ge=1, le=256)] = 1
    # For the node's three processes together. None is the limit of its cgroup or its machine (`model/memory_plan.py`).
    memory_limit_bytes: PositiveInt | None = None


class Settings(Section, frozen=True, kw_only=True):
    """The values that `--set KEY=VALUE` overrides."""

    encoder: EncoderSettings = field(default_factory=EncoderSettings)
    sheaf: SheafSettings = field(default_factory=SheafSettings)
    storage: StorageSettings = field(default_factory=StorageSettings)
    compute: ComputeSettings = field(default_factory=ComputeSettings)


class Peer(Section, frozen=True, kw_only=True):
    """A neighbour and its UDP address, as `host:port`."""

    id: Name
    address: str


class TlsFiles(Section, frozen=True, kw_only=True):
    """The PEM files with which the HTTP API serves TLS."""

    certificate_file: str
    key_file: str


class NodeConfig(Section, frozen=True, kw_only=True):
    """One node."""

    id: Name
    fleet: FleetDefinition
    sensors: tuple[Name, ...]
    tasks: tuple[Name, ...]
    beam_count: PositiveInt = 32
    uplink_kbps: PositiveFloat = 500.0
    # The inventory's columns, by which the fleet's summary divides the results.
    group: str | None = None
    area: str | None = None
    peers: tuple[Peer, ...] = ()
    candidates: tuple[Peer, ...] = ()
    # Whether the node moves. None means that it does if it has `candidates`.
    is_mobile: bool | None = None
    max_candidate_links: PositiveInt = 3
    # None is `DEFAULT_GUEST_LINK_COUNT`. A node that sets it expects guests, and waits for them when it catches up.
    max_guest_links: Annotated[int, Meta(ge=0)] | None = None
    # Peers whose labels come from this node's own antenna array. The sheaf then pulls harder on the beam head.
    # They receive what any peer does (journal/sheaf-sections.md).
    shared_antenna_peer_ids: tuple[Name, ...] = ()
    listen_address: str = "127.0.0.1:7400"
    http_address: str = "127.0.0.1:8000"
    grpc_address: str | None = None  # The inference protocol over gRPC. It needs the extra `grpc`.
    data_directory: str = "data"
    identity_file: str = DEFAULT_IDENTITY_FILE
    token_file: str | None = None
    # Labelled samples that never train. They give the status's scores and decide which model serves.
    validation_file: str | None = None
    tls: TlsFiles | None = None
    adapters: dict[Name, AdapterDefinition] = {}
    settings: Settings = field(default_factory=Settings)
    # Not a key of `node.toml`: the replaced definitions, oldest first, from the files beside it.
    earlier_fleets: tuple[FleetDefinition, ...] = ()
    # Not a key of `node.toml`: the number of the first `earlier_fleets` that are the manifest's, and have no file.
    published_fleet_count: int = 0
    # Not a key of `node.toml`: the encoders that the node has served and then replaced, from `identity.key.served`.
    served_digests: tuple[str, ...] = ()
    # Not a key of `node.toml`: what the applied manifest says about each of the node's sensors.
    encoder_histories: dict[str, EncoderHistory] | None = None
    # Not a key of `node.toml`: the `settings` of the node's own file, if a manifest replaces them.
    replaced_settings: dict[str, Any] | None = None

    def omit_published_fleets(self) -> "NodeConfig":
        """Return this with only those of `earlier_fleets` whose order is that of the node's own past."""
        return replace(self, earlier_fleets=self.earlier_fleets[self.published_fleet_count :], published_fleet_count=0)

    def get_input_shape(self, sensor: str) -> tuple[int, ...]:
        """Return the shape of one reading of `sensor` on this node."""
        return (self.adapters.get(sensor) or self.fleet.encoders[sensor]).input_shape
