#!/usr/bin/env bash
# Prints the bytes that a tablet sends for each row of a timed CSV file: 200 parts of 200 values, with and without fields.
set -euo pipefail
cd "$(mktemp -d)"
trap 'kill $(jobs -p); wait; rm -rf "$PWD"' EXIT
twinlaw init fleet >/dev/null
for role in plant tablet; do
    twinlaw enrol fleet --role $role --name $role --data $role >/dev/null
    twinlaw serve --data $role --listen 127.0.0.1:0 --log error &
    twinlaw status --data $role --wait 60 >/dev/null
done
for fields in none lot part; do
    python3 - $fields >$fields.csv <<'PY'
import random, sys
from datetime import datetime, timedelta
kind, at = sys.argv[1], datetime(2024, 5, 2)
random.seed(1)
print("part,characteristic,value,gauge,time" + (",heat,description" if kind != "none" else ""))
for part in range(200):
    for line in range(200):
        at += timedelta(seconds=random.randrange(4))
        fields = {"none": "", "lot": f",H-{part // 50},hole {line}", "part": f",H-{part},hole {line}"}[kind]
        print(f"{kind}-{part},C{line},{line + random.gauss(1, 0.01):.4f},G-{line % 8},{at.isoformat()}Z{fields}")
PY
    twinlaw record --data tablet $fields.csv >/dev/null 2>&1
    twinlaw sync --data tablet "$(python3 -c 'import json; print(json.load(open("plant/node.json"))["listen"])')" --json |
        python3 -c "import json, sys; print('fields by $fields: %.2f B' % (json.load(sys.stdin)['bytes_sent'] / 40000))"
done
