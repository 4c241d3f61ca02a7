"""The health of a whole fleet, from its nodes' statuses."""
