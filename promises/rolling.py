"""Rounds of an upgrade from the last release, $TWINLAW_FIFTH: nodes go forward and back amid faults, and the fleet is finalised."""

import time

from nemesis import RECOVERY_S, Nemesis
from nodes import BINARY, Node, cli, now, old_binary, within


def switch(nemesis: Nemesis, node: Node, program: str) -> None:
    """A plant goes back only once it counts."""
    if node.program != program and (program == BINARY or node.role == "tablet" or node.status().get("counts")):
        node.kill(gently=nemesis.rng.random() < 0.5)
        node.program = program
        nemesis.note("upgrade" if program == BINARY else "rollback", node=node.name)
        node.start()


def roll(nemesis: Nemesis) -> None:
    """Most nodes are upgraded, and some that were are rolled back. A storm follows at once."""
    for node in nemesis.rng.sample(nemesis.fleet.plants + nemesis.fleet.tablets, 8):
        switch(nemesis, node, old_binary() if node.program == BINARY and nemesis.rng.random() < 0.5 else BINARY)
        time.sleep(nemesis.rng.uniform(0, 1))
    nemesis.storm()


def try_to_finalise(nemesis: Nemesis, plant: Node) -> bool:
    fleet, began = nemesis.fleet, now()
    done = cli("schema", fleet.keys, 6, "--data", plant.data, "--despite-old-tablets")
    told = {"exit": done.returncode, "said": done.stderr.decode(), "t0": began, "t1": now()}
    fleet.events.append(told | {"is": "finalising", "old": [it.name for it in fleet.plants if it.program != BINARY]})
    return not done.returncode


def finalise(nemesis: Nemesis) -> None:
    """That must be refused beside an old plant. In the end a split and a restore to before the decree follow at once."""
    fleet, rng = nemesis.fleet, nemesis.rng
    at, last, *_ = rng.sample(fleet.plants, 2)
    for node in (it for it in fleet.nodes if it is not last):
        switch(nemesis, node, BINARY)
    switch(nemesis, last, old_binary())
    nemesis.barrier()
    if last.program != BINARY:
        try_to_finalise(nemesis, at)
    switch(nemesis, last, BINARY)
    nemesis.barrier()
    nemesis.copy(last)
    fleet.is_finalised = within(RECOVERY_S, lambda: try_to_finalise(nemesis, at), 1)
    nemesis.split()
    nemesis.lose_disk(last, 1)
    time.sleep(4)
