"""All that does I/O for a node or a fleet: the daemon, the HTTP API and its client, enrolment and ingestion."""
