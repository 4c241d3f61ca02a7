"""`sheafmesh plan`: chooses links between an inventory's sites, and predicts how the mesh will behave."""
