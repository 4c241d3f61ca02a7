"""Which model a server answers from, after each sequence of publications."""

import asyncio
import json
import os
from contextlib import closing, nullcontext
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.runtime.daemon.publisher import publish_with_previous_model
from sheafmesh.runtime.server import models
from sheafmesh.runtime.server.channels import Mailbox
from sheafmesh.runtime.server.publication import ModelDescription, Publication, finish_model_file
from sheafmesh.runtime.server.status import get_status
from sheafmesh.serving.advice import describe_tasks
from tests.support import CONFIG

READY = Publication(CONFIG, describe_tasks(CONFIG), ModelDescription(7, 0, {}, {}, frozenset(), 0), stored_round=7)
DELETED = READY._replace(withdrawn_count=1)
REFITTED = DELETED._replace(model=READY.model._replace(round=8, withdrawn_count=1))
STARTING = READY._replace(model=None, overlap_deadline=50)
PINNED = READY._replace(model=READY.model._replace(pinned_round=3))
EXIT = None
TIMES = (0, models.WITHDRAWAL_TIMEOUT_ROUNDS * CONFIG.fleet.round_seconds, STARTING.overlap_deadline)


@pytest.mark.parametrize(
    ("events", "expected_rounds"),
    [
        pytest.param([READY, EXIT], [7, 7, 7], id="no trainer"),
        pytest.param([READY, READY._replace(model=None)], [None] * 3, id="catch-up"),
        pytest.param([READY, EXIT, STARTING], [7, 7, None], id="trainer that does not get ready"),
        pytest.param([READY, EXIT, STARTING, REFITTED], [8, 8, 8], id="trainer that gets ready"),
        pytest.param([READY, EXIT, STARTING._replace(stored_round=6)], [None] * 3, id="restored disk"),
        pytest.param([READY, DELETED, EXIT], [7, None, None], id="deletion before the exit"),
        pytest.param([READY, EXIT, STARTING._replace(withdrawn_count=1)], [7, None, None], id="unannounced deletion"),
        pytest.param([READY, DELETED, REFITTED, EXIT], [8, 8, 8], id="refit before the exit"),
        pytest.param([READY, EXIT, STARTING._replace(pinned_round=3)], [None] * 3, id="pin of another model"),
        pytest.param([READY, EXIT, STARTING._replace(pinned_round=7)], [7, 7, None], id="pin of this model"),
        pytest.param([PINNED, EXIT, STARTING._replace(pinned_round=3)], [7, 7, None], id="same pin"),
        pytest.param([PINNED, EXIT, STARTING], [None] * 3, id="unpin"),
        pytest.param([READY, DELETED._replace(is_stopping=True)], [7, None, None], id="deletion before a slow stop"),
        pytest.param([READY, READY._replace(is_stopping=True)], [7, 7, 7], id="slow stop"),
    ],
)
def test_orphaned_model_answers_only_while_the_store_and_the_trainer_allow(events, expected_rounds, monkeypatch):
    async def list_rounds():
        monkeypatch.setattr(models, "read_node_seconds", lambda: 0)
        with closing(Mailbox()) as mailbox, closing(models.ModelRepository(mailbox)) as repository:
            for event in events:
                if event is EXIT:
                    repository.handle_trainer_exit()
                else:
                    mailbox.replace_message(event.encode_message(), [])
                    repository.load_publication()
            rounds = []
            for now in TIMES:
                monkeypatch.setattr(models, "read_node_seconds", lambda now=now: now)
                rounds.append((model := repository.get_model()) and model.description.round)
            return rounds

    assert asyncio.run(list_rounds()) == expected_rounds


@pytest.mark.parametrize(
    ("publications", "now", "expected_round"),
    [
        pytest.param([STARTING, STARTING], 0, 7, id="overlap"),
        pytest.param([STARTING, STARTING._replace(overlap_deadline=99)], 50, None, id="expired overlap"),
        pytest.param([STARTING._replace(stored_round=6), STARTING], 0, None, id="restored disk"),
        pytest.param([STARTING._replace(withdrawn_count=1)], 0, None, id="deletion"),
        pytest.param([STARTING._replace(pinned_round=3)], 0, None, id="pin"),
    ],
)
def test_new_server_takes_the_orphaned_model_unless_it_may_have_ended(publications, now, expected_round, monkeypatch):
    monkeypatch.setattr(models, "read_node_seconds", lambda: now)

    async def get_round(mailbox):
        with closing(models.ModelRepository(mailbox)) as repository:
            return (model := repository.get_model()) and model.description.round

    with closing(Mailbox()) as mailbox:
        mailbox.replace_message(READY.encode_message(), [])
        for publication in publications:
            publish_with_previous_model(mailbox, publication)
        assert asyncio.run(get_round(mailbox)) == expected_round


class TimedRepository:
    """A repository whose clock, in rounds of 10 s, the test sets."""

    CONFIG = replace(CONFIG, fleet=replace(CONFIG.fleet, round_seconds=10))

    def __init__(self, mailbox, monkeypatch):
        self.round, self._mailbox = 0, mailbox
        monkeypatch.setattr(models, "read_node_seconds", lambda: 10 * self.round)
        self.models = models.ModelRepository(mailbox)

    def publish(self, round_number, publication):
        self.round = round_number
        self._mailbox.replace_message(publication._replace(config=self.CONFIG).encode_message(), [])
        self.models.load_publication()

    def has_model(self, round_number):
        self.round = round_number
        return self.models.get_model() is not None


@pytest.fixture
def mailbox():
    with closing(Mailbox()) as mailbox:
        yield mailbox


def test_withdrawal_deadline_follows_the_oldest_correction_that_the_model_lacks(mailbox, monkeypatch):
    async def correct_steadily():
        repository = TimedRepository(mailbox, monkeypatch)
        for count in range(1, 6):
            model = READY.model._replace(withdrawn_count=count - 1)
            repository.publish(count, READY._replace(model=model, withdrawn_count=count))
        repository.publish(5.5, READY._replace(model=model, withdrawn_count=6))
        repository.models.handle_trainer_exit()
        assert [repository.has_model(6.9), repository.has_model(7)] == [True, False]

    asyncio.run(correct_steadily())


def test_model_with_withdrawn_samples_outlasts_its_deadline_only_while_the_trainer_responds(mailbox, monkeypatch):
    async def pause_trainer():
        repository = TimedRepository(mailbox, monkeypatch)
        repository.publish(0, DELETED)
        assert repository.has_model(1.5)
        repository.models.record_trainer_response()
        assert [repository.has_model(2.4), repository.has_model(2.5)] == [True, False]
        repository.publish(4, REFITTED)
        assert repository.has_model(99)
        assert not repository.models.has_withdrawal.is_set()

    asyncio.run(pause_trainer())


@pytest.mark.parametrize("has_request", [False, True])
def test_model_that_ended_while_the_trainer_was_paused_stays_ended(mailbox, monkeypatch, has_request):
    async def resume_trainer():
        repository = TimedRepository(mailbox, monkeypatch)
        repository.publish(0, DELETED)
        assert repository.has_model(1.9)
        repository.round = 2
        if has_request:
            assert not repository.has_model(2)
        repository.models.record_trainer_response()
        assert not repository.has_model(2)
        repository.publish(2.1, DELETED._replace(model=READY.model._replace(round=8)))
        assert not repository.has_model(2.1)
        repository.publish(3, REFITTED)
        assert repository.has_model(99)

    asyncio.run(resume_trainer())


@pytest.mark.parametrize("has_request", [False, True])
@pytest.mark.parametrize(("ready_round", "has_model"), [(1, True), (3, False)])
def test_model_that_ended_for_withdrawn_samples_stays_ended(mailbox, monkeypatch, has_request, ready_round, has_model):
    async def reload_trainer():
        repository = TimedRepository(mailbox, monkeypatch)
        repository.publish(0, DELETED)
        repository.publish(0, STARTING._replace(withdrawn_count=1))
        if has_request:
            assert repository.has_model(ready_round) == has_model
        for _ in range(2):
            repository.publish(ready_round, DELETED)
            assert repository.has_model(ready_round) == has_model
        repository.publish(4, REFITTED._replace(withdrawn_count=2))
        assert repository.has_model(4)

    asyncio.run(reload_trainer())


def test_ended_model_does_not_shorten_the_withdrawal_timeout_of_a_restored_store(mailbox, monkeypatch):
    async def restore_store():
        repository = TimedRepository(mailbox, monkeypatch)
        repository.publish(0, REFITTED._replace(withdrawn_count=2))
        repository.publish(0, STARTING._replace(withdrawn_count=2, stored_round=8))
        assert not repository.has_model(3)
        repository.publish(3, READY)
        repository.publish(3, DELETED)
        assert repository.has_model(3)

    asyncio.run(restore_store())


ANSWERING = READY._replace(
    model=READY.model._replace(
        sensors_by_task=dict.fromkeys(CONFIG.tasks, frozenset()), status_fields={"served_sources": ["local"]}
    )
)


@pytest.mark.parametrize(
    ("publications", "trainer_status", "expected_status"),
    [
        pytest.param([STARTING], (66, False), (66, False), id="first trainer"),
        pytest.param([STARTING], (7, True), (None, False), id="first compilation"),
        pytest.param([ANSWERING], (8, True), (7, True), id="later compilation"),
        pytest.param([ANSWERING, STARTING], (66, False), (7, True), id="overlap"),
        pytest.param([ANSWERING, STARTING], (None, False), (7, True), id="overlap before a commit"),
        pytest.param([ANSWERING, STARTING._replace(overlap_deadline=1)], (66, False), (66, False), id="ended overlap"),
        pytest.param([ANSWERING, STARTING._replace(withdrawn_count=1)], (66, False), (66, False), id="deletion"),
    ],
)
def test_status_describes_the_model_that_answers(mailbox, monkeypatch, publications, trainer_status, expected_status):
    body = json.dumps(dict(zip(("round", "is_ready"), trainer_status, strict=True)))
    proxy = Mock(send_request=lambda *_: nullcontext(Mock(status=200, read_body=AsyncMock(return_value=body))))

    async def read_status():
        repository = TimedRepository(mailbox, monkeypatch)
        for publication in publications:
            repository.publish(0, publication)
        repository.round = 3
        return json.loads((await get_status(proxy, repository.models, Mock())).body)

    status = asyncio.run(read_status())

    assert (status["round"], status["is_ready"]) == expected_status
    assert status["unavailable_tasks"] == ([] if status["is_ready"] else list(CONFIG.tasks))
    assert status["served_sources"] == (["local"] if status["is_ready"] else [])


@pytest.mark.parametrize(("served_pin", "trainer_pin"), [(5, None), (None, 5)])
def test_status_has_the_pin_of_the_model_that_answers(mailbox, monkeypatch, served_pin, trainer_pin):
    body = json.dumps({"round": 8, "is_ready": True, "pinned_round": trainer_pin})
    proxy = Mock(send_request=lambda *_: nullcontext(Mock(status=200, read_body=AsyncMock(return_value=body))))

    async def read_status():
        repository = TimedRepository(mailbox, monkeypatch)
        repository.publish(0, ANSWERING._replace(model=ANSWERING.model._replace(pinned_round=served_pin)))
        return json.loads((await get_status(proxy, repository.models, Mock())).body)

    assert asyncio.run(read_status())["pinned_round"] == served_pin


@pytest.mark.parametrize("size_bytes", [1, 2**16, 2**16 + 1, 2**22])
@pytest.mark.parametrize("has_descriptor", [False, True])
def test_mailbox_holds_a_message_of_any_size(mailbox, size_bytes, has_descriptor):
    for data in os.urandom(size_bytes), os.urandom(size_bytes):
        mailbox.replace_message(data, [mailbox.event_descriptor] * has_descriptor)
        for _ in range(2):
            _, received_data, descriptor = mailbox.read_message()
            assert received_data == data
            assert (descriptor is not None) == has_descriptor
            if has_descriptor:
                assert os.path.sameopenfile(descriptor, mailbox.event_descriptor)
                os.close(descriptor)


@pytest.mark.parametrize("publications", [[READY, DELETED], [READY, DELETED._replace(is_stopping=True)]])
def test_server_that_resumes_after_the_deadline_answers_from_the_unread_refit(publications, monkeypatch):
    async def get_round():
        monkeypatch.setattr(models, "read_node_seconds", lambda: 0)
        with closing(Mailbox()) as mailbox, closing(models.ModelRepository(mailbox)) as repository:
            for publication in publications:
                mailbox.replace_message(publication.encode_message(), [])
                repository.load_publication()
            mailbox.replace_message(REFITTED.encode_message(), [])
            monkeypatch.setattr(models, "read_node_seconds", lambda: 1000)
            return (model := repository.get_model()) and model.description.round

    assert asyncio.run(get_round()) == 8


@pytest.mark.parametrize("is_reloading", [False, True])
@pytest.mark.parametrize("restart_round", [1, 3])
def test_restart_of_the_server_does_not_extend_a_model_with_withdrawn_samples(
    mailbox, monkeypatch, restart_round, is_reloading
):
    async def restart_server():
        with closing((repository := TimedRepository(mailbox, monkeypatch)).models):
            repository.publish(0, DELETED)
            if is_reloading:
                repository.publish(0, STARTING._replace(withdrawn_count=1))
            assert repository.has_model(restart_round) == (restart_round < 2)
        repository.models = models.ModelRepository(mailbox)
        repository.publish(restart_round, DELETED)
        repository.models.handle_trainer_exit()
        assert not repository.has_model(3 + (is_reloading and restart_round < 2))
        repository.publish(4, REFITTED)
        assert repository.has_model(9)

    asyncio.run(restart_server())


def test_new_server_applies_no_deadline_of_another_store(mailbox, monkeypatch):
    async def restart_server():
        with closing((repository := TimedRepository(mailbox, monkeypatch)).models):
            repository.publish(0, REFITTED._replace(withdrawn_count=2))
        mailbox.replace_message(READY._replace(config=repository.CONFIG).encode_message(), [])
        repository.models = models.ModelRepository(mailbox)
        repository.models.handle_trainer_exit()
        assert repository.has_model(9)

    asyncio.run(restart_server())


RESHAPED_FLEET = replace(
    CONFIG.fleet,
    encoders=CONFIG.fleet.encoders | {"position": replace(CONFIG.fleet.encoders["position"], input_shape=(3,))},
)


@pytest.mark.parametrize(
    ("publications", "has_references"),
    [
        pytest.param([STARTING, READY], True, id="reload"),
        pytest.param([READY._replace(config=replace(CONFIG, fleet=RESHAPED_FLEET))], False, id="other input_shape"),
        pytest.param([STARTING._replace(stored_round=6), READY], False, id="restored disk"),
    ],
)
def test_stored_model_keeps_the_outlier_references_only_for_the_same_readings(
    mailbox, monkeypatch, publications, has_references
):
    async def get_references():
        with closing(models.ModelRepository(mailbox)) as repository:
            with os.fdopen(os.memfd_create("test"), "r+b") as file:
                finish_model_file(file.fileno(), {}, {"position": np.random.default_rng(0).random((20, 2))})
                mailbox.replace_message(READY.encode_message(), [file.fileno()])
            repository.load_publication()
            assert repository.get_references()
            for publication in publications:
                mailbox.replace_message(publication.encode_message(), [])
                repository.load_publication()
            await asyncio.get_running_loop().shutdown_default_executor()
            return repository.get_references()

    monkeypatch.setattr(models, "read_node_seconds", lambda: 0)
    assert bool(asyncio.run(get_references())) == has_references
