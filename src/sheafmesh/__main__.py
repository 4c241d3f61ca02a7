"""`python -m sheafmesh`."""

from sheafmesh.cli import main

main()
