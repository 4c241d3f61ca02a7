from itertools import count

from sheafmesh.data.identity_cache import IdentityCache


def test_result_is_kept_only_for_the_same_key_and_the_same_objects():
    cache, first, equal, compute_result = IdentityCache(), [1], [1], count().__next__
    calls = [("a", [first]), ("b", [first]), ("a", [first]), ("a", [equal]), ("a", [equal, first]), ("b", [first])]
    assert [cache.get_result(key, sources, compute_result) for key, sources in calls] == [0, 1, 0, 2, 3, 1]
