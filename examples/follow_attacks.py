#!/usr/bin/env python3
"""Prints each attack as it begins and ends, by the steps in docs/clients.md. It needs only Python 3.11.

    examples/follow_attacks.py prod/reader.toml
"""

import http.client
import itertools
import json
import ssl
import sys
import time
import tomllib
import urllib.error
import urllib.request

with open(sys.argv[1], "rb") as file:
    config = tomllib.load(file)
tls = ssl.create_default_context(cadata=config.get("ca"))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))


def get(url, headers):
    if "token" in config:
        headers["Authorization"] = f"Bearer {config['token']}"
    # Statuses come four times a second, so this much silence is a dead server.
    return opener.open(urllib.request.Request(url, headers=headers), timeout=2)


def events(stream):
    fields = {}
    for line in stream:
        name, _, value = line.decode().rstrip("\n").partition(":")
        if name:
            fields[name] = value.removeprefix(" ")
        elif "data" in fields:
            yield fields.get("id"), fields["event"], json.loads(fields["data"])
            fields = {}


def open_attacks(server):
    page = json.load(get(f"{server}v1/attacks?open=true", {}))
    found, cursor = page["attacks"], page["cursor"]
    while page.get("next"):
        page = json.load(get(f"{server}v1/attacks?open=true&before={page['next']}", {}))
        found += page["attacks"]
    return {attack["id"]: attack for attack in found}, cursor


def is_trusted(region, statuses):
    """Whether the region's verdicts are all in, and still hold."""
    listed = {it["region"]: it for it in statuses["regions"]}
    now = time.time() * 1000
    if region not in listed:
        return now < statuses["now_ms"] + 1000 and any(it["seq"] is not None for it in listed.values())
    status = listed[region]
    return now < (statuses["now_ms"] + 1000 if status["cached_only"] else status["valid_until_ms"] or 0)


def show(change, attack):
    print(change, attack["id"], attack["victim"], flush=True)


attacks, shown, cursor = {}, {}, None
for server in itertools.cycle(config["servers"]):
    try:
        if cursor is None:
            attacks, cursor = open_attacks(server)
        trusted = time.monotonic()
        for event_id, kind, data in events(get(f"{server}v1/stream", {"Last-Event-ID": cursor})):
            cursor = event_id or cursor
            if kind == "verdict":
                attacks.update((attack["id"], attack) for attack in data["began"])
                for attack in data["ended"]:
                    attacks.pop(attack["id"], None)
                continue
            for key in sorted(attacks.keys() ^ shown.keys()):
                if is_trusted(key.rsplit("-", 2)[0], data):
                    attack = shown.pop(key, None) or shown.setdefault(key, attacks[key])
                    show("began" if key in shown else "ended", attack)
            if any(is_trusted(it["region"], data) for it in data["regions"]):
                trusted = time.monotonic()
            elif time.monotonic() > trusted + 1:
                break
    except urllib.error.HTTPError as refusal:
        if refusal.code in (401, 403):
            sys.exit(f"{server}: {json.load(refusal)['error']}")
        if refusal.code in (400, 409):
            cursor = None
        if refusal.code == 409:
            # The ledger is another, and uses the same ids for other attacks.
            for attack in shown.values():
                show("ended", attack)
            shown = {}
    except (OSError, http.client.HTTPException) as error:
        print(f"{server}: {error}", file=sys.stderr)
    time.sleep(0.1)
