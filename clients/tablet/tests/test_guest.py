"""The library as a guest in another program's process, on Linux."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from shop import PATIENCE_S, Shop, eventually

# It answers each line of input with the value of that expression.
APP = """
import signal, sys
from twinlaw_tablet import *
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
class Deaf:
    parts_changed = status_changed = lambda *_: None
for line in sys.stdin:
    print(repr(eval(line)), flush=True)
"""
WINDOW_S = 12


class App:
    def __init__(self, shop: Shop) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen([sys.executable, "-c", APP], stdin=pipe, stdout=pipe, text=True)
        shop.ending.enter_context(self.process)
        shop.ending.callback(self.process.kill)
        self.folder, self.kernel = shop.enrol("bay"), Path(f"/proc/{self.process.pid}")

    def __call__(self, expression: str) -> str:
        assert self.process.stdout
        print(expression, file=self.process.stdin, flush=True)
        return str(self.process.stdout.readline()).strip()

    def open(self, *peers: str) -> None:
        assert self(f"(tablet := Tablet('{self.folder}', Settings(peers={peers}))).set_listener(Deaf())") == "None"

    def counts(self, name: str) -> list[str]:
        """That line of each thread's status."""
        files = [str(path) for path in self.kernel.glob("task/*/status")]
        found = subprocess.run(["grep", "-h", f"^{name}:", *files], check=False, capture_output=True, text=True)
        return found.stdout.split()[1::2]


def test_it_handles_no_signal_maps_no_file_and_leaves_no_thread(shop: Shop) -> None:
    app = App(shop)
    # With a process's first thread, the C library sets a handler of its own.
    app("__import__('threading').Thread().start()")
    eventually(lambda: len(app.counts("SigCgt")) == 1)
    before = app.counts("SigCgt"), app.counts("SigIgn")
    app.open(shop.address)
    photo = "Attachment(name='p', media_type='image/png', content=__import__('os').urandom(3 << 20))"
    app(f"tablet.record([Note('A', 'burr', {photo})])")
    eventually(lambda: any(app.folder.glob("store/*index.checkpoint")))
    assert app("tablet.reading('A').entries") == "1"
    assert str(app.folder) not in (app.kernel / "maps").read_text()
    app("tablet.stop()")
    eventually(lambda: (app.counts("SigCgt"), app.counts("SigIgn")) == before)


def test_a_program_may_fork_and_end_without_stopping_it(shop: Shop) -> None:
    app = App(shop)
    app.open(shop.address)
    assert app("(os := __import__('os')).waitpid(os.fork() or sys.exit(), 0)[1]") == "0"
    app("tablet.record([Note('A', 'burr')])")
    app.process.communicate(timeout=PATIENCE_S)
    assert app.process.returncode == 0


@pytest.mark.parametrize("is_linked", [False, True])
def test_it_wakes_at_most_once_a_second_when_idle(shop: Shop, is_linked: bool) -> None:
    app = App(shop)
    app.open(*[shop.address] * is_linked)
    app("tablet.follow(['A']), tablet.record([Note('A', 'burr')])")

    def is_quiet() -> bool:
        before, began = app.counts("voluntary_ctxt_switches"), time.monotonic()
        time.sleep(WINDOW_S)
        after = app.counts("voluntary_ctxt_switches")
        return len(before) == len(after) and sum(map(int, after)) - sum(map(int, before)) <= time.monotonic() - began

    eventually(is_quiet)
    assert app("tablet.status().level") == str(is_linked)


def test_after_a_suspension_it_is_level_only_once_it_has_what_it_missed(shop: Shop) -> None:
    app = App(shop)
    app.open(shop.address)
    app("tablet.follow(['A'])")
    eventually(lambda: app("tablet.status().level") == "True")
    app.process.send_signal(signal.SIGSTOP)
    shop.hold("A")
    time.sleep(7)
    app.process.send_signal(signal.SIGCONT)
    status = "next(tablet.work('A').status for _ in iter(int, 1) if tablet.status().level)"
    assert app(f"{status} == PartStatus.HELD") == "True"
