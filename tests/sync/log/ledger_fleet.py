"""A branch that advances in lockstep on the surveys of real deletion trackers, without weights or links."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import DeletionSet
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.log.retraining import advance_branch


class LedgerFleet:
    def __init__(self):
        self.tip, self.order, self._records = EntryFields(origin=0), BranchOrder(), {}

    def survey_holder(self, index, label_count, withdrawn_count):
        """Return a holder's survey. Its tracker restarts from its durable record for each update."""
        records = self._records.setdefault(index, {})
        tracker = DeletionTracker("radar", f"node-{index}", records, DeletionSet())
        update = EncoderUpdate(np.zeros(1, np.float32), label_count, withdrawn_count=withdrawn_count)
        summary = tracker.record_update(update, LabelSummary.from_update(update), self.tip, False, self.tip.round)
        records |= tracker.take_records()
        return summary

    def run_steps(self, step_count, *holders):
        """Each of `holders`, which are the first ones, is its label count and its withdrawn count."""
        for _ in range(step_count):
            survey, entry_round = LabelSummary(), self.tip.round + 1
            for index, counts in enumerate(holders):
                survey = survey.merge(self.survey_holder(index, *counts))
            progress, ledger = advance_branch(self.tip, survey, survey.holder_weight, self.order.deletions, entry_round)
            self.tip = replace(self.tip, round=entry_round, support=entry_round, progress=progress, ledger=ledger)
        return self.tip.progress

    def compute_key(self, fields):
        return self.order.compute_key(Entry.create(fields).summary)
