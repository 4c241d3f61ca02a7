"""The live page of a fleet, which needs its inventory and one node."""
