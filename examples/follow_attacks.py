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


attacks, shown, cursor = {}, {}, None
for server in itertools.cycle(config["servers"]):
    try:
        if cursor is None:
            page = json.load(get(f"{server}v1/attacks?open=true", {}))
            attacks, cursor = {attack["id"]: attack for attack in page["attacks"]}, page["cursor"]
        trusted = time.monotonic()
        for event_id, kind, data in events(get(f"{server}v1/stream", {"Last-Event-ID": cursor})):
            cursor = event_id or cursor
            if kind == "verdict":
                attacks.update((attack["id"], attack) for attack in data["began"])
                for attack in data["ended"]:
                    attacks.pop(attack["id"], None)
                continue
            # Only a fresh status says that a region's verdicts are all in.
            known = {it["region"] for it in data["regions"] if (it["valid_until_ms"] or 0) > time.time() * 1000}
            for key in sorted(attacks.keys() ^ shown.keys()):
                if key.rsplit("-", 2)[0] in known:
                    attack = shown.pop(key, None) or shown.setdefault(key, attacks[key])
                    print("began" if key in shown else "ended", key, attack["victim"], flush=True)
            if known:
                trusted = time.monotonic()
            elif time.monotonic() > trusted + 1:
                break
    except urllib.error.HTTPError as refusal:
        if refusal.code in (401, 403):
            sys.exit(f"{server}: {json.load(refusal)['error']}")
        if refusal.code in (400, 409):
            cursor = None
    except (OSError, http.client.HTTPException) as error:
        print(f"{server}: {error}", file=sys.stderr)
    time.sleep(0.1)
