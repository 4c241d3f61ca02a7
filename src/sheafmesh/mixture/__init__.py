"""Decides what a node serves: a weighted mean of its current model and at most two frozen ones."""
