from dataclasses import replace

import numpy as np

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.merging import merge_batches
from tests.model.support import build_config, render_samples

CONFIG = build_config(("radar", "position"))


def test_merged_batches_fill_the_buffer_as_their_parts_do():
    samples = replace(render_samples(CONFIG, 60), sequences=np.arange(60))
    batches = [samples.select_rows(slice(start, start + 5)) for start in range(0, 60, 5)]
    batches[2] = replace(batches[2], is_replacement=True)
    batches[5] = replace(batches[5], first_stored_sequence=13)
    batches[8] = replace(batches[8], labels={"beam": batches[8].labels["beam"]})
    batches.append(samples.select_rows([41]))  # It has gained a label.
    merged, results = list(merge_batches(batches)), []
    for parts in (batches, merged):
        buffer = SampleBuffer(CONFIG)
        for batch in parts:
            buffer.add_samples(batch)
        rows = buffer.get_rows()
        results.append((rows.samples.inputs, rows.samples.labels, rows.keys, rows.sequences, rows.added_row_count))

    assert list(map(len, merged)) == [10, 5, 25, 5, 16]
    np.testing.assert_equal(*results)
