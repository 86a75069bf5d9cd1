#!/bin/bash
# Counts the instructions of the controller's plan in each phase of a campaign, and again with ten times the victims.
# It needs valgrind and jq. Further arguments go to cargo.
#
#     lab/controller-work.sh [VICTIMS]
set -euo pipefail
few=${1:-1000}
tests=$(cargo test -q -p floodwatch-controller --lib --no-run --message-format=json "${@:2}" | jq -r '.executable // empty')
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT

count() {
    VICTIMS=$2 valgrind -q --tool=callgrind --callgrind-out-file="$folder/$2" "$tests" "growth::$1" >/dev/null
    callgrind_annotate --inclusive=yes --threshold=100 --auto=no "$folder/$2" |
        sed -nE 's/^ *([0-9,]+) .*::phase_([a-z0-9_]+)( .*)?$/\2 \1/p' | tr -d , | sort -u -k1,1
}

printf '%-10s %-22s %15s %15s %6s\n' victims phase "$few" "$((10 * few))" ratio
for layout in scattered crowded; do
    join <(count $layout "$few") <(count $layout $((10 * few))) |
        awk -v layout=$layout '{ printf "%-10s %-22s %15.0f %15.0f %6.2f\n", layout, $1, $2, $3, $3 / $2 }'
done
