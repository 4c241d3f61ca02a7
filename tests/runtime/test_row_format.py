"""Requests that share a `RowFormat` get the replies that each would get alone."""

import asyncio
import json
import math
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest
import uvloop
from msgspec.structs import replace

from sheafmesh.data.sketches import compute_similarity_sketches
from sheafmesh.runtime.client import encode_inference_request
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.tensors import JSON_LENGTH_HEADER
from sheafmesh.runtime.server import predictions
from sheafmesh.runtime.server.batching import MAX_PENDING_REQUESTS
from sheafmesh.runtime.server.channels import Mailbox
from sheafmesh.runtime.server.link import ModelUnavailableError
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.predictions import PredictionService, Submission
from sheafmesh.runtime.server.publication import LoadedModel, ModelDescription, Publication
from sheafmesh.serving import advice
from sheafmesh.serving.advice import describe_tasks
from sheafmesh.serving.outliers import fit_reference
from sheafmesh.serving.request_log import RequestLog
from tests import support
from tests.support import create_samples

CONFIG = replace(support.CONFIG, beam_count=8)  # The size of the stub program's output.
DESCRIPTION = ModelDescription(7, math.inf, {"beam": frozenset(CONFIG.sensors)}, {}, frozenset(), 0)
INPUTS = {name: rows.astype(np.float32) for name, rows in create_samples(20)[1].inputs.items()}
ROWS = [{name: rows[[index]] for name, rows in INPUTS.items()} for index in range(20)]


@pytest.fixture(autouse=True)
def program(monkeypatch):
    """Its values are the readings themselves."""
    program = Mock()
    program.run_steps.side_effect = lambda inputs: [
        np.nan_to_num(np.hstack([inputs[name].reshape(len(inputs[name]), -1) for name in sorted(inputs)]))
    ]
    for name in ("get_program", "find_substitute"):
        monkeypatch.setattr(LoadedModel, name, lambda *_: program)
    return program


class ServiceClient:
    def __init__(self, mailbox, models):
        self._mailbox, self.models, self.link = mailbox, models, Mock()
        self._service = PredictionService(models, self.link, Mock())

    def publish_model(self, description):
        publication = Publication(CONFIG, describe_tasks(CONFIG), description)
        self._mailbox.replace_message(publication.encode_message(), [])
        self.models.load_publication()

    async def send_rows(self, rows, version=None, **options):
        return await self.send_requests(list(map(encode_inference_request, rows)), version, **options)

    async def send_requests(self, requests, version=None, **options):
        futures = [asyncio.Future() for _ in requests]
        for (body, headers), future in zip(requests, futures, strict=True):
            submission = Submission("beam", body, headers[JSON_LENGTH_HEADER], future.set_result, version)
            self._service.submit_request(submission, **options)
        return await asyncio.gather(*futures)


def run_after_warm_up(check, description=DESCRIPTION):
    async def run_check():
        with closing(Mailbox()) as mailbox, closing(ModelRepository(mailbox)) as models:
            (client := ServiceClient(mailbox, models)).publish_model(description)
            await client.send_rows(ROWS[:2])
            await check(client)

    uvloop.run(run_check())


def test_replies_equal_those_of_full_decoding():
    missing_row = {name: rows * np.nan for name, rows in ROWS[0].items()}
    rows = [*ROWS, missing_row, dict(reversed(ROWS[0].items()))]

    async def check_replies(client):
        decoder = client.models.schema.decoder
        decoder.decode_request = Mock(wraps=decoder.decode_request)
        replies = await client.send_rows(rows)
        assert decoder.decode_request.call_count == 2
        assert replies == await client.send_rows(rows, may_use_row_format=False)

    run_after_warm_up(check_replies)


def decode_reply(reply):
    json_bytes = int(dict(reply.headers)[JSON_LENGTH_HEADER])
    return json.loads(reply.body[:json_bytes]), reply.body[json_bytes:]


@pytest.mark.parametrize("may_use_row_format", [True, False])
@pytest.mark.parametrize(
    "outputs", [(), ("is_out_of_distribution", "scores", "sweep_beams", "beam_set"), ("beam_set",)]
)
def test_batched_advice_equals_that_of_single_requests(monkeypatch, program, outputs, may_use_row_format):
    monkeypatch.setattr(advice, "_rng", Mock(random=np.zeros))
    compute_advice = Mock(wraps=advice.compute_advice)
    monkeypatch.setattr(advice, "compute_advice", compute_advice)
    rows = [{name: values + 100 * (index % 3 == 0) for name, values in row.items()} for index, row in enumerate(ROWS)]
    ids = [f"frame-{index:02}" for index in range(len(rows) - 1)] + ["frame\n0"]
    requests = [encode_inference_request(row, item, outputs) for row, item in zip(rows, ids, strict=True)]

    async def check_replies(client):
        reference = fit_reference(compute_similarity_sketches(INPUTS["position"]))
        client.models.get_references = lambda: {"position": reference}
        client.models.feedback.calibrators["beam"][0].get_threshold = lambda _: 2.5
        expected = [(await client.send_requests([item], may_use_row_format=False))[0] for item in requests]
        client.models.feedback.request_log = log = RequestLog(0)
        compute_advice.reset_mock()

        replies = await client.send_requests(requests, may_use_row_format=may_use_row_format)

        assert list(map(decode_reply, replies)) == list(map(decode_reply, expected))
        assert compute_advice.call_count <= 2
        for request_id, row in zip(ids, rows, strict=True):
            entry = log.get_request(request_id, 0)
            np.testing.assert_equal(dict(entry.inputs), row)
            np.testing.assert_equal(entry.predictions["beam"], program.run_steps(row)[0])

    run_after_warm_up(check_replies)


def test_format_ends_with_its_model():
    async def check_replies(client):
        assert (await client.send_rows(ROWS, version="6"))[-1].status == 404
        client.publish_model(DESCRIPTION._replace(round=8, in_sync_deadline=0))
        expected = b'"model_version":"8","parameters":{"encoders_in_sync":false'
        assert all(expected in reply.body for reply in await client.send_rows(ROWS))
        client.publish_model(None)
        assert {reply.status for reply in await client.send_rows(ROWS)} == {503}

    run_after_warm_up(check_replies)


def test_queue_limit_applies():
    async def check_replies(client):
        for _ in range(2):
            replies = await client.send_rows(ROWS[:1] * (MAX_PENDING_REQUESTS + 3))
            assert sum(isinstance(reply, OverloadError) for reply in replies) == 3

    run_after_warm_up(check_replies)


def test_failed_pass_goes_to_the_trainer(program):
    async def check_replies(client):
        expected, run_steps = await client.send_rows(ROWS), program.run_steps.side_effect
        client.link.request_prediction = lambda *arguments: arguments[-1](*run_steps(arguments[2]))
        program.run_steps.side_effect = ValueError
        assert await client.send_rows(ROWS) == expected

    run_after_warm_up(check_replies)


def test_user_code_gets_one_request_in_each_pass(program):
    run_after_warm_up(lambda client: client.send_rows(ROWS), DESCRIPTION._replace(user_code_names=frozenset({"radar"})))

    assert {len(call.args[0]["radar"]) for call in program.run_steps.call_args_list} == {1}


@pytest.mark.parametrize("change", ["model", "link"])
def test_request_that_waits_for_the_trainer_is_decoded_once_and_repeated_only_after_a_change(change, monkeypatch):
    monkeypatch.setattr(predictions, "RETRY_INTERVAL_SECONDS", 0.001)

    async def check(client):
        for name in ("get_program", "find_substitute"):
            monkeypatch.setattr(LoadedModel, name, lambda *_: None)
        decoder, call_trainer = client.models.schema.decoder, client.link.request_prediction
        decoder.decode_request = Mock(wraps=decoder.decode_request)
        call_trainer.side_effect = lambda *arguments: arguments[-1](ModelUnavailableError())
        replies = asyncio.create_task(client.send_rows(ROWS[:1], may_use_row_format=False))
        await asyncio.sleep(0.1)

        call_trainer.side_effect = lambda *arguments: arguments[-1](np.ones((1, 8), np.float32))
        if change == "model":
            client.publish_model(DESCRIPTION._replace(round=DESCRIPTION.round + 1))
        else:
            client.link.get_state.return_value = (2, False, False)

        assert (await asyncio.wait_for(replies, 10))[0].status == 200
        assert (decoder.decode_request.call_count, call_trainer.call_count <= 2) == (1, True)

    run_after_warm_up(check)
