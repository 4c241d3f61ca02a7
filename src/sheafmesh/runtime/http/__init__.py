"""A node's HTTP API: connections, routes, prediction batching and metrics."""
