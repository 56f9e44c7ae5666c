"""Times a tablet's calls through the HTTP API and each binding, and prints the medians in milliseconds.

Run it with a release build of `twinlaw` on the PATH and of this package installed, and with `tests`, `faults` and the HTTP
client on the PYTHONPATH. `Speed.kt` does the same work as `shift`.
"""

import json
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import jvm
from shop import Shop, open_shop
from twinlaw import Client
from twinlaw.types import Characteristic
from twinlaw_tablet import Measure, Tablet

ROUNDS, REPEATS = 3, 30
FEW, MANY = [f"S{number}" for number in range(10)], [f"L{number}" for number in range(400)]
Values = list[tuple[str, str, str]]
Times = dict[str, list[float]]


def values(parts: list[str], characteristics: int) -> Values:
    return [(part, f"C{n}", f"12.{n * 37 % 1000:03}") for part in parts for n in range(characteristics)]


def prepare(shop: Shop) -> None:
    for parts, count in [(FEW, 20), (MANY, 125), (["wide"], 2000)]:
        lines: list[Characteristic] = [{"characteristic": f"C{n}", "lower": "12", "upper": "13"} for n in range(count)]
        shop.plan(*parts, lines=lines)
    files = [values(FEW[:1], 20)] * REPEATS + [values(MANY, 125)]
    for number, rows in enumerate(files):
        text = "".join(f"{','.join(row)},{1990 + number}-03-02T07:05:09Z\n" for row in rows)
        (shop.folder / f"{number}.csv").write_text(f"Serial,Characteristic,Value,Time\n{text}")


def shift(shop: Shop, tablet: Client | Tablet, times: Times) -> None:
    @contextmanager
    def timed(name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        times[name].append((time.perf_counter() - began) * 1000)

    def record(rows: Values) -> None:
        if isinstance(tablet, Client):
            tablet.record({"kind": "measure", "part": p, "characteristic": c, "value": v} for p, c, v in rows)
        else:
            tablet.record([Measure(p, c, v) for p, c, v in rows])

    follow: Callable[[list[str]], None]
    load: Callable[[str], object]
    work: Callable[[], object]
    if isinstance(tablet, Client):
        follow, load, work = lambda parts: tablet.follow(*parts), tablet.load, tablet.work
    else:
        follow, load, work = tablet.follow, tablet.load_file, tablet.work_list
    follow(FEW)
    tablet.sync(shop.address)
    for number in range(REPEATS):
        with timed("record 1 value"):
            record(values(FEW[:1], 1))
        with timed("load 20 rows"):
            load(f"{shop.folder}/{number}.csv")
        with timed("read 20 characteristics"):
            tablet.reading(FEW[0])
        with timed("list 10 parts"):
            work()
        with timed("sync 21 values"):
            tablet.sync(shop.address)
    follow([*MANY, "wide"])
    tablet.sync(shop.address)
    record(values(["wide"], 2000))
    for _ in range(5):
        with timed("read 2,000 characteristics"):
            tablet.reading("wide")
        with timed("list 50,000 values to measure"):
            work()
    rows = values(MANY, 125)
    with timed("record 50,000 values"):
        record(rows)
    with timed("load 50,000 rows"):
        load(f"{shop.folder}/{REPEATS}.csv")
    with timed("list 400 measured parts"):
        work()
    with timed("sync 102,000 values"):
        tablet.sync(shop.address)


def main() -> None:
    times: dict[str, Times] = {way: defaultdict(list) for way in ("HTTP from Python", "Python", "Kotlin")}
    with tempfile.TemporaryDirectory() as scratch:
        java = jvm.build(Path(scratch), Path(__file__).with_name("Speed.kt"))
        for way in list(times) * ROUNDS:
            with open_shop(Path(tempfile.mkdtemp(dir=scratch))) as shop:
                prepare(shop)
                folder = shop.enrol("bay")
                if way == "Kotlin":
                    for name, ms in map(json.loads, shop.run(*java, "SpeedKt", folder, shop.address).splitlines()):
                        times[way][name].append(ms)
                else:
                    tablet = shop.ending.enter_context(Tablet(folder)) if way == "Python" else shop.serve(folder)
                    shift(shop, tablet, times[way])
                assert shop.plant.reading(MANY[-1])["measurements"]["C124"]["count"] == 2
    print("| call", *times, sep=" | ", end=" |\n")
    for name in times["Python"]:
        print(f"| {name}", *(f"{statistics.median(it[name]):.2f}" for it in times.values()), sep=" | ", end=" |\n")


if __name__ == "__main__":
    main()
