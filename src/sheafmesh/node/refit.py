"""Refits a checkpoint's mixture to the stored samples without a running node. Its encoders and weights stay."""

from collections.abc import Mapping, Sequence

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.mixture.records import decode_selection, get_slot_keys
from sheafmesh.mixture.selection import Origin, Slot, Source, build_mixture
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.progress import AVERAGED_ROUND_COUNT
from sheafmesh.model.state import ModelState, TrainingPlan, TrainingResult
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.local_model import LabelCoupler, SharedRound
from sheafmesh.node.saved_model import SavedModel, decode_whole_slot_model
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import Checkpoint, SampleBatch


def refit_mixture(
    config: NodeConfig,
    stored: Checkpoint,
    model: ModelState,
    samples: SampleBatch,
    site_changes: Sequence[LocatedChange] = (),
) -> ModelState:
    """Return `model`, which is the unpinned one of `stored`, with heads that hold nothing but `samples`."""
    digests = compute_encoder_digests(config.fleet)
    records = checkpoint.convert_records(config, digests, stored)
    selection, buffer = decode_selection(records), _load_buffer(config, records, samples)
    buffer.set_site_changes(site_changes)
    shared = SharedRound(
        stored.round, TrainingResult(model, {}, None), {}, TrainingPlan(), buffer, LabelCoupler({}), b""
    )

    def refit_heads(slot: Slot, saved: SavedModel, sheaf_state: bytes) -> ModelState:
        frozen = FrozenModel(config, 0, slot, saved, sheaf_state)
        for _ in range(AVERAGED_ROUND_COUNT):  # The stepped weights start anew, and settle in as many rounds.
            frozen.fit_heads(shared, None)
        return frozen.result.model

    slots = {
        key: refit_heads(slot, decode_whole_slot_model(records, key), records[get_slot_keys(key).sheaf])
        for key, slot in selection.slots.items()
        if slot.has_weight
    }
    if selection.has_current_model:
        slot = Slot(round=stored.round, origin=Origin.DISCONTINUITY, digests={}, evidence=selection.evidence)
        saved = SavedModel.create(
            stored.round, describe_model(config, digests), ModelState(model.encoders, model.private)
        )
        model = refit_heads(slot, saved, records[SHEAF_RECORD] if selection.trained_source is Source.SHARED else b"")
    return build_mixture(selection, model, slots)


def _load_buffer(config: NodeConfig, records: Mapping[str, bytes], samples: SampleBatch) -> SampleBuffer:
    held_out = HeldOutState.decode_record(records.get(HELD_OUT_RECORD))
    buffer = SampleBuffer(config, held_out, plan_memory(config).buffer_row_count)
    buffer.add_samples(samples)
    return buffer
