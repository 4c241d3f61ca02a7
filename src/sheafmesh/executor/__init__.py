"""Runs recorded forward passes with `model/_executor.c` and NumPy. It imports no PyTorch."""
