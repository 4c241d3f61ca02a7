import pytest
from msgspec.structs import replace

from sheafmesh.runtime.daemon.record_file import SLOT_BYTES, RecordFile
from sheafmesh.storage.errors import StorageError
from tests.support import CONFIG


def test_torn_write_leaves_the_previous_record_and_the_file_never_grows(tmp_path):
    config = replace(CONFIG, identity_file=str(tmp_path / "identity.key"))
    assert RecordFile(config).record is None
    for record in (b"first", b"second", b"third"):
        RecordFile(config).write_record(record)
        assert RecordFile(config).record == record
    path = tmp_path / "identity.key.state"
    assert (path.stat().st_size, path.stat().st_mode & 0o777) == (2 * SLOT_BYTES, 0o600)

    path.write_bytes(path.read_bytes().replace(b"third", b"thi\0\0"))

    assert RecordFile(config).record == b"second"


def test_unwritable_path_is_named_in_the_error(tmp_path):
    with pytest.raises(StorageError, match=r"missing/identity\.key\.state"):
        RecordFile(replace(CONFIG, identity_file=str(tmp_path / "missing" / "identity.key")))
