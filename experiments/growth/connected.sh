#!/bin/sh
# connected.sh BINARY TABLETS PLANT_DIR TABLET_DIR  Runs two plants with this many tablets that each send a patch a second.
#
# Each real tablet has a disk of its own, so give them a folder in memory. The plants' should be on a real disk.
set -eu
binary=$1 plants=$(mktemp -d -p "$3") tablets=$(mktemp -d -p "$4")
trap 'rm -rf "$plants" "$tablets"' EXIT
printf '127.0.0.1 here plants\n127.0.0.2 here tablets\n' > "$plants/hosts"
"$binary" fleet plan --hosts "$plants/hosts" --output "$plants/plan" --first-port 7900 \
    --plants 2 --duration-s 10 --order-rate 100 --tablets 0 --trickle-tablets "$2" > /dev/null
start=$(($(date +%s) + 5 + $2 / 100))
run() { "$binary" fleet run --plan "$plants/plan" --host "$1" --data "$2/data" --start $start --records "$plants/records"; }
run 127.0.0.1 "$plants" &
run 127.0.0.2 "$tablets"
wait $!
"$binary" fleet report --plan "$plants/plan" --records "$plants/records"
