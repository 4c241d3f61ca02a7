import contextlib
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.protocol_model.host import EngineHost
from benchmarks.protocol_model.numerics import replace_numerics
from sheafmesh.model.state import EncoderUpdate, ModelState, TrainingResult, UpdateResult
from sheafmesh.node.learner import JobResult
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.channel import Channel
from sheafmesh.testbed.simulator.host import Host


@pytest.fixture
def sent_messages(monkeypatch):
    """The messages that all nodes send, each after its receiver's id."""
    messages, send_message = [], Channel.send_message

    def record_message(channel, peer_id, message, *arguments):
        messages.append((peer_id, message))
        send_message(channel, peer_id, message, *arguments)

    monkeypatch.setattr(Channel, "send_message", record_message)
    return messages


@pytest.fixture
def contributor_counts(monkeypatch):
    """The number of contributions in each entry that a sequencer builds."""
    counts, build_entry = [], builder.EntryBuilder.build_entry

    def record_entry(builder, head, digest, is_new_term, total, statistics, time):
        counts.append(total.contributor_count if total else 0)
        return build_entry(builder, head, digest, is_new_term, total, statistics, time)

    monkeypatch.setattr(builder.EntryBuilder, "build_entry", record_entry)
    return counts


class RandomLearner:
    def __init__(self, *arguments):
        self._rng = np.random.default_rng(0)

    def run_update_job(self, get_plan):
        if (plan := get_plan()) is None:
            return UpdateResult()
        deltas = {
            sensor: self._rng.random(len(plan.encoders[sensor]), np.float32) * 1e-3 for sensor in plan.last_updates
        }
        updates = {sensor: replace(update, delta=deltas[sensor]) for sensor, update in plan.last_updates.items()}
        return UpdateResult(updates, plan.entry_hashes)

    def run_round(self, job):
        encoders = job.get_encoders()
        deltas = {sensor: self._rng.random(len(weights), np.float32) * 1e-3 for sensor, weights in encoders.items()}
        updates = {sensor: EncoderUpdate(delta, 1000) for sensor, delta in deltas.items()}
        return JobResult(job.round, TrainingResult(ModelState(encoders, {}), updates, None), {}, {}, {})


@pytest.fixture
def random_updates(monkeypatch):
    """Replace training, for tests of the protocol alone."""
    monkeypatch.setattr("sheafmesh.node.core.Learner", RandomLearner)
    monkeypatch.setattr(Host, "_ingest_samples", lambda *_: None)


@pytest.fixture
def engine_hosts(monkeypatch):
    """Run only the log engine and the outbox, without the log's arithmetic."""
    monkeypatch.setattr("sheafmesh.testbed.simulator.simulation.Host", EngineHost)
    with contextlib.ExitStack() as stack:
        replace_numerics(stack)
        yield
