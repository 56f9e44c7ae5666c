"""Prints what a plant pays for each value of shifts that tablets loaded from inspection files.

    TWINLAW=target/release/twinlaw PYTHONPATH=cases python3 benchmark/file_shifts.py [SHAPE...]

Tablets deliver to one plant. A second plant gets the shifts from the first, as 39 of 40 plants do. Each plant has two
cores. Other tablets have recorded on each part before, so that every run has a parent. The catalogue of parts is left
out, since it only takes time that nothing else wants.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import inspection_files
import twin
from processor_time import processor_s, thread_s

SYNCS_AT_ONCE = 4
# The index is written and merged for a while after the earlier runs.
SETTLING_S = 3
CORES = sorted(os.sched_getaffinity(0))


def import_s(plant: twin.Node) -> float:
    return processor_s(plant) - thread_s(plant, "catalogue")


def measure(fleet: twin.Fleet, shape: str, tablet_count: int, values: int) -> str:
    first = fleet.enrol("plant").start(core=",".join(map(str, CORES[:2])))
    second = fleet.enrol("plant").start(first, core=",".join(map(str, CORES[2:4] or CORES[:2])))
    earlier, tablets = ([fleet.tablet() for _ in range(tablet_count)] for _ in range(2))

    def prepare(number: int) -> None:
        parts = sorted({value.piece.part for value in inspection_files.values(shape, number, values)})
        earlier[number].record(twin.measure(part, "incoming", "1.0") for part in parts)
        earlier[number].sync(first)
        earlier[number].kill()
        tablet = tablets[number]
        tablet.follow(*parts)
        tablet.sync(first)
        with tempfile.TemporaryDirectory() as folder:
            for arguments in inspection_files.write(Path(folder), shape, number, values):
                twin.cli("record", "--data", tablet.data, *arguments)
        tablet.follow("no-part")

    with ThreadPoolExecutor(len(CORES)) as pool:
        list(pool.map(prepare, range(tablet_count)))
    before = first.status()
    twin.until(lambda: second.status()["entries"] >= before["entries"], "the second plant has the earlier runs")
    time.sleep(SETTLING_S)
    began_s = import_s(first), import_s(second)
    with ThreadPoolExecutor(SYNCS_AT_ONCE) as pool:
        sent_bytes = sum(pool.map(lambda tablet: tablet.sync(first)["bytes_sent"], tablets))
    after, total = first.status(), tablet_count * values
    twin.need(after["entries"] - before["entries"] >= total, "some values did not arrive")
    twin.until(lambda: second.status()["entries"] >= after["entries"], "the second plant has the shifts")
    spent_s = import_s(first) - began_s[0], import_s(second) - began_s[1]
    disk_bytes = sum(after[key] - before[key] for key in ("log_bytes", "index_bytes"))
    times = "".join(f"{seconds / total * 1e9:15.0f}" for seconds in spent_s)
    return f"{shape:10}{times}{sent_bytes / total:9.1f}{disk_bytes / total:9.1f}"


parser = inspection_files.parser(__doc__)
parser.add_argument("--tablets", type=int, default=12)
args = parser.parse_intermixed_args()
print(f"For each value, over {args.tablets} shifts of {args.values}")
print("shape           first, ns     second, ns  wire, B  disk, B")
for name in args.shapes or inspection_files.SHAPES:
    with twin.fleet() as new_fleet:
        print(measure(new_fleet, name, args.tablets, args.values), flush=True)
