"""A node reports an encoder as in sync only once a restart would keep serving it."""

from sheafmesh.node.readiness import EncoderState, decode_encoder_states
from tests.sync.log.support import create_line, run_round


def test_encoder_is_not_in_sync_until_its_verification_is_durable(monkeypatch):
    simulation = create_line(["radar"] * 2, sample_count=60)
    host, observations = simulation.hosts[1], set()
    run_round(simulation, 9)
    host.replace_disk()
    host.start_process()
    finish_commit = host._finish_commit

    def record_status(*arguments):
        if checkpoint := host.store.load_checkpoint():
            stored_state = decode_encoder_states(checkpoint.records, ["radar"])["radar"]
            observations.add((stored_state is EncoderState.VERIFIED, host.get_status().encoders["radar"].is_in_sync))
        finish_commit(*arguments)

    monkeypatch.setattr(host, "_finish_commit", record_status)
    run_round(simulation, 20)

    assert observations == {(False, False), (True, True)}
