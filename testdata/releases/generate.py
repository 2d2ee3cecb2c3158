#!/usr/bin/env python3
"""Usage: generate.py PROGRAM_DIRECTORY OUTPUT.tar.xz

Writes the directories of a stopped four-member network that the laketon and laketon-lab in PROGRAM_DIRECTORY have run.
Its history has a conviction, a key rotation and seals. responses.json holds what member 0 served last.
"""
import hashlib
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

BASE_PORT = 9700
SCENARIO = {
    "description": "fixture", "members": 4, "seed": 1, "duration": "3s",
    "parameters": {"period_ms": 250, "max_time_error_ms": 2000, "epoch_length": 8, "seal_lag": 8},
    "liars": {"count": 1, "behaviours": ["conflicting_votes"]},
}
program_directory, output_path = (Path(argument).resolve() for argument in sys.argv[1:])


def get_url(member):
    return next(entry["api_url"] for entry in json.loads(Path("../devnet.json").read_text())["members"] if entry["id"] == member)


def fetch_json(path, member=0):
    for _ in range(200):
        try:
            return json.load(urllib.request.urlopen(get_url(member) + path))
        except OSError:
            time.sleep(0.1)
    raise TimeoutError(path)


def run_cli(*arguments):
    subprocess.run([program_directory / "laketon", *arguments, "--genesis", "genesis.json"], check=True, stdout=subprocess.DEVNULL)


def seal_next_batch():
    batch = fetch_json("/v1/batches/latest")["batch"] + 1
    leader = fetch_json(f"/v1/batches/{batch}?wait=5s")["leader"]
    run_cli("seal", "--node", get_url(leader), "--token-file", f"member-{leader:03}/api-token", "--batch", str(batch), "genesis.json")
    return batch


def extend_history():
    owner_seed = hashlib.sha256(b"laketon-lab 1 0 owner").hexdigest()
    Path("owner-key.json").write_text(json.dumps({"type": "owner_key", "version": 1, "seed": owner_seed}))
    os.chmod("owner-key.json", 0o600)
    fetch_json(f"/v1/batches/{fetch_json('/v1/batches/latest')['batch'] + 4}?wait=20s")
    run_cli("members", "rotate", "--owner-key", "owner-key.json", "--key-file", "member-000/online-keys.json", "--out", "rotation.json")
    run_cli("members", "submit", "--node", get_url(0), "--token-file", "member-000/api-token", "rotation.json")
    while not fetch_json("/v1/handovers")["handovers"]:
        time.sleep(0.1)
    recorded_batch = seal_next_batch()
    fetch_json(f"/v1/batches/{recorded_batch + 8}?wait=20s")
    open_batch = seal_next_batch()
    paths = ["/v1/handovers", "/v1/evidence", f"/v1/batches/{recorded_batch}/seal"] + [f"/v1/batches/{batch}" for batch in range(1, open_batch + 2)]
    Path("responses.json").write_text(json.dumps({"open_batch": open_batch, "responses": {path: fetch_json(path) for path in paths}}))


def select_entry(entry):
    return None if entry.name.endswith("node.log") else entry


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    Path("scenario.json").write_text(json.dumps(SCENARIO))
    subprocess.run([program_directory / "laketon-lab", "run", "scenario.json", "--out", "run", "--base-port", str(BASE_PORT)], check=True, stdout=subprocess.DEVNULL)
    os.chdir("run/cluster")
    members = sorted(Path().glob("member-*"))
    nodes = [subprocess.Popen([program_directory / "laketon", "run", "--config", member / "config.toml"], stderr=subprocess.DEVNULL) for member in members]
    try:
        extend_history()
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
    with tarfile.open(output_path, "w:xz") as output:
        for path in ["genesis.json", "responses.json", *members]:
            output.add(path, filter=select_entry)
