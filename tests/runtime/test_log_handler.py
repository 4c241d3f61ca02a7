import logging
import os
import re
from concurrent.futures import ThreadPoolExecutor

from sheafmesh.runtime.daemon import log_handler


def test_stalled_reader_blocks_no_caller_and_each_record_is_written_or_counted(monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    handler = log_handler.NonBlockingHandler(write_descriptor)
    record_count = 3 * log_handler.MAX_QUEUED_RECORD_COUNT
    for index in range(record_count):
        handler.handle(logging.makeLogRecord({"msg": f"record {index} " + "x" * 1000}))
    handler.flush()

    monkeypatch.setattr(log_handler, "FLUSH_TIMEOUT_SECONDS", 60)
    with os.fdopen(read_descriptor) as reader, ThreadPoolExecutor() as executor:
        output = executor.submit(reader.read)
        handler.flush()
        handler.handle(logging.makeLogRecord({"msg": "last"}))
        handler.flush()
        os.close(write_descriptor)
        text = output.result()

    indices = list(map(int, re.findall(r"record (\d+) ", text)))
    dropped_count = sum(map(int, re.findall(r"dropped (\d+) ", text)))
    assert indices == sorted(set(indices))
    assert 0 < dropped_count == record_count - len(indices)
    assert text.endswith("last\n")
