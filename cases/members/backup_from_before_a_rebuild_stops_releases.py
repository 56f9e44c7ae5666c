"""Restoring one plant from a backup that is older than a rebuild stops releases, also at a plant that was not touched.

A fleet of four is rebuilt from its archives, without one plant that is retired. Another is then replaced. Later one machine
fails, and gets "any backup". That brings back the list of plants from before the rebuild, of which half are gone. All plants
run and are ready, but those on the old list release nothing. With CONTROL=1 the backup is made after the rebuild.
"""

# run: last

import os
import shutil

import twin
from entries import ballast, release, revise
from nodes import wipe
from outcome import attempt, given, said, verdict, within

with twin.fleet() as fleet:
    root, backup, naming = fleet.root / "fleet", fleet.root / "backup", []
    for name in "ab":
        (fleet.root / name).mkdir()
        naming += ["--archive", str(fleet.root / name)]
    options = ["--disk-budget", "32MiB", *naming]
    restored, bystander, gone, replaced = plants = [fleet.enrol("plant") for _ in range(4)]

    def start(*some: twin.Node) -> None:
        for plant in some:
            plant.start(*(it for it in plants if it is not plant), ready=False, options=options)
        twin.until(lambda: all(it.status()["ready"] for it in plants), "all plants are ready", 120)

    def all_release(prefix: str) -> None:
        for plant in plants:
            part = f"{prefix}-{plant.data.name}"
            given(said(plant.order(revise(part), release(part))) == "accepted", f"{part} is not released")
        twin.converge(plants)

    start(*plants)
    all_release("FIRST")
    twin.cli("backup", "--data", restored.data, "--output", backup)
    tablet = fleet.tablet()
    tablet.record(ballast("Q", 700_000))
    tablet.sync(restored)
    words = ["archive", "export", *naming, "--data", tablet.data, "--output", fleet.root / "Q", "Q"]
    twin.until(lambda: twin.cli(*words, check=False).returncode == 0, "an era is made", 120)

    for node in fleet.nodes:
        node.kill()
    for node in plants:
        wipe(node)
    plants.remove(gone)
    bystander.start(restored, replaced, options=[*options, "--start-alone"])
    twin.cli("retire", "--data", bystander.data, "--force", gone.data.name)
    start(restored, replaced)
    plants.append(fleet.enrol("plant"))
    start(plants[-1])
    all_release("REBUILT")
    if os.environ.get("CONTROL") == "1":
        shutil.rmtree(backup)
        twin.cli("backup", "--data", restored.data, "--output", backup)

    replaced.kill()
    twin.cli("revoke", root, "--name", replaced.data.name, "--data", bystander.data)
    shutil.rmtree(replaced.data)
    twin.cli("enrol", root, "--role", "plant", "--name", replaced.data.name, "--data", replaced.data)
    start(replaced)
    all_release("REPLACED")

    restored.kill()
    shutil.rmtree(restored.data)
    twin.cli("restore", backup, "--data", restored.data)
    start(restored)
    within(5, lambda: bystander.status().get("counting_problem"))
    answer = attempt(lambda: bystander.order(revise("P"), release("P")))
    verdict(said(answer) == "accepted", f"a release at the bystander is {said(answer)}: {answer['detail']}")
