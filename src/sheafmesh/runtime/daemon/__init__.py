"""A node's process: the driver of the sans-I/O node, its socket, its threads and its files."""
