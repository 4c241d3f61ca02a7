"""The parts of `log_protocol.py`."""
