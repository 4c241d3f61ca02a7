"""Writes a node's model as ONNX. It needs the extra `onnx`; journal/onnx-export.md has the design."""

import os

# ONNX Runtime reads this when it is loaded, and otherwise uploads events. Its API can only stop the later ones.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
