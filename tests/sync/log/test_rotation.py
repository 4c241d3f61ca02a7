from sheafmesh.sync.log.entry import EntryFields
from sheafmesh.sync.log.rotation import is_handover_due


def list_handover_indices(contributor_count, path_delay):
    indices = [1]
    for index in range(2, 200):
        head = EntryFields(
            index=index,
            term_start_index=indices[-1],
            mean_contributor_count=contributor_count,
            mean_holder_count=1000,
            mean_path_delay=path_delay,
        )
        if is_handover_due(head):
            indices.append(index + 2)
    return indices[1:]


def test_terms_get_longer_in_a_fleet_where_no_sequencer_counts_most_holders():
    assert list_handover_indices(contributor_count=100, path_delay=250) == [6, 26, 91, 156]


def test_shallow_mesh_has_no_handover():
    assert not list_handover_indices(contributor_count=100, path_delay=50)
