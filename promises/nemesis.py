"""Rounds of overlapping faults under load. Each ends by healing, and by proving that history has spread."""

import contextlib
import json
import random
import resource
import shutil
import signal
import time
from pathlib import Path

import power
from archives import Archives
from ending import Asker
from net import Pair, both_ways
from nodes import Fleet, Node, cli, cli_or_fail, now, within
from parts import SHARED
from record import Json

RECOVERY_S = 25
AWAITS_OPERATOR = "twinlaw found --force"
UNAIDED_S = 5
HEAD_BYTES = 81_920
KEY_FILES = ("key", "enrolment", "api-token", "first-decree")
CUTS = ("reset", "silent", "one-way")


class Nemesis:
    def __init__(self, fleet: Fleet, rng: random.Random) -> None:
        self.fleet, self.rng, self.count = fleet, rng, 0
        self.copies: dict[str, Json] = {}
        self.paused: list[Node] = []
        self.lasting: list[Json] = []  # The faults whose `until` is the next heal.
        self.full: list[tuple[Node, Json]] = []
        self.away: list[Node] = []
        self.cut: Json = {}
        self.archives = Archives(fleet, rng)
        self.holed: set[str] = set()  # Each may have lost sectors that it has not yet read.

    def note(self, fault: str, **more: object) -> Json:
        self.fleet.events.append(event := {"is": "fault", "fault": fault, "t": now(), **more})
        return event

    def signal(self, node: Node, number: int) -> None:
        if node.process:
            node.process.send_signal(number)

    def image(self, node: Node, path: Path) -> None:
        """Copies the files of a frozen process."""
        began = now()
        if node.process:
            self.signal(node, signal.SIGSTOP)
            tasks = Path(f"/proc/{node.process.pid}/task")
            with contextlib.suppress(OSError):
                within(5, lambda: all(") T " in (task / "stat").read_text() for task in tasks.iterdir()), 0.005)
        shutil.copytree(node.data, path)
        self.signal(node, signal.SIGCONT)
        self.fleet.events.append({"is": "frozen", "node": node.name, "t": began, "until": now()})

    def back_up(self, node: Node, path: Path) -> bool:
        began = now()
        within(RECOVERY_S, lambda: node.call("GET", "status")[0]["code"] == 200)
        for record in node.data.glob("store/damaged-*") if "wide_damage" in self.fleet.theme.troubles else []:
            record.unlink()  # The operator accepts the loss.
        done, after = cli_or_fail("backup", "--data", node.data, "--output", path, program=node.program), node.status()
        is_bare = not any(after.get(it) for it in (["ready"] if node.role == "plant" else ["entries", "deferred"]))
        self.command("backup", node, done.returncode, done.stderr, began=began, is_bare=is_bare and "role" in after)
        return not done.returncode

    def copy(self, node: Node) -> None:
        """Keeps either a `twinlaw backup`, or an image."""
        self.count += 1
        path, began = self.fleet.root / f"copy-{self.fleet.mark}{self.count}", now()
        how = self.rng.choice(["backup", "backup", "image"])
        if how == "image":
            self.image(node, path)
        elif not self.back_up(node, path):
            return
        if older := self.copies.get(node.name):
            shutil.rmtree(older["path"])
        kept = {"kept_life": node.life, "kept_before": began, "kept_until": now()}
        self.copies[node.name] = kept | {"how": how, "path": str(path)}

    def rehearse_a_restore(self, node: Node) -> None:
        """Backs the node up, and restores that to a folder which no node uses."""
        backup, spare = (self.fleet.root / f"copy-{node.name}.{it}" for it in ("rehearsal", "spare"))
        if self.back_up(node, backup):
            done = cli("restore", backup, "--data", spare)
            self.command("restore", node, done.returncode, done.stderr)
            for path in (backup, spare):
                shutil.rmtree(path, ignore_errors=True)

    def command(self, verb: str, node: Node, exit_: int, said: bytes, **more: object) -> None:
        told = {"verb": verb, "node": node.name, "t": now(), "exit": exit_, "said": said.decode()}
        self.fleet.events.append(told | more | {"is": "command"})

    def lose_disk(self, node: Node, restore: float = 0.6, stays_down: bool = False) -> None:
        node.kill()
        kept = self.copies.get(node.name) if self.rng.random() < restore else None
        self.note(f"restore-{kept['how']}" if kept else "wipe", node=node.name, lost_life=node.life, **(kept or {}))
        shutil.rmtree(node.data if kept else node.data / "store", ignore_errors=True)
        if not kept and self.rng.random() < 0.5:  # Only its keys were kept somewhere else.
            for file in (it for it in node.data.iterdir() if it.name not in KEY_FILES):
                shutil.rmtree(file) if file.is_dir() else file.unlink()
        power.forget(node.machine)
        if kept and kept["how"] == "backup":
            done = cli("restore", kept["path"], "--data", node.data, program=node.program)
            assert done.returncode == 0, done.stderr
        elif kept:
            shutil.copytree(kept["path"], node.data)
        node.life, node.dropped = node.life + 1, None
        if not stays_down:
            node.start()
        if node.role == "tablet":
            node.follow()

    def split(self, side: list[Node] | None = None, how: str | None = None) -> list[Node]:
        fleet, rng = self.fleet, self.rng
        how = how or rng.choice(CUTS)
        plants = rng.sample(fleet.plants, rng.randint(1, min(3, len(fleet.plants) - 1)))
        if fleet.theme.sites > 1 and rng.random() < 0.5:
            plants = [plant for plant in fleet.plants if plant.site == plants[0].site]
        side = side or plants + rng.sample(fleet.tablets, rng.randint(1, 6))
        names = [node.name for node in side]
        self.cut["until"] = now()
        fleet.net.split(names, [node.name for node in fleet.nodes if node not in side], how)
        self.cut = self.note(f"split-{how}", side=names, rest=[node.name for node in fleet.nodes if node not in side])
        return [node for node in side if node.role == "plant"]

    def fray(self) -> None:
        rng, names = self.rng, [node.name for node in self.fleet.nodes]
        pairs = [(a, b) for a in names for b in names if a != b]
        cut = {pair for pair in pairs if rng.random() < 0.2}
        delays = {pair: rng.choice([0.02, 0.1, 0.4, 1.5]) for pair in pairs if rng.random() < 0.3}
        self.sever(cut, rng.choice(["reset", "silent"]), delays)

    def sever(self, pairs: set[Pair], how: str, delays: dict[Pair, float] | None = None) -> None:
        """Cuts just these links, in place of any earlier cut. With `one-way`, only the first of a pair is not heard."""
        cut, delays = pairs if how == "one-way" else both_ways(pairs), delays or {}
        self.cut["until"] = now()
        self.fleet.net.fray(cut, how == "reset", delays)
        self.cut = self.note("fray", cut=sorted(cut), delays=[[*pair, delay] for pair, delay in delays.items()])

    def narrow(self, node: Node, others: list[Node]) -> None:
        """Until the heal, each of these links carries 400 kB a second each way."""
        self.fleet.net.tell("narrow", both_ways({(node.name, other.name) for other in others}))
        self.lasting.append(self.note("narrow", node=node.name))

    def pause(self, node: Node) -> None:
        if node.process and node not in self.paused:
            self.signal(node, signal.SIGSTOP)
            self.paused.append(node)
            self.lasting.append(self.note("pause", node=node.name))

    def hang_disk(self, node: Node) -> None:
        Path(f"{node.data}.trouble").write_text("-1 0 0")
        self.lasting.append(self.note("hung-disk", node=node.name))

    def delete(self, node: Node, fault: str, *names: str) -> None:
        node.kill()
        for file in (it for it in node.data.glob("store/*") if it.name.startswith(names)):
            file.unlink()
        self.note(fault, node=node.name)
        node.start()

    def hit(self, node: Node, kind: str, others: list[Node] | None = None) -> None:
        """Deals one named fault. A cut or a narrow line is towards `others`, which are all other plants by default."""
        others = others or [plant for plant in self.fleet.plants if plant is not node]
        if node in self.paused + self.away:
            return
        match kind:
            case "kill" | "down":
                node.kill()
                self.note("kill", node=node.name)
                if kind == "kill":
                    node.start()
            case "wipe" | "restore":
                self.lose_disk(node, kind == "restore")
            case "pause":
                self.pause(node)
            case "hang":
                self.hang_disk(node)
            case "unindex":
                self.delete(node, kind, "index", "catalogue", "lane-heads")
            case "unfloor":
                self.delete(node, kind, "floor.")
            case "flip":
                self.flip(node)
            case "narrow":
                self.narrow(node, others)
            case _:
                assert kind in CUTS, kind
                self.sever({(node.name, other.name) for other in others}, kind)

    def lose_sectors(self, node: Node) -> None:
        """Up to eight pages of a log, or a sector of any file, read as zeros or noise. Parity must restore them, so nothing is excused."""
        rng, is_live = self.rng, self.rng.random() < 0.4 and node.process
        if node.name in self.holed:
            return
        if not is_live:
            node.kill()
        with contextlib.suppress(OSError, IndexError, ValueError):
            files = sorted(file for file in (node.data / "store").glob("*") if file.is_file() and file.stat().st_size)
            logs = [file for file in files if file.name.startswith(("log.", "shelf.", "journal."))]
            file = rng.choice(logs if is_live else files + logs * 4)
            size = len(file.read_bytes().rstrip(b"\0")) if not is_live else file.stat().st_size - 20_000
            start = rng.randrange(max(0, size - 20_000) if rng.random() < 0.5 else 0, size) // 512 * 512
            if file in logs and ".v2." in file.name and rng.random() < 0.3:
                start = rng.choice([0, 0, rng.randrange(min(size, HEAD_BYTES))]) // 512 * 512
            lengths = [512, 512, 4096, 16384, 8 * 4096 - start % 4096] if file in logs else [512]
            length = min(rng.choice(lengths), size - start)
            with open(file, "r+b") as opened:
                opened.seek(start)
                opened.write(bytes(length) if rng.random() < 0.5 else rng.randbytes(length))
            self.note("flip", node=node.name, file=file.name, place=start, length=length, size=size, live=bool(is_live))
            self.holed.add(node.name)
        if not is_live:
            node.start()

    def wide_damage(self, node: Node) -> None:
        """A plant loses more than parity restores. That counts as a lost disk, and as nothing more."""
        rng = self.rng
        if node.role != "plant":
            return
        node.kill()
        file = rng.choice(sorted(node.data.glob("store/log.v*")) * 3 + sorted(node.data.glob("store/shelf.v*")))
        size = file.stat().st_size
        start, how = rng.randrange(max(0, size - rng.choice([100_000, 2_000_000, size])), size or 1), rng.random()
        start = 0 if rng.random() < 0.1 else start  # The head, with both notes of the end.
        self.note("wide", node=node.name, lost_life=node.life, file=file.name, place=start, size=size, how=how)
        with open(file, "r+b") as opened:
            opened.seek(start)
            opened.truncate() if how < 0.3 else opened.write(bytes(min(size - start, 300_000)))
        if how < 0.05:
            file.unlink()
        if how < 0.7:
            file.with_name(f"parity-{file.name}").unlink(missing_ok=True)
        node.life += 1
        node.start()

    def slow_disk(self, node: Node) -> None:
        Path(f"{node.data}.trouble").write_text(f"{self.rng.choice([50, 300, 1500])} 0 0")
        self.lasting.append(self.note("slow-disk", node=node.name))

    def failing_disk(self, node: Node) -> None:
        if node.status()["ready"]:
            self.full.append((node, self.note("full-disk", node=node.name)))
            Path(f"{node.data}.trouble").write_text(f"5 {self.rng.choice([10, 30, 100])} {self.rng.choice([5, 28])}")

    def trouble_disk(self, node: Node) -> None:
        if troubles := self.fleet.theme.troubles:
            getattr(self, self.rng.choice(troubles))(node)
            return
        draw = self.rng.random()
        if draw < 0.5 and node.process and node.status()["ready"]:
            event = self.note("full-disk", node=node.name)
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
            self.full.append((node, event))
            return
        self.hit(node, "flip" if draw < 0.8 else "unindex")

    def flip(self, node: Node) -> None:
        node.kill()
        if files := sorted(file for file in (node.data / "store").glob("*") if file.is_file() and file.stat().st_size):
            file = self.rng.choice(files + [file for file in files if ".v" in file.name] * 2)
            data = bytearray(file.read_bytes())
            data[place := self.rng.randrange(len(data.rstrip(b"\0")) or 1)] ^= 1 << self.rng.randrange(8)
            file.write_bytes(data)
            self.note("flip", node=node.name, file=file.name, place=place)
        node.start()

    def blackout(self, nodes: list[Node]) -> None:
        self.note("blackout")
        for node in nodes:
            self.signal(node, signal.SIGSTOP)
        for node in nodes:
            node.kill()

    def set_clock(self, node: Node) -> None:
        hours = self.rng.choice([0, 0, 1, -1, 24, -24, 9_000, -9_000])
        with open(node.machine / "clock", "r+b") as clock:
            clock.write((hours * 3600).to_bytes(8, "little", signed=True))
        self.note("clock", node=node.name, hours=hours)

    def strike(self, losses: dict[str, int]) -> None:
        fleet, rng = self.fleet, self.rng
        node, draw = rng.choice(fleet.plants if rng.random() < 0.65 else fleet.tablets), rng.random()
        for other in rng.sample(fleet.plants + fleet.tablets, 3) if fleet.theme.clocks else []:
            self.set_clock(other)
        if node in self.paused + self.away:
            return
        if rng.random() < fleet.theme.disk_trouble:
            self.trouble_disk(node)
        elif draw < 0.4 and losses[node.role] > 0:
            losses[node.role] -= 1
            self.lose_disk(node)
            # A nightly job, which may be refused now. With archives, it would meet the restart for a leap.
            if node.role == "plant" and self.cut and not fleet.archives and rng.random() < 0.5:
                self.count += 1
                self.back_up(node, fleet.root / f"copy-{self.count}")
        elif draw < 0.6 and node.process:
            self.pause(node)
        else:
            node.kill(gently := rng.random() < 0.2)
            self.note("stop" if gently else "kill", node=node.name)
            if draw < 0.85:
                node.start()

    def heal(self) -> None:
        self.cut["until"], self.cut = now(), {}
        while self.lasting:
            self.lasting.pop()["until"] = now()
        self.fleet.net.heal()
        self.archives.heal()
        for file in self.fleet.root.glob("*.trouble"):
            file.unlink()
        while self.paused:
            self.signal(self.paused.pop(), signal.SIGCONT)
        while self.full:
            node, event = self.full.pop()
            if node.process and node.process.poll() is None:
                resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            event["until"] = now()
        for node in self.fleet.nodes:
            if node.process and node.process.poll() is not None:
                node.kill()
            if not node.process and node not in self.away:
                node.start()

    def found_again_if_half_is_lost(self, plants: list[Node]) -> None:
        """What the manual has an operator do. Any smaller loss gets no help, and fails the run unless it ends by itself."""

        def has_problem(plant: Node, words: str = "") -> bool:
            problem = plant.status().get("counting_problem")
            return problem is not None and words in problem

        if within(UNAIDED_S, lambda: not any(has_problem(plant, AWAITS_OPERATOR) for plant in plants)):
            return
        seats = {name for plant in plants for name in plant.status().get("counted_plants", [])}
        left = [it for it in plants if it.status().get("counts") and not (it.life and has_problem(it))]
        if 2 * len(left) <= len(seats):
            done = cli("found", "--data", plants[0].data, "--force")
            self.command("found --force", plants[0], done.returncode, done.stderr)

    def barrier(self) -> bool:
        """Proves that each plant has admitted all that any plant held at `t0`, and that it counts if none is away."""
        plants, healed = [plant for plant in self.fleet.plants if plant not in self.away], now()

        def is_back(status: Json) -> bool:
            """A join ends only once every plant that counts has saved it."""
            return bool(status["ready"] and (self.away or status["counts"]))

        if not self.away and within(RECOVERY_S, lambda: all(plant.status()["ready"] for plant in plants)):
            self.found_again_if_half_is_lost(plants)
        held = within(healed + RECOVERY_S - now(), lambda: all(is_back(plant.status()) for plant in plants))
        began = now()
        frontiers = [Asker(plant).get("frontier") for plant in plants]
        held = held and all(stamp["code"] == 200 for stamp, _ in frontiers) and now() < healed + RECOVERY_S
        asks = [
            (plant, {"part": SHARED[0], "frontier": json.loads(body)})
            for _, body in frontiers
            if held
            for plant in plants
        ]

        def spread() -> bool:
            asks[:] = [(plant, ask) for plant, ask in asks if plant.call("POST", "reading", ask)[0]["code"] != 200]
            return not asks

        held = held and within(healed + RECOVERY_S - now(), spread)
        event = {"is": "barrier", "healed": healed, "t0": began, "t1": now(), "held": held, "whole": not self.away}
        behind = sorted({plant.name for plant, _ in asks})
        event["in_doubt"] = [plant.name for plant in plants if plant.life and plant.status().get("counting_problem")]
        self.fleet.events.append(event | {"behind": behind, "statuses": None if held else [p.status() for p in plants]})
        return held

    def storm(self, pace: float = 1) -> None:
        """At a slow pace it outlasts the time-outs of links, and the wait before an adoption."""
        fleet, rng = self.fleet, self.rng
        plant_losses = min(rng.choice(fleet.theme.plant_losses), len(fleet.plants) - len(self.away) - 1)
        losses = {"plant": plant_losses, "tablet": rng.choice([0, 1, 2]) if any(fleet.theme.plant_losses) else 0}
        cut_off = []
        if fleet.archives and rng.random() < 0.7:
            self.archives.harm()
        may_cut = not fleet.theme.is_direct
        if may_cut and rng.random() < 0.2:
            self.narrow(rng.choice(fleet.plants + fleet.tablets), fleet.nodes)
        if may_cut and rng.random() < fleet.theme.frayed:
            self.fray()
            time.sleep(rng.uniform(1, 4))
        elif may_cut and rng.random() < 0.75:
            cut_off = self.split()
        for _ in range(rng.randint(3, 6)):
            time.sleep(pace * rng.uniform(0.1, 1.0))
            self.strike(losses)
            if may_cut and rng.random() < 0.15:
                cut_off = self.split()
        if cut_off and losses["plant"] and cut_off[0] not in self.paused + self.away and rng.random() < 0.5:
            self.lose_disk(cut_off[0])
        if rng.random() < 0.15:
            self.blackout(fleet.plants)
        time.sleep(pace * rng.uniform(0.3, 2.0))

    def round(self, seconds_left: float) -> None:
        for node in (node for node in self.fleet.nodes if node.name in self.holed):
            if node.call("POST", "verify", b"", 20)[0]["code"] == 200:
                self.holed.remove(node.name)
        for node in self.rng.sample(self.fleet.plants, 2) + self.rng.sample(self.fleet.tablets, 3):
            self.copy(node)
        self.storm(4 if self.rng.random() < 0.25 and seconds_left > 25 else 1)
        self.heal()
        self.barrier()
