"""The revisions and the histories of the manifest that follows another. Each keeps the nodes' keys."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition, convert_table
from sheafmesh.config.classes import check_class_replacement
from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.control.manifest import FleetManifest, FleetRevision
from sheafmesh.tasks.registry import check_horizon_changes

Histories = dict[str, EncoderHistory]

MAX_REPLACED_REVISION_COUNT = 4


def replace_stable(previous: FleetManifest, revision: FleetRevision) -> FleetManifest:
    """`fleet.toml` still holds a canary's definition, so an ordinary change must not spread that."""
    if previous.canary:
        options = " ".join(f"--group {group}" for group in previous.canary_groups)
        raise InputError(f"a rollout is open: publish with {options}, or end it with `sheafmesh rollout promote|abort`")
    previous.check_not_aborted(revision.logs)
    previous = _add_histories(previous)
    histories = _add_revision(previous.histories, revision)
    return _end_promotions(
        replace(
            previous,
            stable=revision,
            replaced=_list_replaced_revisions(previous, revision),
            histories=histories,
        )
    )


def start_canary(
    previous: FleetManifest, revision: FleetRevision, groups: Sequence[str], node_ids: Sequence[str]
) -> FleetManifest:
    """The canary's encoders count as withdrawn for all other nodes, among them those that leave its groups.

    Its encoders follow the stable revision's, and not those of the canary that it replaces, which most nodes have never
    had.
    """
    if revision == previous.stable:
        raise InputError("--group: fleet.toml is what the fleet already runs")
    previous = _add_histories(previous)
    digests = {log.digest for log in revision.logs.values()}
    return replace(
        previous,
        canary=revision,
        canary_groups=tuple(groups),
        canary_ids=tuple(node_ids),
        aborted_digests=tuple(digest for digest in previous.aborted_digests if digest not in digests),
        histories=_withdraw_revision(previous.histories, revision),
        canary_histories=_add_revision(_omit_replaced_canaries(previous, revision), revision),
    )


def promote_canary(previous: FleetManifest) -> FleetManifest:
    """Make the open canary's revision the stable one."""
    previous, digests = _add_histories(previous), _list_canary_digests(previous)
    manifest = replace(
        _close_canary(previous),
        stable=previous.canary,
        replaced=_list_replaced_revisions(previous, previous.canary or previous.stable),
        histories=previous.canary_histories,
        promoted_digests=tuple(dict.fromkeys([*previous.promoted_digests, *digests])),
        expired_promotions={
            node_id: tuple(digest for digest in expired if digest not in digests)
            for node_id, expired in previous.expired_promotions.items()
        },
    )
    return _end_promotions(manifest)


def abort_canary(previous: FleetManifest) -> FleetManifest:
    """Return the open canary's nodes to the stable revision, with their `stable_keys`."""
    previous = _add_histories(previous)
    nodes = {node_id: previous.nodes.get(node_id, {}) | keys for node_id, keys in previous.stable_keys.items()}
    aborted_digests = tuple(dict.fromkeys([*previous.aborted_digests, *_list_canary_digests(previous)]))
    return replace(
        _close_canary(previous),
        nodes=previous.nodes | nodes,
        aborted_digests=aborted_digests,
    )


def expire_promotions(manifest: FleetManifest, node_ids: Sequence[str]) -> FleetManifest:
    """Return `manifest` for nodes that gain a sensor, whose rollouts no earlier promotion covers."""
    if not (node_ids and manifest.promoted_digests):
        return manifest
    expired = manifest.expired_promotions | dict.fromkeys(node_ids, manifest.promoted_digests)
    return replace(manifest, expired_promotions=expired)


def withdraw_undelivered(manifest: FleetManifest, previous: FleetManifest, failed: FleetManifest) -> FleetManifest:
    """Return `manifest`, which follows `previous`, without the encoders that `failed` may have brought to some nodes.

    An encoder that a further change replaces is not withdrawn, unless it was a canary's.
    """
    histories = _withdraw_revision(manifest.histories, failed.canary) if failed.canary else manifest.histories
    changed = manifest.stable.list_new_logs(previous.stable)
    logs = {sensor: log for sensor, log in failed.stable.logs.items() if sensor not in changed}
    return replace(manifest, histories=_withdraw_revision(histories, replace(failed.stable, logs=logs)))


def _list_replaced_revisions(previous: FleetManifest, revision: FleetRevision) -> tuple[FleetRevision, ...]:
    """Return `replaced` for the manifest in which `revision` follows the stable one of `previous`."""
    revisions = (*previous.replaced, previous.stable)
    return tuple(item for item in revisions if revision.list_new_logs(item))[-MAX_REPLACED_REVISION_COUNT:]


def _omit_replaced_canaries(previous: FleetManifest, revision: FleetRevision) -> Histories:
    """Return `histories` for the canary `revision`, which withdraws an open canary only by restoring an encoder."""
    histories = dict(previous.histories)
    for sensor in revision.logs.keys() & histories.keys() & previous.canary_histories.keys():
        history, kept = histories[sensor], previous.canary_histories[sensor].withdrawn
        if revision.logs[sensor].digest not in history.digests:
            withdrawn = {digest: restored for digest, restored in history.withdrawn.items() if digest in kept}
            histories[sensor] = replace(history, withdrawn=withdrawn)
    return histories


def _list_canary_digests(manifest: FleetManifest) -> list[str]:
    assert manifest.canary is not None
    return [log.digest for log in manifest.canary.list_new_logs(manifest.stable).values()]


def _close_canary(manifest: FleetManifest) -> FleetManifest:
    return replace(
        manifest,
        canary=None,
        canary_groups=(),
        canary_ids=(),
        canary_histories={},
        stable_keys={},
    )


def _end_promotions(manifest: FleetManifest) -> FleetManifest:
    """A change back to a withdrawn encoder is a new rollout, also if that was once promoted."""
    kept = {digest for history in manifest.histories.values() for digest in history.digests}
    promoted = tuple(digest for digest in manifest.promoted_digests if digest in kept)
    expired = {node_id: item for node_id, item in manifest.expired_promotions.items() if set(item) & set(promoted)}
    return replace(manifest, promoted_digests=promoted, expired_promotions=expired)


def _add_histories(manifest: FleetManifest) -> FleetManifest:
    """Return a first manifest, or one of a release without histories, with what its other fields show."""
    if manifest.histories:
        return manifest
    histories = _add_revision({}, manifest.stable)
    histories = {sensor: item.withdraw_digests(manifest.aborted_digests) for sensor, item in histories.items()}
    return replace(
        manifest,
        histories=_withdraw_revision(histories, manifest.canary) if manifest.canary else histories,
        canary_histories=_add_revision(histories, manifest.canary) if manifest.canary else {},
        promoted_digests=manifest.list_promoted_digests(),
        is_promoted=False,
    )


def _add_revision(histories: Mapping[str, EncoderHistory], revision: FleetRevision) -> Histories:
    return {**histories} | {
        sensor: histories.get(sensor, EncoderHistory()).add_digests([log.digest])
        for sensor, log in revision.logs.items()
    }


def check_classes(previous: FleetManifest, revision: FleetRevision) -> None:
    """Raise `InputError` if `revision` replaces a class of a revision that nodes run, unless it has those of one."""
    earlier_tasks = [_list_tasks(item) for item in previous.list_revisions()]
    check_class_replacement(earlier_tasks, _list_tasks(revision))


def check_horizons(previous: FleetManifest, revision: FleetRevision) -> None:
    """Raise `InputError` if `revision` changes the horizons of a beam task that nodes run."""
    check_horizon_changes(map(_list_tasks, previous.list_revisions()), _list_tasks(revision))


def _list_tasks(revision: FleetRevision) -> dict[str, TaskDefinition]:
    return convert_table(revision.table["tasks"], dict[str, TaskDefinition], "manifest")


def _withdraw_revision(histories: Mapping[str, EncoderHistory], revision: FleetRevision) -> Histories:
    return {
        sensor: history.withdraw_digests([revision.logs[sensor].digest]) if sensor in revision.logs else history
        for sensor, history in histories.items()
    }
