"""A black-box audit of sheafmesh. It uses the commands, the HTTP API and UDP, and imports nothing from the product."""
