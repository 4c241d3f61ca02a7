"""The holders of a log compare their encoders' constants, also through a relay."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.model import encoders
from sheafmesh.node import definition
from sheafmesh.node.checkpoint import SERVING_RECORD, ServingState
from sheafmesh.storage.types import Checkpoint
from sheafmesh.sync.log.builder import EntryBuilder
from tests.model.test_constants import ProjectingEncoder
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, create_line


class FlatProjectingEncoder(ProjectingEncoder):
    def __init__(self, input_shape, embedding_size):
        super().__init__((input_shape[0] * input_shape[1],), embedding_size, "buffer")

    def forward(self, readings):
        return super().forward(readings.flatten(1))


def create_fleet(sample_count):
    """The first and the last node hold the radar log."""
    simulation = create_line(["radar", "position", "radar"], sample_count=sample_count)
    deployment = simulation.deployment
    fields = {"factory": f"{__name__}:FlatProjectingEncoder", "arguments": {}, "normalization": "auto"}
    radar = replace(deployment.fleet.encoders["radar"], **fields)
    deployment.fleet = replace(deployment.fleet, encoders=deployment.fleet.encoders | {"radar": radar})
    for host in simulation.hosts.values():
        host.replace_disk()
        host.start_process()
    return simulation


@pytest.fixture
def simulation():
    """The fleet has run for 10 rounds."""
    simulation = create_fleet(200)
    simulation.run_until(10.5)
    yield simulation
    encoders._build_prototype.cache_clear()


def start_with_constants(host, monkeypatch, **attributes):
    """Only the fingerprint that the node takes at its start differs, since all hosts share one cache of modules."""
    with monkeypatch.context() as patch:
        for name, value in attributes.items():
            patch.setattr(ProjectingEncoder, name, value)
        encoders._build_prototype.cache_clear()
        host.start_process()
    encoders._build_prototype.cache_clear()


def list_sync_flags(simulation):
    return [simulation.hosts[index].get_status().encoders["radar"].is_in_sync for index in (0, 2)]


def test_wiped_node_with_other_constants_stops_before_it_serves(simulation, monkeypatch):
    host = simulation.hosts[2]
    host.replace_disk()
    start_with_constants(host, monkeypatch, skipped_draw_count=1)

    with pytest.raises(InputError, match="other frozen weights or constants under PyTorch"):
        while simulation.time < 20:
            simulation.run_until(simulation.time + 0.1)
            assert host.node.served is None

    host.kill_process()
    start_with_constants(host, monkeypatch, rounding_error=1e-6)
    simulation.run_until(23.9)
    assert list_sync_flags(simulation) == [True, True]


def test_established_holders_with_other_constants_keep_running_and_are_not_in_sync(simulation, monkeypatch, caplog):
    host = simulation.hosts[2]
    host.kill_process()
    monkeypatch.setattr(definition, "verify_constants", lambda *_: None)  # Release 0.5.0 stored no fingerprints.
    start_with_constants(host, monkeypatch, skipped_draw_count=1)

    flags = []
    for round_number in range(14, 18):
        simulation.run_until(round_number + 0.9)
        flags.append(all(list_sync_flags(simulation)))

    assert not any(flags)
    assert "than on another holder of its log" in caplog.text
    host.kill_process()
    host.start_process()
    simulation.run_until(24.9)
    assert list_sync_flags(simulation) == [True, True]


def test_holders_that_start_together_with_other_constants_stop_training_one_log(monkeypatch):
    simulation, contributor_counts, build_entry = create_fleet(UNLIMITED_SAMPLE_COUNT), [], EntryBuilder.build_entry
    monkeypatch.setattr(definition, "verify_constants", lambda *_: None)  # The hosts share one cache of modules.
    simulation.hosts[2].replace_disk()
    start_with_constants(simulation.hosts[2], monkeypatch, skipped_draw_count=1)

    def record_entry(builder, head, digest, is_new_term, total, *arguments):
        contributor_counts.append(total.contributor_count if total else 0)
        return build_entry(builder, head, digest, is_new_term, total, *arguments)

    with suppress(InputError):  # A holder may also exit.
        simulation.run_until(10.9)
        if all(list_sync_flags(simulation)):
            pytest.fail("both holders are in sync although their constants differ")
        monkeypatch.setattr(EntryBuilder, "build_entry", record_entry)
        simulation.run_until(15.9)

    assert max(contributor_counts, default=0) < 2
    simulation.hosts[2].kill_process()
    simulation.hosts[2].start_process()
    simulation.run_until(32.9)
    assert contributor_counts[-1] == 2


def test_disk_of_a_node_that_has_never_served_accepts_other_constants(simulation, monkeypatch):
    host = simulation.hosts[2]
    checkpoint = host.store.load_checkpoint()
    records = {**checkpoint.records, SERVING_RECORD: ServingState.NEVER_SERVED.value}
    monkeypatch.setattr(ProjectingEncoder, "skipped_draw_count", 1)
    encoders._build_prototype.cache_clear()

    with pytest.raises(ValueError, match="than the stored model had"):
        upgrade_checkpoint(host.config, checkpoint)
    assert upgrade_checkpoint(host.config, Checkpoint(checkpoint.round, records)).records == records
