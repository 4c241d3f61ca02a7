"""Bad datagrams, requests and data directories are refused, with the documented message."""

from audit.checks.result import Result
from audit.history import History


def check_bad_datagram(history: History) -> Result:
    """Each replayed, stale, reflected, altered or random datagram raises the receiver's refusal counters."""
    result = Result()
    for record in history.get_records("injection"):
        increases = {reason: count - record["before"].get(reason, 0) for reason, count in record["after"].items()}
        increases = {reason: increase for reason, increase in increases.items() if increase}
        summary = f"{record['datagram_count']} {record['name']} datagrams: refused {increases}"
        result.add_observation(
            0 < record["datagram_count"] <= sum(increases.values()), f"{history.format_location(record)}: {summary}"
        )
        result.notes.append(summary)
    return result


def check_bad_request(history: History) -> Result:
    result = Result()
    for record in history.get_records("bad_request"):
        result.add_observation(
            record["status"] == record["expected_status"] and record["expected_text"] in record["reply"]["error"],
            f"{record['name']}: got {record['status']} {record['reply']}, "
            f"expected {record['expected_status']} with '{record['expected_text']}'",
        )
    return result


def check_bad_start(history: History) -> Result:
    """A node on a damaged or locked data directory exits before it answers, and names the cause."""
    result = Result()
    for record in history.get_records("bad_start"):
        result.add_observation(
            record["exit_status"] in (1, 2) and record["expected_text"] in record["output"],
            f"{record['node']}, {record['name']}: exit status {record['exit_status']}, output {record['output']!r}",
        )
    return result
