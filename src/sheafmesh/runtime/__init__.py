"""The asyncio daemon that drives a node: UDP socket, HTTP API, metrics and worker thread."""
