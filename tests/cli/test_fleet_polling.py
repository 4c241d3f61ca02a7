"""The inputs with which `status --fleet` compares rounds that it has read at different times."""

import time
from pathlib import Path

from sheafmesh.runtime.monitoring.polling import list_endpoints, poll_endpoints
from tests.cli.test_credentials import ENROLL, write_inventory
from tests.cli.test_operator_commands import load_config
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, find_free_address


def test_poll_result_has_the_time_of_its_reply_in_rounds(run_command):
    write_inventory(f"a,{find_free_address()}")
    run_command(ENROLL)
    config = load_config("a")
    with NodeProcess(config):
        start_time = time.monotonic()
        [result] = poll_endpoints(list_endpoints(Path("fleet")), TIMEOUT_SECONDS)
        assert start_time <= result.reply_time_rounds * config.fleet.round_seconds <= time.monotonic()
