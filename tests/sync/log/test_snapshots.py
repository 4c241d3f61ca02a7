"""A whole node's snapshot download, with its blocks on disk."""

from dataclasses import replace

from sheafmesh.mesh.blobs import BLOCK_BYTES
from sheafmesh.mesh.transfer import TRANSFER
from sheafmesh.runtime.daemon.blob_directory import BlobDirectory
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.messages import TransferMessage
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import count_events, get_encoder_statuses, run_round


def test_download_continues_after_a_kill_and_its_blocks_are_deleted_later(tmp_path, sent_messages):
    simulation = create_star(2, {"hidden_sizes": [200, 200]})
    source, host = simulation.hosts.values()
    store_site_samples(source, 450)
    run_round(simulation, 25)
    host.replace_disk()
    host.snapshot_store = BlobDirectory(tmp_path)
    host.start_process()
    while sum(path.stat().st_size for path in tmp_path.iterdir()) < 12 * BLOCK_BYTES and simulation.time < 40:
        simulation.run_until(simulation.time + 0.001)
    (blob,) = (stream.blob for stream in host.node.log_engine.snapshots.streams.values())
    assert 12 <= blob.stored_count < blob.info.block_count
    assert host.get_status().encoders["radar"].snapshot_fraction == blob.stored_count / blob.info.block_count

    host.kill_process()
    simulation.run_until(simulation.time + 0.5)
    host.start_process()
    simulation.run_until(simulation.time + 0.9)  # The source's open request drains while the node is silent.
    sent_messages.clear()
    run_round(simulation, int(simulation.time) + 5)

    sizes = [len(message.payload) for _, message in sent_messages if isinstance(message, TransferMessage)]
    assert sum(size > BLOCK_BYTES for size in sizes) <= blob.info.block_count - blob.stored_count
    assert count_events(simulation, "snapshot_downloads") == 1
    assert (
        len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation, "radar").values()})
        == 1
    )

    source.kill_process()
    run_round(simulation, int(simulation.time) + 2 * TRANSFER.cache_lifetime_rounds)
    assert not any(tmp_path.iterdir())


def test_wiped_holder_soon_fetches_the_snapshot_if_its_restarted_peer_lacks_the_earlier_entries(
    monkeypatch, random_updates
):
    """A replay from genesis has fewer bytes than the snapshot, which takes over 30 rounds of the budget."""
    monkeypatch.setattr(builder, "CATCH_UP", replace(builder.CATCH_UP, max_snapshot_interval=12))
    simulation = create_star(2, {"hidden_sizes": [1000, 1000]}, budget_bytes=16_000)
    source, host = simulation.hosts.values()
    run_round(simulation, 17)
    host.kill_process()
    source.restart_process()
    run_round(simulation, 22)
    host.replace_disk()
    host.start_process()

    run_round(simulation, 34)

    assert host.get_status().encoders["radar"].snapshot_fraction > 0
