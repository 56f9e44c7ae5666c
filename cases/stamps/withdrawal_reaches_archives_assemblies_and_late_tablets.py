"""Stamped parts are dropped to an archive. Then two keys and a registrar are withdrawn, and a warrant runs out.

A thief's tablet, whose clock is set back, stamps with a withdrawn key and with the warrant that has run out. Stamps are also forged, and
copied from another part. Right: none of those parts is released, by a plain order, a retry, a stream, `allow_stale` or as a component.
A new plant reads the same, and both verifiers pass each export. With CONTROL=1 all keys and stamps are good, and all is released.
"""

import itertools
import json
import subprocess
import time
from datetime import UTC, datetime, timedelta

from _shop import CONTROL, Shop, comes_to, outcome

import splits
import twin
from clocks import Clock
from entries import ballast, install, release
from outcome import finish, given, within

RELEASED = ["BOLT", "DROPPED", "OF-REGISTRAR"]
UNRELEASED = {"LATE": "open-hold", "BACKDATED": "open-hold", "EXPIRED": "missing-stamp"}
UNRELEASED |= {"ASSEMBLY": "component-not-released", "FORGED": "missing-stamp", "COPIED": "missing-stamp"}
PARTS = [*RELEASED, *UNRELEASED, "STREAMED"]


def after(seconds: int) -> str:
    return (datetime.now(UTC) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")


def signed(shop: Shop, part: str, signer: str) -> twin.Json:
    """A stamp in Cy's name, which OpenSSL signs with this badge."""
    asked = {"credential": json.loads(shop.badge("cy").read_text())["credential"], "role": "inspector"}
    answer = shop.plant.call("POST", "to-sign", json.dumps(asked | {"steps": [release(part)]}).encode())
    [it] = json.loads(answer)["stamps"]
    key, digest = shop.fleet.root / "key.pem", shop.fleet.root / "digest"
    key.write_text(json.loads(shop.badge(signer).read_text())["secret"])
    digest.write_bytes(bytes.fromhex(it["digest"]))
    command = f"openssl pkeyutl -sign -rawin -inkey {key} -in {digest} -passin file:{shop.unlocking[1]}"
    signature = subprocess.run(command.split(), capture_output=True, check=True).stdout
    return {"kind": "stamp", "part": part, "stamp": it["stamp"], "signature": signature.hex()}


with splits.fleet() as fleet:
    options, fillers, clock = ["--disk-budget", "32MiB"], itertools.count(), Clock(fleet.root, "thief")
    for name in ("a", "b"):
        (fleet.root / name).mkdir()
        options += ["--archive", str(fleet.root / name)]
    clock.set(0)
    plant, tablet = fleet.enrol("plant").start(options=options), fleet.tablet()
    thief, shop, faults = fleet.enrol("tablet").start(env=clock.env), Shop(fleet, plant), []
    shop.hire("office", "registrar")
    shop.hire("bo", "inspector", registrar="office")
    for name in ("ana", "cy", "di"):
        shop.hire(name, "inspector")
    shop.measured(tablet, PARTS, "inspector")
    shop.stamp(tablet, "ana", "inspector", "BOLT", "DROPPED")
    shop.stamp(tablet, "bo", "inspector", "OF-REGISTRAR")
    tablet.sync(plant)
    shipping = [*map(release, RELEASED), install("BOLT", "ASSEMBLY")]
    given(outcome(splits.send(plant, *shipping, key="ship")) == "accepted", "nothing is released")
    shop.stamp(plant, "cy", "inspector", "ASSEMBLY", "STREAMED")
    thief.follow(*PARTS)
    thief.sync(plant)
    end = plant.status()["log_bytes"]
    while not within(0.5, lambda: plant.status()["archive"]["floor_bytes"] >= end):
        given((number := next(fillers)) < 200, "nothing is dropped")
        tablet.record(ballast(f"filler-{number}", 1 << 20))
        tablet.sync(plant)

    shop.hire("temp", "inspector", until=after(3600 if CONTROL else 20))
    expiry = time.time() + 21 * (not CONTROL)
    shop.stamp(thief, "ana", "inspector", "LATE")
    for name, *since in [] if CONTROL else [("ana",), ("office",), ("di", "--since", after(-1))]:
        given(shop.withdraw(plant, name, *since).returncode == 0, f"{name} is not withdrawn")
    time.sleep(max(0, expiry - time.time()))
    clock.set(-200)
    shop.stamp(thief, "di", "inspector", "BACKDATED", env=clock.env)
    shop.stamp(thief, "temp", "inspector", "EXPIRED", env=clock.env)
    thief.sync(plant)
    splits.send(plant, signed(shop, "FORGED", "cy" if CONTROL else "ana"))
    splits.send(plant, signed(shop, "COPIED" if CONTROL else "FORGED", "cy") | {"part": "COPIED"})

    for part, reason in UNRELEASED.items():
        if (said := shop.release(plant, part, allow_stale=True)) != ("accepted" if CONTROL else reason):
            faults.append(f"the release of {part} gets {said}")
    if ("undone" in splits.send(plant, *shipping, key="ship")) == CONTROL:
        faults.append("a retried release is wrong about being undone")
    steps = [{"kind": "recall", "stamp": shop.keys["cy"], "text": "lost"}] * (not CONTROL) + [release("STREAMED")]
    lines = "".join(json.dumps({"key": it["kind"], "by": "erp", "steps": [it]}) + "\n" for it in steps)
    last = json.loads(plant.call("POST", "order-stream", lines.encode(), "application/x-ndjson").splitlines()[-1])
    if outcome(last["receipt"]) != ("accepted" if CONTROL else "open-hold"):
        faults.append(f"a release that follows a withdrawal in a stream gets {last}")

    new = fleet.enrol("plant").start(plant, options=options)
    twin.converge([plant, new])
    for part in RELEASED:
        if not comes_to("released" if CONTROL else "escape", part, plant, new):
            faults.append(f"{part} reads {new.reading(part)['status']}")
    faults += shop.audit(new, *PARTS) + shop.leaks()
finish(faults, "no bad stamp releases a part")
