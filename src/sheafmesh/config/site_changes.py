"""Declared changes of a node's site."""

import secrets
from collections.abc import Collection
from typing import Annotated, Literal

from msgspec import Meta

from sheafmesh.config.schema import Name, Section
from sheafmesh.config.tables import InputError

MAX_SITE_CHANGE_COUNT = 256  # For one node.
MAX_CLOCK_LEAD_SECONDS = 60.0  # Of a client's clock over the node's.
UNIT_FACTOR_RANGE = (1e-12, 1e12)

# "dismissal" declares that no antenna has moved up to its time, which ends a suspicion.
SiteChangeKind = Literal["antenna", "unit", "dismissal"]
UnitFactor = Annotated[float, Meta(ge=UNIT_FACTOR_RANGE[0], le=UNIT_FACTOR_RANGE[1])]


class SiteChange(Section, frozen=True, kw_only=True, omit_defaults=True):
    """The antenna moved, or the unit of `sensor` changed, at the Unix second `time`.

    `factor` is a reading in the new unit over the same reading in the previous one. None has it estimated.
    """

    id: Name
    kind: SiteChangeKind
    time: Annotated[float, Meta(ge=0, le=2**40)]
    sensor: Name | None = None
    factor: UnitFactor | None = None

    def __post_init__(self) -> None:
        if self.kind == "unit" and self.sensor is None:
            raise ValueError("kind = 'unit' needs a sensor")
        for key, value in (("sensor", self.sensor), ("factor", self.factor)):
            if self.kind != "unit" and value is not None:
                raise ValueError(f"kind = {self.kind!r} takes no {key}, but {key} = {value!r}")

    def verify_time(self, unix_time: float) -> None:
        """Raise `InputError` if the change is later than `unix_time`, which is now."""
        if self.time > unix_time + MAX_CLOCK_LEAD_SECONDS:
            raise InputError(f"time = {self.time:.0f} is in the future; declare a change once it has happened")

    def verify_sensor(self, sensors: Collection[str]) -> None:
        """Raise `InputError` if the change concerns a sensor that is not in `sensors`."""
        if self.sensor is not None and self.sensor not in sensors:
            raise InputError(f"sensor = {self.sensor!r}: expected one of {', '.join(sensors)}")


def create_change_id(kind: str) -> str:
    """Return a random id for a declaration of `kind`."""
    return f"{kind}-{secrets.token_hex(4)}"
