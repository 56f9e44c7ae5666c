"""Two clients keep asking for `/v1/work` while their tablet lets go of history.

Right: every call is answered.
"""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import twin
from entries import photo
from nodes import mesh
from outcome import finish, given, reply

with twin.fleet() as made:
    plant = mesh(made, 2)[0]
    tablet = made.enrol("tablet").start(plant, options=["--disk-budget", "4MiB"])
    parts = [f"SN-{number}" for number in range(10_000)]  # Their names fill several pages.
    tablet.record(twin.measure(part, "C1", "10.00") for part in parts)
    asked = json.dumps({"parts": parts[::20]}).encode()
    tablet.sync(plant)
    done, errors = threading.Event(), list[str]()

    def ask() -> None:
        while not done.is_set():
            if (answer := reply(lambda: tablet.call("POST", "work", asked))) != "200":
                errors.append(answer)

    def lettings_go() -> int:
        return tablet.data.with_suffix(".log").read_text().count("let go of old history")

    with ThreadPoolExecutor() as pool:
        for _ in range(2):
            pool.submit(ask)
        for number in range(300):
            reply(partial(tablet.record, [photo(f"OLD-{number}", 700_000)[0]]))
            reply(lambda: tablet.sync(plant))
            if done.wait(0.2) or errors or lettings_go() >= 15:
                break
        done.set()
    given(errors or lettings_go(), "the tablet let go of nothing")
    finish([f"`work` got {it}" for it in errors[:1]], f"`work` was answered across {lettings_go()} lettings go")
