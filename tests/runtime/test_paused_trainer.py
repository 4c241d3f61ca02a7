"""Every wait for a trainer that has accepted a request and answers nothing has a timeout, and a limit of its own."""

import asyncio
import pickle
from contextlib import asynccontextmanager, closing
from unittest.mock import Mock

import numpy as np
import pytest
from aiohttp import ClientSession, web

from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.http.bodies import MAX_LARGE_BODIES, SMALL_BODY_BYTES
from sheafmesh.runtime.http.middleware import RequestGuard
from sheafmesh.runtime.server import batching, link, proxy
from sheafmesh.runtime.server.channels import FRAME_HEADER, ConnectionQueue, encode_frame
from sheafmesh.runtime.server.inference_routes import InferenceRoutes
from tests.model.compiled import build_request
from tests.runtime.support import TIMEOUT_SECONDS
from tests.runtime.test_batching import create_inputs, create_model


async def wait_for_value(get_value):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not (value := get_value()):
            await asyncio.sleep(0.01)
    return value


@asynccontextmanager
async def connect_batcher():
    """Yield a function that submits a request, and the trainer's end of the link."""
    with closing(ConnectionQueue()) as queue:
        trainer_link = link.TrainerLink(queue, Mock())
        task, batcher = (
            asyncio.create_task(trainer_link.run_until_cancelled()),
            batching.PredictionBatcher(trainer_link, Mock()),
        )

        def submit_request(row_count, has_program=False, row_flops=1.0):
            model, result = create_model(row_flops), asyncio.Future()
            if not has_program:
                model.get_program = model.find_substitute = lambda *_: None
            batcher.check_capacity()
            batcher.submit_request(model, build_request(create_inputs(row_count)), result.set_result)
            return result

        with await wait_for_value(queue.accept_connection) as connection:
            await wait_for_value(lambda: trainer_link._writer)
            yield submit_request, connection
            task.cancel()


@pytest.mark.parametrize(
    ("row_count", "row_flops", "limit"),
    [(1, 1.0, link.MAX_SMALL_REQUESTS), (1, link.MAX_SMALL_FLOPS / 10, 10), (64, 1.0, link.MAX_LARGE_REQUESTS)],
)
def test_requests_that_wait_for_the_trainer_displace_no_others(row_count, row_flops, limit):
    async def fill_link():
        async with connect_batcher() as (submit_request, _):
            results = [submit_request(row_count, row_flops=row_flops) for _ in range(limit)]
            await asyncio.sleep(0.01)
            assert isinstance(await submit_request(row_count), OverloadError)
            assert isinstance(await submit_request(row_count, has_program=True), np.ndarray)
            assert not any(result.done() for result in results)

    asyncio.run(fill_link())


@pytest.mark.parametrize("row_count", [1, 64])
def test_call_gets_503_and_no_other_is_sent_until_the_trainer_answers_again(monkeypatch, row_count):
    async def pause_and_resume():
        async with connect_batcher() as (submit_request, connection):
            with monkeypatch.context() as patches:
                patches.setattr(link, "TRAINER_TIMEOUT_SECONDS", 0.01)
                assert isinstance(await submit_request(row_count), web.HTTPServiceUnavailable)
            assert isinstance(await submit_request(row_count), link.ModelUnavailableError)
            for is_abandoned in (True, False):
                result = None if is_abandoned else submit_request(row_count)
                call = pickle.loads((await asyncio.to_thread(connection.recv, 2**16))[FRAME_HEADER.size :])
                connection.sendall(encode_frame((call.number, np.full((row_count, 4), is_abandoned))))
                await asyncio.sleep(0.05)
            assert not (await result).any()

    asyncio.run(pause_and_resume())


@asynccontextmanager
async def serve_proxy(service=None):
    """Yield a client, the management queue, and the routes and statuses of the answered requests."""
    outcomes = []
    with closing(ConnectionQueue()) as queue:
        guard = RequestGuard(None, lambda route, status, _: outcomes.append((route, status)))
        application = web.Application(middlewares=[guard.build_middleware()])
        application.router.add_post("/v1/samples", proxy.ManagementProxy(queue, Mock()).forward_request, name="samples")
        application.add_routes(InferenceRoutes(Mock(), service).list_routes())
        await (runner := web.AppRunner(application)).setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        async with ClientSession(f"http://127.0.0.1:{runner.addresses[0][1]}") as client:
            yield client, queue, outcomes
        await runner.cleanup()


def test_management_request_gets_503_only_once_the_trainer_is_silent(monkeypatch):
    monkeypatch.setattr(proxy, "PROBE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(proxy, "TRAINER_TIMEOUT_SECONDS", 2)

    async def pause_after_accepting():
        async with serve_proxy() as (client, queue, _):
            response = asyncio.ensure_future(client.post("/v1/samples"))
            with await wait_for_value(queue.accept_connection):
                asyncio.get_running_loop().add_reader(queue.receiver, lambda: queue.accept_connection().close())
                assert not (await asyncio.wait([response], timeout=3))[0]
                asyncio.get_running_loop().remove_reader(queue.receiver)
                assert "may have taken effect" in await (await response).text()
                assert response.result().status == 503

    asyncio.run(pause_after_accepting())


def test_groups_share_a_connection_until_it_is_idle_or_the_trainer_is_silent(monkeypatch):
    monkeypatch.setattr(proxy, "PROBE_INTERVAL_SECONDS", 0.01)

    async def send_groups():
        with closing(ConnectionQueue()) as queue, closing(proxy.ManagementProxy(queue, Mock())) as management:

            async def send_two_groups():
                return [(await management.send_group("/", body))[1] for body in (b"a", b"b")]

            bodies = asyncio.create_task(send_two_groups())
            reader, writer = await asyncio.open_unix_connection(sock=await wait_for_value(queue.accept_connection))
            with closing(writer):
                for body in (b"a", b"b"):
                    await reader.readuntil(b"\r\n\r\n" + body)
                    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n" + body.upper())
                assert await bodies == [b"A", b"B"]
                assert await asyncio.wait_for(reader.read(), 30) == b""

            monkeypatch.setattr(proxy, "TRAINER_TIMEOUT_SECONDS", 1)
            response = asyncio.create_task(management.send_group("/", b"c"))
            with await wait_for_value(queue.accept_connection):
                with pytest.raises(proxy.TrainerAbsentError) as caught:
                    await response
                assert "may have taken effect" in caught.value.text

    asyncio.run(send_groups())


def test_disconnected_client_is_not_counted_as_a_stopped_trainer():
    async def disconnect_client():
        async with serve_proxy() as (client, queue, outcomes):
            response = asyncio.ensure_future(client.post("/v1/samples"))
            with await wait_for_value(queue.accept_connection):
                response.cancel()
                assert await wait_for_value(lambda: outcomes) == [("samples", 408)]

    asyncio.run(disconnect_client())


def test_large_bodies_that_wait_for_the_trainer_displace_no_prediction():
    async def send_large_bodies():
        service, body = Mock(), bytes(SMALL_BODY_BYTES + 1)
        async with serve_proxy(service) as (client, queue, outcomes):
            responses, connections = [], []
            for _ in range(MAX_LARGE_BODIES):
                responses.append(asyncio.ensure_future(client.post("/v1/samples", data=body)))
                connections.append(await wait_for_value(queue.accept_connection))
            for count in range(1, 2 * MAX_LARGE_BODIES):
                responses.append(asyncio.ensure_future(client.post("/v2/models/beam/infer", data=body)))
                await wait_for_value(lambda count=count: outcomes or service.submit_request.call_count == count)
            assert not outcomes
            for connection in connections:
                connection.close()
            for call in service.submit_request.call_args_list:
                call.args[0].callback(web.HTTPServiceUnavailable())
            await asyncio.gather(*responses)

    asyncio.run(send_large_bodies())
