import asyncio
import socket

from sheafmesh.testbed.cluster.forkserver import ForkClient


def test_exit_of_the_fork_server_raises_no_error_in_its_client():
    errors = []

    async def close_server():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        client_end, server_end = socket.socketpair()
        with client_end:
            ForkClient(client_end)
            server_end.close()
            await asyncio.sleep(0.01)

    asyncio.run(close_server())

    assert not errors
