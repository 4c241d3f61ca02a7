"""The default adapter never mixes different quantities."""

import pytest

from sheafmesh.data.adapters import build_resizing_adapter


@pytest.mark.parametrize("shapes", [((-1, 4), (-1, 3)), ((3,), (2,)), ((20, 2), (20, 3)), ((4, 32, 32), (3, 32, 32))])
def test_other_columns_or_channels_are_refused(shapes):
    with pytest.raises(ValueError, match="would mix them"):
        build_resizing_adapter(*shapes)
