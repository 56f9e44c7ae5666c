#!/usr/bin/env bash
# With the twinlaw binary $1 of version 0.1.0, makes in the new folder $2 a history that laws 2 read worse than laws 1:
# data folders, backups, a suffix file and exports, with the readings that it gave.
set -euo pipefail
twinlaw=$(realpath "$1")
mkdir "$2" && cd "$2"
scratch=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$scratch" ./*/node.json' EXIT

"$twinlaw" init "$scratch/fleet" > fleet-id
start() {
    "$twinlaw" enrol "$scratch/fleet" --role "$1" --name "$(basename "$2")" --data "$2"
    "$twinlaw" serve --data "$2" --listen 127.0.0.1:0 2> "$scratch/$(basename "$2").log" &
    until "$twinlaw" status --data "$2" --json 2> /dev/null | grep -q '"ready":true'; do sleep 0.1; done
}
address() { sed 's/.*"listen": *"\([^"]*\)".*/\1/' "$1/node.json"; }
order() { echo "{\"key\":\"$2\",\"by\":\"quality\",\"steps\":[$3]}" | "$twinlaw" order --data "$1" -; }
record() { echo "$1" > "$scratch/patch.jsonl" && "$twinlaw" record --data tablet "$scratch/patch.jsonl"; }
measure() { record "{\"kind\":\"measure\",\"part\":\"$1\",\"characteristic\":\"$2\",\"value\":\"10.0\"${3:-}}"; }
revise() { order plant "plan-$1" "{\"kind\":\"revise\",\"part\":\"$1\",\"revision\":\"A\",\"characteristics\":[$2]}"; }
deliver() { "$twinlaw" sync --data tablet "$(address plant)"; }
start plant plant
start plant "$scratch/far"
start tablet tablet

"$twinlaw" follow --data tablet good bare samples late unsent
for part in good samples late unsent; do revise $part '{"characteristic":"bore","upper":"10.1"}'; done
revise bare '{"characteristic":"finish","requirement":"Ra 1.6 at most"}'
deliver
for part in good late unsent; do measure $part bore; done
measure bare finish
measure samples bore ',"sample":"1","gauge":"G-3"'
measure samples bore ',"sample":"2","gauge":"G-7"'
deliver
for part in good bare samples late unsent; do order plant "ship-$part" "{\"kind\":\"release\",\"part\":\"$part\"}"; done
order plant void '{"kind":"void","part":"samples","gauge":"G-3","text":"drifted"}'
measure late Bore
deliver
order plant in-right '{"kind":"install","part":"left","assembly":"right"}'
order "$scratch/far" in-left '{"kind":"install","part":"right","assembly":"left"}'
"$twinlaw" sync --data plant "$(address "$scratch/far")"

# The first of these is sealed and in a suffix file, and the second is only in the tablet's journal. No plant has either.
record '{"kind":"tag","part":"unsent","tag":"sealed"}'
"$twinlaw" send --data tablet --output tablet.suffix
measure unsent Bore

for part in good bare samples late unsent left; do
    "$twinlaw" read --data plant $part --json > $part.reading.json
done
"$twinlaw" read --data plant left --deep --json > left.deep.json
for part in good bare; do "$twinlaw" export --data plant $part --output $part.export; done
# Enough long names that the plant saves its catalogue, which has each part's status by laws 1.
start tablet "$scratch/filler"
printf '{"kind":"tag","part":"%01000d","tag":"filler"}\n' $(seq 1200) > "$scratch/filler.jsonl"
"$twinlaw" record --data "$scratch/filler" "$scratch/filler.jsonl" 2> /dev/null
"$twinlaw" sync --data "$scratch/filler" "$(address plant)"
until [ -e plant/store/catalogue ]; do "$twinlaw" parts --data plant --status released && sleep 1; done
for node in plant tablet; do "$twinlaw" backup --data $node --output $node-backup; done
