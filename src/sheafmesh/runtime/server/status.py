"""`GET /v1/status`: the trainer's status, with what only the server knows about the model that answers."""

import msgspec
from aiohttp import web

from sheafmesh.runtime.http.middleware import build_json_response
from sheafmesh.runtime.server.models import ModelRepository
from sheafmesh.runtime.server.proxy import ManagementProxy


async def get_status(proxy: ManagementProxy, models: ModelRepository, request: web.Request) -> web.StreamResponse:
    """Return a status whose round, readiness, tasks, sources and pin agree with the next prediction."""
    async with proxy.send_request(request, b"") as response:
        if response.status != 200:
            return await response.relay_to_client(request)
        status = msgspec.json.decode(await response.read_body())
    model, states = models.get_model(), list(models.list_model_states())
    status |= model.description.status_fields if model else {"served_sources": [], "earlier_models": []}
    status |= {"pinned_round": model.description.pinned_round} if model else {}
    status |= {
        "round": models.get_round(None if status["is_ready"] else status["round"]),
        "is_ready": model is not None,
        "tasks": [state["name"] for state in states],
        "unavailable_tasks": [state["name"] for state in states if state["state"] != "READY"],
    }
    return build_json_response(status)
