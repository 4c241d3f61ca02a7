"""Chooses the index keys that find every sample which may equal a row, and few others.

Such a sample equals the row in all sensors that both have. So the rarest reading finds the samples that have its
sensor, and a frequent one, such as a constant position, is needed only for those that lack the rarer sensors.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from sheafmesh.storage.fingerprints import Fingerprint
from sheafmesh.storage.sample_history import compute_missing_key

# The index keys to look up, by the sensors whose samples that lookup leaves out.
Lookups = dict[tuple[str, ...], set[int]]


def plan_lookups(rows: Iterable[Fingerprint], count_samples: Callable[[list[int]], Sequence[int]]) -> Lookups:
    """Return the lookups for `rows`, which have the same sensors. `count_samples` takes index keys."""
    groups: dict[tuple[bool, ...], list[dict[str, int]]] = {}
    for row in rows:
        groups.setdefault(tuple(map(bool, row.inputs.values())), []).append(row.inputs)
    lookups: Lookups = {}
    for group in groups.values():
        keys = {name: [inputs[name] or compute_missing_key(name, True) for inputs in group] for name in group[0]}
        sensors = list(keys)
        if len(sensors) > 1:
            counts = count_samples([Counter(items).most_common(1)[0][0] for items in keys.values()])
            sensors = [name for _, name in sorted(zip(counts, sensors, strict=True))]
        for index, name in enumerate(sensors):
            other_keys = () if group[0][name] else (compute_missing_key(name, False),)
            lookups.setdefault(tuple(sensors[:index]), set()).update(keys[name], other_keys)
    return lookups
