"""A branch that advances in lockstep on the surveys of real deletion trackers, without weights or links."""

from functools import reduce
from math import inf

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
        self.tip, self.order, self.records = EntryFields(origin=0), BranchOrder(), {}

    def survey_holder(self, index, label_count, withdrawn_count, snr=inf):
        """Return a holder's survey. Its tracker restarts from its durable record for each update."""
        records = self.records.setdefault(index, {})
        tracker = DeletionTracker("radar", f"node-{index}", records, DeletionSet())
        update = EncoderUpdate(np.zeros(1, np.float32), label_count, withdrawn_count=withdrawn_count)
        summary = LabelSummary.from_update(update, snr, has_contributed=True)
        summary = tracker.record_update(update, summary, self.tip, False, self.tip.round)
        records |= tracker.take_records()
        return summary

    def survey_holders(self, *holders):
        """Each of `holders`, which are the first ones, has the further arguments of `survey_holder`."""
        surveys = (self.survey_holder(index, *arguments) for index, arguments in enumerate(holders))
        return reduce(LabelSummary.merge, surveys, LabelSummary())

    def append_entry(self, survey, weight):
        entry_round = self.tip.round + 1
        progress, ledger = advance_branch(self.tip, survey, weight, self.order.deletions, entry_round)
        self.tip = replace(self.tip, round=entry_round, support=entry_round, progress=progress, ledger=ledger)

    def run_steps(self, step_count, *holders):
        for _ in range(step_count):
            survey = self.survey_holders(*holders)
            self.append_entry(survey, survey.holder_weight)
        return self.tip.progress

    def compute_key(self, fields):
        return self.order.compute_key(Entry.create(fields).summary)
