"""Encoders, fusion, heads, training and prediction."""
