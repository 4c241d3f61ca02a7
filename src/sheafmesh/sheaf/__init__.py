"""Restriction maps and the coupling of private heads."""
