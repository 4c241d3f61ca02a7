"""Traffic stays within the budget and private, and the copies of each encoder agree after a heal."""

import base64
import itertools
import math
from collections import defaultdict

import numpy as np

from audit.checks.result import Result
from audit.history import ENTRY_HASH_FIELDS, History, Record
from audit.samples import NEEDLE_BYTES

IP_UDP_HEADER_BYTES = 28
MAX_DATAGRAM_BYTES = 1200
MIN_ENTROPY_BITS = 7.9  # Per byte, over all datagrams of a node. Only the headers are not ciphertext.
ENTROPY_MIN_DATAGRAM_BYTES = 500
MAX_ENTRY_LAG_ROUNDS = 2


def check_budget(history: History) -> Result:
    """No window of one round, at any offset and across restarts, holds more than `budget_bytes` from one node.

    While a weights file spreads, the fleet's `file_budget_bytes` are added.
    """
    result, fleet, peak_bytes = Result(), history.fleet, 0
    transfers = history.get_records("file_transfer")
    for node_id in history.nodes:
        datagrams = history.get_records("datagram", node_id)
        times = np.array([datagram["time"] for datagram in datagrams])
        totals = np.cumsum([0, *(datagram["size"] + IP_UDP_HEADER_BYTES for datagram in datagrams)])
        window_bytes = totals[np.searchsorted(times, times + fleet["round_seconds"])] - totals[:-1]
        peak_bytes = max(peak_bytes, window_bytes.max(initial=0))
        for datagram, byte_count in zip(datagrams, window_bytes, strict=True):
            file_bytes = sum(
                item["budget_bytes"] for item in transfers if item["time"] < datagram["time"] < item["end_time"]
            )
            result.add_observation(
                byte_count <= fleet["budget_bytes"] + file_bytes,
                f"{history.format_location(datagram)}: {byte_count} bytes",
            )
    result.notes.append(f"peak: {peak_bytes} of {fleet['budget_bytes']} bytes")
    return result


def check_boot_silence(history: History) -> Result:
    """A node sends nothing for one round after it boots. It logs each boot, and the log truncates to milliseconds."""
    result = Result()
    for node_id in history.nodes:
        boot_count, start_count = (len(history.get_records(kind, node_id)) for kind in ("boot", "resume"))
        result.add_observation(boot_count >= start_count, f"{node_id}: {boot_count} boots in {start_count} starts")
    for start in history.get_records("boot"):
        times = (datagram["time"] for datagram in history.get_records("datagram", start["node"]))
        first_time = next((time for time in times if time > start["time"]), math.inf)
        silent_rounds = (first_time - start["time"]) / history.fleet["round_seconds"]
        result.add_observation(
            silent_rounds >= 1, f"{history.format_location(start)}: sent {silent_rounds:.2f} rounds after its start"
        )
    return result


def check_datagram_size(history: History) -> Result:
    result = Result()
    for datagram in history.get_records("datagram"):
        result.add_observation(
            datagram["size"] <= MAX_DATAGRAM_BYTES, f"{history.format_location(datagram)}: {datagram['size']} bytes"
        )
    return result


def check_privacy(history: History) -> Result:
    """No datagram holds the bytes of a reading or of a head, and each node's long datagrams look encrypted."""
    result, secrets = Result(), history.get_records("secret")
    names = {needle: f"{secret['name']} of {secret['node']}" for secret in secrets for needle in secret["needles"]}
    names.pop("00" * NEEDLE_BYTES, None)
    needles = np.frombuffer(bytes.fromhex("".join(names)), np.uint64)
    for node_id in history.nodes:
        payloads = [base64.b64decode(datagram["payload"]) for datagram in history.get_records("datagram", node_id)]
        if not payloads or not names:
            continue
        content = b"".join(payloads)
        windows = np.ndarray((len(content) - NEEDLE_BYTES + 1,), np.uint64, content, strides=(1,))
        found = sorted({names[needle.tobytes().hex()] for needle in needles[np.isin(needles, windows)]})
        result.add_observation(not found, f"{node_id} sent {found}")
        long_content = b"".join(payload for payload in payloads if len(payload) >= ENTROPY_MIN_DATAGRAM_BYTES)
        frequencies = np.unique(np.frombuffer(long_content, np.uint8), return_counts=True)[1] / len(long_content)
        entropy_bits = -np.sum(frequencies * np.log2(frequencies))
        result.add_observation(entropy_bits >= MIN_ENTROPY_BITS, f"{node_id} sent {entropy_bits:.2f} bits per byte")
    return result


def _get_agreement_time(history: History, heal: Record, sensor: str, field: str) -> float:
    """Return when all holders had first reported, in sync, one hash in `field` that none had before the heal."""
    holder_ids = {node_id for node_id, node in history.nodes.items() if sensor in node["sensors"]}
    old_hashes, reporter_ids = set(), defaultdict(set)
    for status in history.get_replies("status"):
        if status["node"] in holder_ids:
            encoder = status["reply"]["encoders"][sensor]
            if status["time"] < heal["time"]:
                old_hashes.add(encoder[field])
            elif encoder["is_in_sync"] and encoder[field] not in old_hashes:
                reporter_ids[encoder[field]].add(status["node"])
                if reporter_ids[encoder[field]] == holder_ids:
                    return status["time"]
    return math.inf


def check_reconvergence(history: History) -> Result:
    """By each heal's deadline, all holders of a sensor have served one new log entry, and trained from one."""
    result, round_seconds = Result(), history.fleet["round_seconds"]
    sensors = sorted({sensor for node in history.nodes.values() for sensor in node["sensors"]})
    for heal in {(heal["name"], heal["time"]): heal for heal in history.get_records("heal")}.values():
        bound_rounds = (heal["deadline"] - heal["time"]) / round_seconds
        delays = {}
        for sensor in sensors:
            agreement_time = max(_get_agreement_time(history, heal, sensor, field) for field in ENTRY_HASH_FIELDS)
            delays[sensor] = (agreement_time - heal["time"]) / round_seconds
        for sensor, delay_rounds in delays.items():
            result.add_observation(
                delay_rounds <= bound_rounds,
                f"{history.format_location(heal)}: {sensor} agreed {delay_rounds:.1f} rounds after '{heal['name']}'",
            )
        result.notes.append(f"{heal['name']}: {max(delays.values()):.1f} of {bound_rounds:.1f} rounds")
    return result


def _find_local_reply(history: History, export: Record) -> Record | None:
    """Return the first status from the round of `export` on, if its `served_sources` has `local`."""
    replies = (status["reply"] for status in history.get_replies("status", export["node"]))
    reply = next((item for item in replies if (item["round"] or 0) >= export["round"]), None)
    return reply if reply and "local" in reply.get("served_sources", ()) else None


def _has_shared_entry(history: History, node_id: str, reply: Record, sensor: str) -> bool:
    """Return whether another holder has reported the entry of `reply`, within `MAX_ENTRY_LAG_ROUNDS` of its round."""
    return any(
        abs((status["reply"]["round"] or 0) - reply["round"]) <= MAX_ENTRY_LAG_ROUNDS
        and status["reply"]["encoders"].get(sensor, {}).get("entry_hash") == reply["encoders"][sensor]["entry_hash"]
        for status in history.get_replies("status")
        if status["node"] != node_id
    )


def check_disagreement(history: History) -> Result:
    """At the bound, each copy's RMS distance from the mean embedding is within the threshold times the RMS spread.

    The export of a node that serves `local` has its private encoders in place of its copies. Each of its copies must
    be at an entry that another holder has at that time.
    """
    result = Result()
    for name, exports in itertools.groupby(history.get_records("export"), lambda export: export["name"]):
        copies = defaultdict(dict)
        for export in exports:
            node_id, local_reply = export["node"], _find_local_reply(history, export)
            for sensor, embeddings in export["embeddings"].items():
                if local_reply:
                    result.add_observation(
                        _has_shared_entry(history, node_id, local_reply, sensor),
                        f"{node_id} in export '{name}': no other holder has its {sensor} entry",
                    )
                else:
                    copies[sensor][node_id] = np.array(embeddings)
        disagreements = {}
        for sensor, node_copies in copies.items():
            mean = np.mean(list(node_copies.values()), axis=0)
            spread = np.linalg.norm(mean - mean.mean(axis=0))
            disagreements |= {(sensor, n): np.linalg.norm(copy - mean) / spread for n, copy in node_copies.items()}
        for (sensor, node_id), disagreement in disagreements.items():
            result.add_observation(
                disagreement <= history.fleet["disagreement_threshold"],
                f"{node_id} in export '{name}': {sensor} disagrees by {disagreement:.3f}",
            )
        result.notes.append(f"{name}: at most {max(disagreements.values(), default=0):.4f}")
    return result
