"""A node's results in the operator's units, and their comparison with a model that is trained without the mesh."""
