"""Encoder agreement among the holders of a sensor."""
