"""Which model a server answers from, after each sequence of publications."""

import asyncio
from contextlib import closing

import pytest

from sheafmesh.runtime.daemon.publisher import publish_with_previous_model
from sheafmesh.runtime.server import models
from sheafmesh.runtime.server.channels import Mailbox
from sheafmesh.runtime.server.publication import ModelDescription, Publication
from sheafmesh.serving.advice import describe_tasks
from tests.support import CONFIG

READY = Publication(CONFIG, describe_tasks(CONFIG), ModelDescription(7, 0, {}, {}, frozenset(), 0), stored_round=7)
DELETED = READY._replace(withdrawn_count=1)
REFITTED = DELETED._replace(model=READY.model._replace(round=8, withdrawn_count=1))
STARTING = READY._replace(model=None, overlap_deadline=50)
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
