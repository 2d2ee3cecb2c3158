#!/usr/bin/env python3
"""Settles a firm's payments through its Laketon gateway, with only the standard library.

Usage: settle.py GATEWAY_URL TOKEN_FILE PAYMENTS_FILE LEDGER_FILE

PAYMENTS_FILE has one line KEY,PAYEE_MEMBER,AMOUNT for each payment of this firm, and only ever grows. A line counts once it has its line feed.
The program posts the payments that the stream has not shown, and nets those of all firms into LEDGER_FILE, from the ledger's first_batch to the present.
Once its own are final, it prints the proof of the last one, if the gateway retains that, and exits. It may be killed and run again at any time.
"""

import fcntl
import http.client
import json
import os
import re
import sys
import time
import urllib.error
import urllib.request
import zlib
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAX_ENTRY_COUNT = 4096
MAX_REQUEST_COUNT = 8
TIMEOUT_SECONDS = 30
SAVE_INTERVAL_SECONDS = 1
PAYMENT_DATA = re.compile(rb"([0-9]{1,9}),([0-9]{1,9})")


class Gateway:
    def __init__(self, url, token):
        self.url = url.rstrip("/")
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # http_proxy must not receive the token.

    def send_request(self, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        return self.opener.open(urllib.request.Request(self.url + path, data, self.headers), timeout=TIMEOUT_SECONDS)

    def fetch_json(self, path, body=None):
        with self.send_request(path, body) as response:
            return json.load(response)


def read_payments(path):
    """Returns the data of each key, in the order of the file. The writer may not have finished a line without a line feed."""
    *lines, incomplete_line = path.read_text(encoding="utf-8-sig", errors="replace").split("\n")
    if incomplete_line:
        print(f"{path}: ignoring line={incomplete_line!r} until it ends with a line feed", file=sys.stderr)
    payments = {}
    for line in filter(None, lines):
        key, _, data = line.partition(",")
        if not re.fullmatch(r"[\w.-]{1,64}", key, re.ASCII) or key in payments or not PAYMENT_DATA.fullmatch(data.encode()):
            sys.exit(f"{path}: line={line!r}, expected KEY,PAYEE_MEMBER,AMOUNT with a new key")
        payments[key] = data.encode()
    return payments


def compute_checksum(payments, payment_count):
    return zlib.crc32(b"".join(b"%s,%s\n" % (key.encode(), data) for key, data in list(payments.items())[:payment_count]))


def load_ledger(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return {name: int(value) for name, value in (line.split("=") for line in lines)}


def save_ledger(path, ledger):
    """Replaces the balances and the stream position together, so that no batch is applied twice."""
    with open(f"{path}.new", "w") as file:
        file.writelines(f"{name}={value}\n" for name, value in sorted(ledger.items()))
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)
    directory = os.open(path.parent, os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


def apply_entry(ledger, entry):
    """Ignores data that is no payment, because any firm can post any bytes."""
    if payment := PAYMENT_DATA.fullmatch(bytes.fromhex(entry["data"])):
        payee, amount = map(int, payment.groups())
        for member, change in (entry["member"], -amount), (payee, amount):
            ledger[f"balance.{member}"] = ledger.get(f"balance.{member}", 0) + change


def post_payments(gateway, payments, ledger):
    """Returns once all unsettled payments are final. After any failure, a new call repeats them in order.

    With first_attempt_batch=1, a gateway takes a new key only if it remembers all final ones. The present batch would make a lost ledger pay again.
    """
    keys, first_attempt_batch = list(payments), ledger.get("first_attempt_batch", 1)
    unanswered, next_index = deque(), ledger["settled_count"]
    with ThreadPoolExecutor(MAX_REQUEST_COUNT) as executor:
        while unanswered or next_index < len(keys):
            while len(unanswered) < MAX_REQUEST_COUNT and next_index < len(keys):
                entries = [{"key": key, "data": payments[key].hex()} for key in keys[next_index : next_index + MAX_ENTRY_COUNT]]
                request = {"entries": entries, "first_attempt_batch": first_attempt_batch}
                if unanswered:  # Concurrent requests keep their order only behind the last key of their predecessor.
                    request["after"] = keys[next_index - 1]
                unanswered.append(executor.submit(gateway.fetch_json, "/v1/entries", request))
                next_index += len(entries)
            for state in unanswered.popleft().result()["entries"]:
                if state["batch"] < ledger["next_batch"]:
                    sys.exit(f"key={state['key']} is final in batch={state['batch']}, expected an entry from next_batch={ledger['next_batch']} on")
                first_attempt_batch = state["batch"]  # No later payment is in an earlier batch.


def settle_payments(gateway, payments, ledger_path):
    """After any failure it can start again, also on a gateway that has lost its disk."""
    status, ledger, keys = gateway.fetch_json("/v1/status"), load_ledger(ledger_path), list(payments)
    if status["state"] == "catching-up":
        raise ConnectionError("gateway is catching up")
    if "member" not in ledger:  # Keys are unique only for one member id, and a firm that leaves and joins gets another.
        ledger["member"] = status["member"]
        save_ledger(ledger_path, ledger)
    has_same_member, first_saved_batch = ledger["member"] == status["member"], 0
    can_post = has_same_member and status["state"] != "left"
    if "next_batch" not in ledger:
        ledger["first_batch"] = ledger["next_batch"] = status["first_batch"]
        first_saved_batch = status["applied_batch"]  # The gateway may prune an earlier position before the next run.
    checksum = compute_checksum(payments, ledger.setdefault("settled_count", 0))
    if len(keys) < ledger["settled_count"] or ledger.get("settled_crc32", checksum) != checksum:
        sys.exit(f"the payments file does not start with the ledger's settled_count={ledger['settled_count']} payments, expected a file that only grows")

    def is_complete():
        return (ledger["settled_count"] == len(keys) or not can_post) and ledger["next_batch"] > status["applied_batch"]

    if can_post:
        post_payments(gateway, payments, ledger)
    with gateway.send_request(f"/v1/stream?from_batch={ledger['next_batch']}") as stream:
        is_settled, save_time = is_complete(), 0
        while not is_settled:
            line = json.loads(stream.readline())
            if line["type"] == "batch":
                ledger["next_batch"] = line["batch"] + 1
                if ledger["settled_count"] > 0:  # Payments become final in their order, so the ledger has seen each one since the first.
                    ledger["first_attempt_batch"] = ledger["next_batch"]
                if (is_settled := is_complete()) or line["batch"] >= first_saved_batch and time.monotonic() >= save_time:
                    save_ledger(ledger_path, ledger | {"settled_crc32": compute_checksum(payments, ledger["settled_count"])})
                    save_time = time.monotonic() + SAVE_INTERVAL_SECONDS
            elif line["type"] == "entry":
                apply_entry(ledger, line)
                if line["member"] == ledger["member"] and ledger["settled_count"] < len(keys) and line["key"] == keys[ledger["settled_count"]]:
                    if line["data"] != payments[line["key"]].hex():
                        sys.exit(f"key={line['key']} is final with data={line['data']}, expected {payments[line['key']].hex()}")
                    ledger.update(settled_count=ledger["settled_count"] + 1, settled_batch=line["batch"], settled_index=line["index"])

    if not has_same_member:
        sys.exit(f"the gateway has member={status['member']}, expected the ledger's member={ledger['member']}; "
                 f"if that is this firm's former id and has left before next_batch={ledger['next_batch']}, write the new id into the ledger")
    if ledger["settled_count"] < len(keys):
        sys.exit(f"the firm has left, and the ledger has seen no payment from key={keys[ledger['settled_count']]} on; GET /v1/queue lists the dropped ones")
    if ledger.get("settled_batch", 0) >= status["first_batch"]:
        print(json.dumps(gateway.fetch_json(f"/v1/batches/{ledger['settled_batch']}/entries/{ledger['settled_index']}/proof?wait=20s")))


def main():
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    token_path, payments_path, ledger_path = map(Path, sys.argv[2:])
    lock_file = open(f"{ledger_path}.lock", "w")
    try:
        fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        sys.exit(f"{lock_file.name}: {error}; expected no other process on this ledger")
    gateway, payments = Gateway(sys.argv[1], token_path.read_text().strip()), read_payments(payments_path)
    while True:
        try:
            return settle_payments(gateway, payments, ledger_path)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                is_start_pruned = error.code == 410 and "/v1/stream" in error.url and "next_batch" not in load_ledger(ledger_path)
                is_proof_late = error.code == 404 and "/proof" in error.url
                if not is_start_pruned and not is_proof_late:
                    sys.exit(f"{error}: {error.read().decode()}")
            print(f"retrying after: {error!r}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main()
