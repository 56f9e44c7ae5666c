#!/usr/bin/env bash
# Times recalls of lots and dry runs, by command, on one plant with 100,000 released parts and one part of a million values.
set -euo pipefail
cd "$(mktemp -d)"
trap 'kill $(jobs -p); wait; rm -rf "$PWD"' EXIT
twinlaw init fleet >/dev/null
for role in tablet plant; do
    twinlaw enrol fleet --role $role --name $role --data $role >/dev/null
    twinlaw serve --data $role --listen 127.0.0.1:0 --log error &
    plant=$!
    twinlaw status --data $role --wait 60 >/dev/null
done
python3 - <<'PY'
import json
def order(key, steps):
    json.dump({"key": key, "by": "q", "steps": steps}, open(key, "w"))
fields = lambda part: {"heat": part % 1000, "lot": part % 2}
plan = {"kind": "revise", "revision": "A", "characteristics": []}
order("plan", [plan | {"part": f"P{part}", "fields": fields(part)} for part in range(100_000)])
for key, count in [("ship", 100_000), ("ship-again", 100_000), ("ship-one", 1)]:
    order(key, [{"kind": "release", "part": f"P{part}"} for part in range(count)])
for half in range(2):
    value = {"kind": "measure", "part": "long", "upper": "9"}
    rows = (value | {"characteristic": f"C{half}", "value": f"1.{row}", "fields": {"run": row}} for row in range(500_000))
    open(f"{half}.jsonl", "w").writelines(json.dumps(row) + "\n" for row in rows)
PY
timed() {
    TIMEFORMAT="%2R s: ${*:1:5}"
    time twinlaw "$@" --data plant >/dev/null 2>error || [ $? = 3 ] || cat error
}
timed order plan
timed order ship --dry-run
timed order ship
for field in heat=7 lot=0; do
    timed parts --field $field
    timed recall --field $field --dry-run
    timed recall --field $field --by q --key $field --text bad
done
timed order ship-one --dry-run
timed order ship-again --dry-run
timed recall --field lot=0 --end --by=q --key end --text sound
for half in 0 1; do twinlaw record --data tablet $half.jsonl >/dev/null 2>&1; done
twinlaw sync --data tablet "$(python3 -c 'import json; print(json.load(open("plant/node.json"))["listen"])')" >/dev/null
timed parts --field run=499999
echo 5 >/proc/$plant/clear_refs
grep VmHWM /proc/$plant/status
timed table measurements --output long.parquet
grep VmHWM /proc/$plant/status
