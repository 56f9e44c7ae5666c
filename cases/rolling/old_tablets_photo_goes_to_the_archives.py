"""A tablet of cb3e7c20 delivers a photo of 32 MiB and a small one to a finalised fleet with archives.

Right: no plant keeps them. Each plant, another old tablet and both kinds of export give them. `archive verify` names the one that an
archive then loses, and `archive mend` copies it.
"""

# needs: earlier releases
# run: rolling

import contextlib

from _rolling import OLD, finalise

import twin
from entries import ballast, has_photo, photo, photo_id
from outcome import given, verdict

with contextlib.ExitStack() as stack:
    with OLD.running():
        fleet = stack.enter_context(twin.fleet())
        camera, viewer = fleet.tablet(), fleet.enrol("tablet")
    shares = [fleet.root / name for name in ("east", "west")]
    for share in shares:
        share.mkdir()
    naming = [word for share in shares for word in ("--archive", str(share))]
    options = ["--disk-budget", "32MiB", *naming]
    plants = [fleet.enrol("plant").start(options=options)]
    plants += [fleet.enrol("plant").start(plants[0], options=options) for _ in range(2)]
    given("exit 0" in (ended := finalise(fleet, plants[0], "--despite-old-tablets")), f"finalising gives {ended}")
    twin.until(lambda: all(plant.status()["finalised"] for plant in plants), "each plant is finalised")
    with OLD.running():
        viewer.start(plants[2])

    notes, pictures = zip(photo("P", 32 << 20), photo("P", 1_000), strict=True)
    for note in notes:
        camera.record([note])
    camera.sync(plants[0])
    given(camera.status()["unsent"] == 0, "the tablet still has something to send")
    files = [share / "photos" / photo_id(it)[:2] / photo_id(it) for share in shares for it in pictures]
    twin.until(lambda: all(file.exists() for file in files), "both archives have both photos")
    twin.until(lambda: not any(plant.status()["photos_unarchived"] for plant in plants), "the plants have let go")
    wrong = [f"{it.data.name} has logged a photo" for it in plants if it.status()["log_bytes"] > 1 << 20]
    for node in (*plants, viewer):
        wrong += [f"{node.data.name} does not give a photo" for it in pictures if not has_photo(node, it)]

    export, fleet_id = fleet.root / "P.export", plants[0].status()["fleet"]

    def exports(*words: object) -> bool:
        export.unlink(missing_ok=True)
        is_made = twin.cli(*words, "--data", plants[1].data, "P", "--photos", "--output", export, check=False)
        return is_made.returncode == 0 and export.stat().st_size > 32 << 20

    wrong += [] if exports("export") else ["a plant's export lacks the photos"]
    camera.record(ballast("Q", 1 << 20))
    camera.sync(plants[0])
    twin.until(lambda: exports("archive", "export", *naming), "the archives give the part with its photos")
    for plant in plants:
        plant.kill()
    files[0].unlink()
    verified = twin.cli("archive", "verify", *naming, "--fleet", fleet_id, check=False)
    if verified.returncode != 3 or files[0].name not in verified.stdout.decode():
        wrong.append(f"verify does not name the photo: {verified.stdout.decode()}")
    twin.cli("archive", "mend", *naming, "--fleet", fleet_id)
    twin.cli("archive", "verify", *naming, "--fleet", fleet_id)
    verdict(not wrong, "; ".join(wrong) or "each node gives the photos, which only the archives have")
