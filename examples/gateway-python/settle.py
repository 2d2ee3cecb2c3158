#!/usr/bin/env python3
"""Settles a firm's payments through its Laketon gateway, with only the standard library.

Usage: settle.py GATEWAY_URL TOKEN_FILE PAYMENTS_FILE LEDGER_FILE

PAYMENTS_FILE has one line KEY,PAYEE_MEMBER,AMOUNT for each payment of this firm, and only ever grows.
The program posts the payments that the stream has not shown, and nets those of all firms into LEDGER_FILE.
Once its own are final, it prints the proof of the last one and exits. It may be killed and run again at any time.
"""

import http.client
import json
import os
import re
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

MAX_ENTRY_COUNT = 4096
TIMEOUT_SECONDS = 30
PAYMENT_DATA = re.compile(rb"([0-9]{1,9}),([0-9]{1,9})")


class Gateway:
    def __init__(self, url, token):
        self.url = url.rstrip("/")
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def send_request(self, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        return urllib.request.urlopen(urllib.request.Request(self.url + path, data, self.headers), timeout=TIMEOUT_SECONDS)

    def fetch_json(self, path, body=None):
        with self.send_request(path, body) as response:
            return json.load(response)


def read_payments(path):
    """Returns the data of each key, in the order of the file."""
    payments = {}
    for line in path.read_text().splitlines():
        key, _, data = line.partition(",")
        if not re.fullmatch(r"[\w.-]{1,64}", key, re.ASCII) or key in payments or not PAYMENT_DATA.fullmatch(data.encode()):
            sys.exit(f"{path}: line={line!r}, expected KEY,PAYEE_MEMBER,AMOUNT with a new key")
        payments[key] = data.encode()
    if not payments:
        sys.exit(f"{path} is empty, expected at least one payment")
    return payments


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


def settle_payments(gateway, payments, ledger_path):
    """Returns the proof of the last payment. After any failure it can start again, also on a gateway that has lost its disk."""
    status, ledger, keys = gateway.fetch_json("/v1/status"), load_ledger(ledger_path), list(payments)
    if status["state"] == "catching-up":
        raise ConnectionError("gateway is catching up")
    ledger.setdefault("next_batch", status["first_batch"])
    if ledger.setdefault("settled_count", 0) == ledger.get("posted_count", 0):
        ledger["first_attempt_batch"] = status["applied_batch"]
    ledger["posted_count"] = len(keys)
    save_ledger(ledger_path, ledger)

    # The stream is opened first, so that it fails if the gateway restarts, and may have lost its disk, after an acknowledgement.
    with gateway.send_request(f"/v1/stream?from_batch={ledger['next_batch']}") as stream:
        for start in range(ledger["settled_count"], len(keys), MAX_ENTRY_COUNT):
            entries = [{"key": key, "data": payments[key].hex()} for key in keys[start : start + MAX_ENTRY_COUNT]]
            gateway.fetch_json("/v1/entries", {"entries": entries, "first_attempt_batch": ledger["first_attempt_batch"]})
        is_settled = ledger["settled_count"] >= len(keys)
        while not is_settled:
            line = json.loads(stream.readline())
            if line["type"] == "batch":
                ledger["next_batch"] = line["batch"] + 1
                save_ledger(ledger_path, ledger)
                is_settled = ledger["settled_count"] >= len(keys)
            else:
                apply_entry(ledger, line)
                ledger["settled_count"] += line["member"] == status["member"] and line["key"] in payments

    last = gateway.fetch_json(f"/v1/entries?key={keys[-1]}")
    return gateway.fetch_json(f"/v1/batches/{last['batch']}/entries/{last['index']}/proof?wait=20s")


def main():
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    token_path, payments_path, ledger_path = map(Path, sys.argv[2:])
    gateway, payments = Gateway(sys.argv[1], token_path.read_text().strip()), read_payments(payments_path)
    while True:
        try:
            print(json.dumps(settle_payments(gateway, payments, ledger_path)))
            return
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                sys.exit(error.read().decode())
            print(f"retrying after: {error!r}", file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main()
