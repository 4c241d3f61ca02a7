"""Deletes and relabels samples of stored fleets with the installed release: python correct_fleet.py ARCHIVE VERSION...

`corrected-by-0.2.0.tar.xz` is the result of release 0.2.0 for the versions 0.1.0 and 0.2.0.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import samples

COMMAND = [sys.executable, "-m", "sheafmesh"]
OMITTED_FILENAMES = ("identity.key", "node.reserve", "node.sqlite-shm")


def run_command(*arguments):
    subprocess.run([*COMMAND, *arguments], check=True)


def filter_member(member):
    is_omitted = Path(member.name).name in OMITTED_FILENAMES
    return None if is_omitted else member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def correct_samples(directory, *common_options):
    sample_ids = json.loads((directory / "expected.json").read_text())["sample_ids"]
    for command, rows, *options in (
        ("delete", samples.DELETED_ROWS),
        ("relabel", samples.REPLACED_BEAM_ROWS, "--label=beam=0"),
        ("relabel", samples.REMOVED_BLOCKAGE_ROWS, "--label=blockage=" + ",".join(["nan"] * 8)),
    ):
        id_options = [f"--id={key}" for key in sample_ids[rows]]
        run_command("samples", command, directory / "node.toml", *id_options, *options, *common_options)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as output:
        for version in sys.argv[2:]:
            with tarfile.open(Path(__file__).with_name(f"release-{version}.tar.xz")) as archive:
                archive.extractall(Path(name, version), filter="data")
            for node_id in samples.CORRECTED_NODE_IDS:
                correct_samples(node_directory := Path(name, version, "nodes", node_id))
                output.add(node_directory, f"{version}/{node_id}", filter=filter_member)
