"""Definitions that select the layout under which an earlier version stored an encoder's weights.

They encode as a plain `EncoderDefinition`, so only a stored model's digest tells which one applies.
"""

from sheafmesh.config import EncoderDefinition


class EmptySlotDefinition(EncoderDefinition, frozen=True, kw_only=True):
    """Up to release 0.3.0, a tensor without values had a slot."""


class CachelessDefinition(EncoderDefinition, frozen=True, kw_only=True):
    """Between releases 0.3.0 and 0.4.0, a buffer that training reshapes had no slot."""


DEFINITION_TYPES = (EncoderDefinition, EmptySlotDefinition, CachelessDefinition)
