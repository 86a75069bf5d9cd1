#!/bin/sh
# The two figures of `rig gate work`, in instructions instead of time. It needs valgrind, two cores and 20 minutes.
#
# Usage: lab/rig/count-work.sh target/release/rig SEED
rig=${1:?the program rig} seed=${2:?a seed} cluster=floodwatch_rig::cluster
folder=$(mktemp -d) || exit
trap 'rm -r "$folder"' EXIT

# Writes a line for each tick, with its kind and the instructions of the senders or of the servers.
count() {
    valgrind -q --tool=callgrind --callgrind-out-file="$folder/$1.out" --combine-dumps=yes \
        --toggle-collect="$cluster::Cluster::run_$1" --dump-before="$cluster::Cluster::finish" \
        --dump-before="$cluster::Work::mark_end::end_of_idle_tick" \
        --dump-before="$cluster::Work::mark_end::end_of_busy_tick" \
        "$rig" gate work --seed "$seed" --checked-every 1000000 >/dev/null
    grep -E '^(desc: Trigger|totals)' "$folder/$1.out" | sed 's/.*[: ]//' | paste - - >"$folder/$1"
}
count servers &
count senders
wait

# A campaign's last 80 ticks are settled, and the 80 that begin 360 before its end are steady.
paste "$folder/servers" "$folder/senders" | awk '
    { is_idle[NR] = /idle/; servers[NR] = $2; all[NR] = $2 + $4 }
    /finish/ {
        campaigns++
        for (back = 80; back > 0; back--) {
            total[campaigns] += all[NR - 280 - back]
            if (is_idle[NR - back]) { sum += servers[NR - back]; ticks++ }
        }
        idle[campaigns] = sum / ticks; sum = ticks = 0
    }
    END {
        figures = "%s: %.0f instructions with 300 open and %.0f with 3000: %.2f times\n"
        printf figures, "all work", total[1], total[2], total[2] / total[1]
        printf figures, "an idle tick", idle[1], idle[2], idle[2] / idle[1]
    }'
