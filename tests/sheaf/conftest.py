from dataclasses import replace

import pytest

from sheafmesh.sheaf import quorum


@pytest.fixture
def single_site_quorum(monkeypatch):
    """Make a node send its unmixed contribution, as it does in the first round in which it knows of a quorum."""
    monkeypatch.setattr(quorum, "PARAMETERS", replace(quorum.PARAMETERS, min_site_count=1))


@pytest.fixture(params=[1, quorum.PARAMETERS.min_site_count], ids=["single site", "default quorum"])
def any_quorum(request, monkeypatch):
    monkeypatch.setattr(quorum, "PARAMETERS", replace(quorum.PARAMETERS, min_site_count=request.param))
