#!/usr/bin/env bash
# Makes the data folders of a plant and a tablet in the new folder $2, with the twinlaw binary $1, and records what they
# read. Both nodes are killed at the end, so opening either folder takes a recovery.
set -euo pipefail
twinlaw=$(realpath "$1")
mkdir "$2" && cd "$2"
scratch=$(mktemp -d)
trap 'kill -9 $(jobs -p); wait 2>/dev/null; rm -r "$scratch" ./*/node.json' EXIT

"$twinlaw" init "$scratch/fleet" > fleet-id
start() {
    "$twinlaw" enrol "$scratch/fleet" --role "$1" --name "$(basename "$2")" --data "$2"
    "$twinlaw" serve --data "$2" --listen 127.0.0.1:0 2> "$scratch/$(basename "$2").log" &
    until "$twinlaw" status --data "$2" --json 2> /dev/null | grep -q '"ready":true'; do sleep 0.1; done
}
order() { echo "{\"key\":\"$1\",\"by\":\"quality\",\"steps\":[$2]}" | "$twinlaw" order --data plant -; }
record() { echo "$2" > "$scratch/patch.jsonl" && "$twinlaw" record --data "$1" "$scratch/patch.jsonl"; }
start plant plant
start tablet tablet
start tablet "$scratch/lost"
address=$(sed 's/.*"listen": *"\([^"]*\)".*/\1/' plant/node.json)

order plan '{"kind":"revise","part":"blade","revision":"A","characteristics":[{"characteristic":"bore","upper":"10.1"}]}'
"$twinlaw" follow --data tablet blade rotor
"$twinlaw" sync --data tablet "$address"
record tablet '{"kind":"measure","part":"blade","characteristic":"bore","value":"10.050"}'
record tablet '{"kind":"note","part":"blade","text":"see","attachment":{"name":"a","type":"text/plain","base64":"cGhvdG8="}}'
"$twinlaw" sync --data tablet "$address"
# Enough small ticks that the plant's log has a dictionary, and abridges the last of them and all that follow.
for number in $(seq 140); do
    order "hold-$number" "{\"kind\":\"hold\",\"part\":\"lot\",\"ref\":\"H-$number\",\"text\":\"under review\"}"
    order "lift-$number" "{\"kind\":\"lift\",\"part\":\"lot\",\"hold\":\"H-$number\"}"
done > /dev/null
order ship '{"kind":"release","part":"blade"},{"kind":"install","part":"blade","assembly":"rotor"}'
record "$scratch/lost" '{"kind":"measure","part":"blade","characteristic":"bore","value":"10.2"}'
"$twinlaw" sync --data "$scratch/lost" "$address"
"$twinlaw" revoke "$scratch/fleet" --name lost --data plant
"$twinlaw" sync --data tablet "$address"
# This suffix stays on the tablet's shelf.
start tablet "$scratch/far"
record "$scratch/far" '{"kind":"tag","part":"casing","tag":"carried"}'
"$twinlaw" send --data "$scratch/far" --output "$scratch/far.suffix"
"$twinlaw" receive --data tablet "$scratch/far.suffix"
# This one stays in the tablet's journal.
record tablet '{"kind":"tag","part":"rotor","tag":"unsealed"}'

"$twinlaw" export --data plant rotor --photos --output rotor.export
"$twinlaw" read --data plant lot --json > plant-lot.reading.json
for node in plant tablet; do
    for part in blade rotor; do "$twinlaw" read --data "$node" "$part" --json > "$node-$part.reading.json"; done
done
