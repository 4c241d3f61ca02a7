"""The entry that a holder's commit serves while its heads are still being fitted to a later one.

A pass through a large encoder can take many rounds (`model/pending_fit.py`). Each of those rounds commits the earlier
heads with the index of their entry. The stored chain reaches back to that entry, so the disk needs no copy of weights.

Invariant: the kept entry is an ancestor of the active one, and never precedes the entry of the last commit.
"""

from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import Entry, EntryId
from sheafmesh.sync.log.served import ServedState, join_chains


class KeptEntry:
    """`state` is what the next commit stores. It has no replay, since the node's model holds the weights."""

    def __init__(self, stored: ServedState) -> None:
        self.state = stored
        self._chains = [stored.chain]  # One from each snapshot since that of `state`, oldest first.

    def can_serve(self, active: ServedState, entry_id: EntryId) -> bool:
        """Return whether the job that has computed `active` may commit that entry. Runs on the worker thread."""
        return self._find_entry(self._extend_chains(active), active, entry_id) is not None

    def select_entry(self, active: ServedState, entry_id: EntryId | None) -> None:
        """Serve the entry of `active`, or the earlier `entry_id` for which `can_serve` holds."""
        if entry_id is None:
            self.state, self._chains = ServedState(active.chain, active.entry), [active.chain]
            return
        chains = self._extend_chains(active)
        found = self._find_entry(chains, active, entry_id)
        assert found is not None
        self.state, self._chains = ServedState(chains[found[0]], found[1]), chains[found[0] :]

    def _extend_chains(self, active: ServedState) -> list[Chain]:
        """Return the earlier chains that lead to that of `active`, each up to its tip, and then that one."""
        joined = (join_chains(chain, active.chain) for chain in self._chains)
        return [*(chain for chain in joined if chain is not active.chain), active.chain]

    def _find_entry(self, chains: list[Chain], active: ServedState, entry_id: EntryId) -> tuple[int, Entry] | None:
        """Return the index of the shortest of `chains` that has the entry, and the entry."""
        if not self.state.entry.index <= entry_id[2] <= active.entry.index:
            return None
        for index, chain in reversed(list(enumerate(chains))):
            if entry_id[2] >= chain.base.index:
                entry = chain.entries[entry_id[2] - chain.base.index]
                return (index, entry) if entry.id == entry_id else None
        return None
