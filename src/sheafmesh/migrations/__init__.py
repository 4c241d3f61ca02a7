"""Converts what earlier releases stored. No other package reads an earlier format."""
