"""What links cannot tell without an authority that is online."""

import pytest

from tests.mesh.network import Network
from tests.mesh.test_revocation import add_revocations, sign_revocations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-uninformed-node-accepts-revoked-key.md")
def test_node_that_was_down_during_a_revocation_refuses_the_key():
    network = Network()
    network.start_node("informed", ["returning"])
    network.start_node("revoked", ["returning"])
    add_revocations(network, "informed", sign_revocations(["revoked"]))
    network.blocked_pairs = {frozenset(("informed", "returning"))}
    network.start_node("returning", ["informed", "revoked"])
    network.run_rounds(3)
    assert network.get_live_links("returning") == {}
