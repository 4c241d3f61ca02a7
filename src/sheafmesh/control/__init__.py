"""The control plane: signed manifests, the files that they name, and the summary of the fleet."""
