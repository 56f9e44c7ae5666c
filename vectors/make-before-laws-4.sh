#!/usr/bin/env bash
# With the twinlaw binary $1 of the release that had laws 3, makes in the new folder $2 the data folders of three plants and a
# tablet, backups, a suffix file and exports, with the readings that it gave. A fourth plant has been retired.
# All nodes are killed at the end, so opening any folder takes a recovery.
set -euo pipefail
twinlaw=$(realpath "$1")
mkdir "$2" && cd "$2"
scratch=$(mktemp -d)
trap 'kill -9 $(jobs -p); wait 2> /dev/null; rm -rf "$scratch" ./*/node.json' EXIT

"$twinlaw" init "$scratch/fleet" > fleet-id
start() {
    "$twinlaw" enrol "$scratch/fleet" --role "$1" --name "$(basename "$2")" --data "$2"
    "$twinlaw" serve --data "$2" --listen 127.0.0.1:0 "${@:3}" 2> "$scratch/$(basename "$2").log" &
    "$twinlaw" status --data "$2" --wait 60 > /dev/null
}
order() { echo "{\"key\":\"$1\",\"by\":\"quality\",\"steps\":[$2]}" | "$twinlaw" order --data plant -; }
record() { echo "$2" > "$scratch/patch.jsonl" && "$twinlaw" record --data "$1" "$scratch/patch.jsonl" --again; }
now() { date --utc +%FT%T.%3NZ; }
measure() { record tablet "{\"kind\":\"measure\",\"part\":\"$1\",\"characteristic\":\"bore\",\"value\":\"$3\",\"gauge\":\"$2\",\"at\":\"$(now)\"}"; }
first_value() { "$twinlaw" trail --data tablet "$1" --json | grep -m 1 '"kind":"measure"' | sed 's/.*"id":"\([^"]*\)".*/\1/'; }
correct() { record tablet "{\"kind\":\"correct\",\"part\":\"$1\",\"target\":\"$(first_value "$1")\",\"text\":\"typo\"$2}"; }
deliver() { "$twinlaw" sync --data tablet "$address"; }
recall() { "$twinlaw" recall --data plant --gauge "$1" --key "$2" --by quality --text drifted "${@:3}"; }

start plant plant
address=$(sed 's/.*"listen": *"\([^"]*\)".*/\1/' plant/node.json)
start plant second --peer "$address"
start plant third --peer "$address"
start plant "$scratch/closed" --peer "$address"
closed=$!
start tablet tablet

parts=(good again open corrected withdrawn loaded rotor)
"$twinlaw" follow --data tablet "${parts[@]}" keyed
for part in "${parts[@]}"; do
    order "plan-$part" "{\"kind\":\"revise\",\"part\":\"$part\",\"revision\":\"A\",\"characteristics\":[{\"characteristic\":\"bore\",\"upper\":\"10.1\"}]}"
done
kill $closed && wait $closed
"$twinlaw" retire --data plant closed
deliver
measure again G-3 10.0
measure open G-4 10.0
measure rotor G-7 10.0
measure corrected G-7 100.0
correct corrected ',"value":"10.5"'
correct corrected ',"value":"10.05"'
measure withdrawn G-7 10.0
correct withdrawn ''
printf 'serial,characteristic,value,time\nloaded,bore,10.02,2026-03-02T08:15:00Z\n' > loaded.csv
"$twinlaw" record --data tablet loaded.csv
record tablet '{"kind":"note","part":"good","text":"see","attachment":{"name":"a","type":"text/plain","base64":"cGhvdG8="}}'
deliver
recall G-3 ended
recall G-3 its-end --end
deliver
sleep 2
for part in good again; do measure $part G-3 10.0; done
record tablet '{"kind":"count","part":"keyed","counter":"cycles","delta":10}'
deliver
# Enough small ticks that the plants' logs have a dictionary, and abridge the last of them and all that follow.
for number in $(seq 140); do
    order "hold-$number" "{\"kind\":\"hold\",\"part\":\"lot\",\"ref\":\"H-$number\",\"text\":\"under review\"}"
    order "lift-$number" "{\"kind\":\"lift\",\"part\":\"lot\",\"hold\":\"H-$number\"}"
done > /dev/null
order fit '{"kind":"install","part":"good","assembly":"rotor"}'
for part in good again open loaded rotor; do order "ship-$part" "{\"kind\":\"release\",\"part\":\"$part\"}"; done
recall G-4 open
deliver

# No plant has these three. The first is on the tablet's shelf, the second is sealed and in a suffix file, and the third is only
# in the tablet's journal.
start tablet "$scratch/far"
record "$scratch/far" '{"kind":"tag","part":"casing","tag":"carried"}'
"$twinlaw" send --data "$scratch/far" --output "$scratch/far.suffix"
record tablet '{"kind":"tag","part":"keyed","tag":"sealed"}'
"$twinlaw" send --data tablet --output tablet.suffix
"$twinlaw" receive --data tablet "$scratch/far.suffix"
record tablet '{"kind":"count","part":"keyed","counter":"cycles","delta":1}'

for part in "${parts[@]}" keyed lot twinlaw/recalls; do
    "$twinlaw" read --data plant "$part" --json > "${part/\//-}.reading.json"
done
for part in again open corrected rotor; do "$twinlaw" export --data plant $part --photos --output $part.export; done
for node in plant tablet; do "$twinlaw" backup --data $node --output $node-backup; done
