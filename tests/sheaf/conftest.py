from dataclasses import replace

import pytest

from sheafmesh.sheaf import quorum


@pytest.fixture
def single_site_quorum(monkeypatch):
    """Make a node send its unmixed contribution, as it does in the first round in which it knows of a quorum."""
    monkeypatch.setattr(quorum, "PARAMETERS", replace(quorum.PARAMETERS, min_site_count=1))
