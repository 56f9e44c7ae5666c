#!/usr/bin/env bash
# With the twinlaw binary $1 of the release that had laws 2, makes in the new folder $2 a history with what laws 3 change:
# data folders, backups, a suffix file and exports, with the readings that it gave.
set -euo pipefail
twinlaw=$(realpath "$1")
mkdir "$2" && cd "$2"
scratch=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$scratch" ./*/node.json' EXIT

"$twinlaw" init "$scratch/fleet" > fleet-id
start() {
    "$twinlaw" enrol "$scratch/fleet" --role "$1" --name "$1" --data "$1"
    "$twinlaw" serve --data "$1" --listen 127.0.0.1:0 "${@:2}" 2> "$scratch/$1.log" &
    until "$twinlaw" status --data "$1" --json 2> /dev/null | grep -q '"ready":true'; do sleep 0.1; done
}
order() { echo "{\"key\":\"$1\",\"by\":\"quality\",\"steps\":[$2]}" | "$twinlaw" order --data plant -; }
record() { echo "$1" > "$scratch/patch.jsonl" && "$twinlaw" record --data tablet "$scratch/patch.jsonl" --again; }
measure() { record "{\"kind\":\"measure\",\"part\":\"$1\",\"characteristic\":\"bore\",\"value\":\"10.0\",\"gauge\":\"$2\"}"; }
deliver() { "$twinlaw" sync --data tablet "$(sed 's/.*"listen": *"\([^"]*\)".*/\1/' plant/node.json)"; }
recall() { "$twinlaw" recall --data plant --gauge "$1" --key "$2" --by quality --text drifted "${@:3}"; }
start plant --start-alone
start tablet

"$twinlaw" follow --data tablet good again open voided keyed rotor
for part in good again open voided rotor; do
    order "plan-$part" "{\"kind\":\"revise\",\"part\":\"$part\",\"revision\":\"A\",\"characteristics\":[{\"characteristic\":\"bore\",\"upper\":\"10.1\"}]}"
done
deliver
measure again G-3
measure open G-4
measure voided G-5
measure rotor G-7
deliver
recall G-3 ended
recall G-3 its-end --end
for key in void-1 void-2; do order $key '{"kind":"void","part":"voided","gauge":"G-5","text":"dropped"}'; done
deliver
for part in good again; do measure $part G-3; done
measure voided G-5
echo '{"kind":"count","part":"keyed","counter":"cycles","delta":10}' > "$scratch/keyed.jsonl"
"$twinlaw" record --data tablet "$scratch/keyed.jsonl"
deliver
order fit '{"kind":"install","part":"good","assembly":"rotor"}'
for part in good again open voided rotor; do order "ship-$part" "{\"kind\":\"release\",\"part\":\"$part\"}"; done
recall G-4 open
deliver

# The first of these is sealed and in a suffix file, and the second is only in the tablet's journal. No plant has either.
record '{"kind":"tag","part":"keyed","tag":"sealed"}'
"$twinlaw" send --data tablet --output tablet.suffix
record '{"kind":"count","part":"keyed","counter":"cycles","delta":1}'

for part in good again open voided keyed rotor twinlaw/recalls; do
    "$twinlaw" read --data plant $part --json > "${part/\//-}.reading.json"
done
for part in again open voided rotor; do "$twinlaw" export --data plant $part --output $part.export; done
for node in plant tablet; do "$twinlaw" backup --data $node --output $node-backup; done
