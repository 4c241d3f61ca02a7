"""What a node adds to its predictions, and learns from feedback on them. It imports no PyTorch and does no I/O."""
