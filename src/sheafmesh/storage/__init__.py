"""Durable checkpoints and samples."""
