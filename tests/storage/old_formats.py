"""Writes databases as format versions 2 and 3 had them."""

import hashlib
from collections import Counter

import msgspec

from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import schema
from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.ragged import remove_padding
from sheafmesh.storage.sample_encoding import ClassLabel, decode_sample, encode_samples
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import Commit, SampleBatch

SKIPPING_SOURCE = Source(equal_rows="skip")


def compute_digest(value):
    return hashlib.blake2b(value, digest_size=16).hexdigest()


def derive_old_ids(batch):
    """Earlier releases removed the trailing NaN of every reading."""
    counts, sample_ids = Counter(), []
    batch = SampleBatch({name: remove_padding(rows) for name, rows in batch.inputs.items()}, batch.labels)
    for digest in map(compute_digest, encode_samples(batch)):
        counts[digest] += 1
        sample_ids.append(f"{digest}-{counts[digest]}")
    return sample_ids


def validate_old_samples(config, arrays):
    """Return the ids and the batch that releases up to 0.4.0 stored for `arrays`."""
    keys, batch = validate_samples(config, arrays)
    return keys if "id" in arrays else derive_old_ids(batch), batch


def validate_repeated_samples(config, arrays):
    """Return the keys and the batch of a file that is ingested again after the upgrade."""
    return validate_samples(config, arrays, None if "id" in arrays else SKIPPING_SOURCE)


def convert_labels_to_vectors(store):
    """Store each label that names its classes as the vector of the open store's classes, as up to version 5."""
    for sample_id, old_value in store._connection.execute("SELECT id, value FROM samples").fetchall():
        sample = decode_sample(old_value)
        for task, label in sample.labels.items():
            if isinstance(label, ClassLabel):
                sample.labels[task] = store._label_codec.columns[task].expand_label(label)
        value = msgspec.msgpack.encode(sample)
        row = schema.compute_checksum(sample_id, value), value, sample_id
        store._connection.execute("UPDATE samples SET checksum = ?, value = ? WHERE id = ?", row)


def downgrade_database(store, version, tombstone_ids=(), array_names=None):
    """Convert the open store, which can then only be closed. `tombstone_ids` were deleted or relabelled."""
    connection, manifest = store._connection, msgspec.structs.asdict(store.load_manifest())
    convert_labels_to_vectors(store)
    connection.executescript(
        f"""
        DROP TABLE histories; DROP TABLE readings; DROP TABLE source_names;
        ALTER TABLE samples RENAME TO new_samples;
        CREATE TABLE samples (sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, checksum INTEGER NOT NULL,
                              value BLOB NOT NULL, arrival_time REAL NOT NULL DEFAULT 0);
        INSERT INTO samples SELECT sequence, id, checksum, value, arrival_time FROM new_samples;
        DROP TABLE new_samples;
        CREATE TABLE tombstones (id_hash INTEGER, content_hash INTEGER, eviction_index INTEGER,
                                 PRIMARY KEY (id_hash, content_hash)) WITHOUT ROWID;
        PRAGMA user_version = {version};
        {"DROP TABLE pending_deletions;" * (version == 2)}
        BEGIN
        """
    )
    hashes = [(hash_bytes(sample_id.encode()),) for sample_id in tombstone_ids]
    connection.executemany("INSERT INTO tombstones VALUES (?, 0, NULL)", hashes)
    layouts = [(array_names, False)] if array_names else []
    manifest |= {"sensor_sets": [], "last_sequence": 0, "sample_layouts": layouts}
    manifest |= dict.fromkeys(("correction_version", "deletion_version", "state_id", "saved_state_id"), 0)
    value = msgspec.msgpack.encode(manifest | {"has_rounded_ids": manifest["has_rounded_readings"]})
    connection.execute("UPDATE manifest SET checksum = ?, value = ?", (schema.compute_checksum("", value), value))
    connection.commit()


def convert_to_version_3(store, config, tombstone_ids=()):
    """The last commit's model has the tasks of `config`."""
    store.write_commit(Commit(0, {"definition": msgspec.msgpack.encode({"tasks": config.fleet.tasks})}, ()))
    downgrade_database(store, 3, tombstone_ids, sorted((*config.tasks, "position")))
