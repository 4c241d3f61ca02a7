"""The server, which owns a node's HTTP port. It answers predictions itself, and passes management to the trainer.

It imports no PyTorch, and runs as a process or as a thread of the trainer. docs/reference/serving.md describes it.
"""
