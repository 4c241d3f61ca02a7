"""The encoders that one sensor has had, by digest. A return to an earlier one withdraws those after it."""

from collections.abc import Iterable

from msgspec import Struct


class EncoderHistory(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`digests` led to the present encoder, which is their last. `withdrawn` maps the others to restored ones."""

    digests: tuple[str, ...] = ()
    withdrawn: dict[str, str] = {}

    def add_digests(self, digests: Iterable[str]) -> "EncoderHistory":
        """Return the history after a change to each of `digests` in turn."""
        stack, withdrawn = self.digests, dict(self.withdrawn)
        for digest in digests:
            if digest in stack:
                stack, later = stack[: stack.index(digest) + 1], stack[stack.index(digest) + 1 :]
                withdrawn |= dict.fromkeys([*later, *(key for key in withdrawn if withdrawn[key] in later)], digest)
            else:
                stack = (*stack, digest)
                withdrawn.pop(digest, None)
        return EncoderHistory(digests=stack, withdrawn=withdrawn)

    def withdraw_digests(self, digests: Iterable[str]) -> "EncoderHistory":
        """Return the history after a trial of those of `digests` that have not led to the present encoder."""
        return self.add_digests([*(digest for digest in digests if digest not in self.digests), *self.digests[-1:]])
