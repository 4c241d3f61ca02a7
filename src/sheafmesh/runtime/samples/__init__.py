"""Converts users' arrays and files to samples."""
