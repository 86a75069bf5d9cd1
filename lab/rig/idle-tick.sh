#!/bin/sh
# Counts the servers' instructions in the last 60 idle ticks of each campaign of `rig gate work`: first with 300 open
# attacks, and then with 3,000. It needs valgrind, and takes some minutes.
#
# Usage: lab/rig/idle-tick.sh target/release/rig [OPTIONS OF THE GATE]
set -e
rig=$1 && shift
counts=$(mktemp)
trap 'rm -f "$counts"' EXIT
# Under valgrind, the gate's own timings mean nothing.
valgrind -q --tool=callgrind --callgrind-out-file="$counts" --combine-dumps=yes \
    --toggle-collect='*Cluster*::run_servers' --zero-before='*::end_of_busy_tick' \
    --dump-before='*::end_of_idle_tick' --dump-before='*Cluster*::finish' \
    "$rig" gate work --runs 1 --checked-every 1000000 "$@" >/dev/null || true
awk '/^desc: Trigger/ { trigger = $0 }
    /^totals/ && trigger ~ /idle_tick/ { ticks[n++ % 60] = $2 }
    /^totals/ && trigger ~ /finish/ {
        sum = 0
        for (tick in ticks) sum += ticks[tick]
        first = first ? first : sum
        printf "%d instructions in an idle tick, on average: %.2f times\n", sum / 60, sum / first
    }' "$counts"
