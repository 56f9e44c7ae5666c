"""Times `twinlaw record` on one shift's files, each shape at a new tablet.

TWINLAW=target/release/twinlaw PYTHONPATH=cases python3 benchmark/loading.py [SHAPE...]
"""

import resource
import time

import inspection_files
import twin
from processor_time import processor_s


def commands_s() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


parser = inspection_files.parser(__doc__)
parser.add_argument("--runs", type=int, default=3)
args = parser.parse_intermixed_args()
print(f"{args.values} values, least of {args.runs} runs\nshape      seconds  command's processor  tablet's processor")
for shape in args.shapes or inspection_files.SHAPES:
    with twin.fleet() as fleet:
        files, runs = list(inspection_files.write(fleet.root, shape, 0, args.values)), []
        for _ in range(args.runs):
            tablet = fleet.tablet()
            before = time.monotonic(), commands_s(), processor_s(tablet)
            for arguments in files:
                twin.cli("record", "--data", tablet.data, *arguments)
            after = time.monotonic(), commands_s(), processor_s(tablet)
            runs.append([end - start for start, end in zip(before, after, strict=True)])
            twin.need(tablet.status()["entries"] >= args.values, "some values were not recorded")
            tablet.kill()
    wall_s, command_s, tablet_s = map(min, zip(*runs, strict=True))
    print(f"{shape:10}{wall_s:8.2f}{command_s:21.2f}{tablet_s:20.2f}", flush=True)
