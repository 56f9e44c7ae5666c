#!/usr/bin/env bash
# Times an empty `table --since`, and the first listing by status after a restore, at a plant on two cores:
# first-listing.sh TWINLAW [PARTS] [CORES]. Each part has 102 entries.
set -euo pipefail
twinlaw=$(realpath "$1") parts=${2:-500000} cores=${3:-0,1}
cd "$(mktemp -d)"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$PWD"' EXIT

serve() {
    taskset --cpu-list "$cores" "$twinlaw" serve --data "$1" --api 127.0.0.1:0 --listen 127.0.0.1:0 --start-alone >"$1.log" 2>&1 &
    "$twinlaw" status --data "$1" --wait 120 >/dev/null
}
timed() {
    local what=$1 began=$(date +%s%N)
    shift
    "$twinlaw" "$@" >/dev/null 2>errors || { cat errors && exit 1; }
    echo "$what: $((($(date +%s%N) - began) / 1000000)) ms"
}

"$twinlaw" fleet --plants 1 --tablets 1 --patches 10 --order-rate 1 --duration-s 1 --thorough-plants 0 \
    --parts "$parts" --earlier-patches 92 --earlier-orders 5 --data fleet >fleet.log 2>&1
rm -f fleet/plant-00/store/catalogue*
serve fleet/plant-00
timed "first listing with no catalogue" parts --data fleet/plant-00 --status escape
timed "second listing" parts --data fleet/plant-00 --status escape
timed "empty table" table measurements --data fleet/plant-00 --since 2200-01-01 --output rows.csv
sleep 5
timed backup backup --data fleet/plant-00 --output backup
kill %+ && wait
timed restore restore backup --data restored
serve restored
timed "first listing after the restore" parts --data restored --status escape
