"""Clients that only look: the feed, listings, deep reads, paged trails, exports, and calls that must be refused."""

import json
import random
import threading
from datetime import UTC, datetime

from nodes import Fleet, Node, cli, now, sha
from parts import FOLLOWED, RECALLS, SELDOM_WATCHED, SHARED, SHOP, STAMPED, STRUCK
from record import Json


def listing(plant: Node, **query: str) -> tuple[Json, list[Json]]:
    """The last call's stamp, and the pages."""
    pages: list[Json] = []
    while not pages or pages[-1]["next"]:
        stamp, page = plant.get("parts", **query, **({"after": pages[-1]["next"]} if pages else {}))
        if stamp["code"] != 200:
            return stamp, []
        pages.append(json.loads(page))
    return stamp, pages


def feed(fleet: Fleet, node: Node, ended: threading.Event) -> None:
    """Keeps each part's last state, as spec/recalls.md says to, until the fleet is at rest."""
    cursor, life, last = None, 0, {}
    fleet.events.append({"is": "feed-begun", "node": node.name, "t1": now()})
    while True:
        is_over = ended.wait(4 if node.name == SELDOM_WATCHED else 0.1)
        if not cursor:
            stamp, pages = listing(node, limit="10000")
            last = {row["part"]: row for page in pages for row in page["parts"]}
            cursor, life = pages[0]["changes"] if pages else None, stamp["life"]
        stamp, answer = node.get("changes", after=cursor, wait_ms="200") if cursor else (stamp, b"")
        if stamp["code"] == 409:
            fleet.events.append(stamp | {"is": "stale", "cursor_life": life})
            cursor = None
        elif stamp["code"] == 200 and cursor:
            page = json.loads(answer)
            if life != stamp["life"]:
                fleet.events.append(stamp | {"is": "old-cursor", "cursor_life": life})
            cursor, life = page["cursor"], stamp["life"]
            last |= {change["part"]: change for change in page["changes"]}
            last |= {part: {"withheld": True} for part in page.get("withheld", [])}
            changes = [change for change in page["changes"] if change["part"] in FOLLOWED]
            fleet.events.append(stamp | {"is": "changes", "changes": changes})
            if is_over and not page["more"]:
                fleet.events.append({"is": "feed", "node": node.name, "last": last})
                return
        elif is_over:
            fleet.events.append(stamp | {"is": "feed-failed"})
            return


def rounds(fleet: Fleet, rng: random.Random) -> None:
    """Reads one part at every plant, which shows what a majority holds."""
    while not fleet.stopping.wait(0.05):
        part = rng.choice(SHARED + SHOP + [RECALLS] * 30)
        for plant in fleet.plants:
            plant.read(part)


def deep(node: Node, part: str) -> None:
    stamp, answer = node.call("POST", "reading", {"part": part, "deep": True}, 3)
    if stamp["code"] == 200:
        node.events.append(stamp | {"is": "deep", "part": part, "answer": json.loads(answer) | {"reading": None}})


def deep_again(fleet: Fleet, rng: random.Random) -> None:
    """Reads an assembly deeply at a basis or a frontier that some node gave, at any node and at any later time."""
    asks: list[Json] = []
    while not fleet.stopping.wait(0.1):
        node, part = rng.choice(fleet.plants * 2 + fleet.tablets), rng.choice(SHOP[:8])
        if rng.random() < 0.15 and (read := node.read(part))["code"] == 200:
            asks.append({"part": part, "basis": read["basis"]})
        elif rng.random() < 0.05 and (got := node.call("GET", "frontier", seconds=2))[0]["code"] == 200:
            frontier = json.loads(got[1])  # It has `only` if its tablet withholds parts, which cannot be read at it.
            asks += [{"part": part, "frontier": frontier}] if part in frontier.get("only", [part]) else []
        if asks:
            ask = asks[-1] if rng.random() < 0.3 else rng.choice(asks)
            stamp, answer = node.call("POST", "reading", ask | {"deep": True}, 3)
            if stamp["code"] == 200:
                at = ask.get("basis") or ask["frontier"]["history_hash"]
                told = {"part": ask["part"], "at": at, "answer": json.loads(answer) | {"reading": None}}
                fleet.events.append(stamp | told | {"is": "deep-again"})


def hashes(fleet: Fleet, rng: random.Random) -> None:
    """One history hash must always name one frontier."""
    while not fleet.stopping.wait(0.2):
        rng.choice(fleet.plants + fleet.tablets).frontier()


def paged(node: Node, part: str) -> None:
    if (read := node.read(part))["code"] != 200:
        return
    ids, after = [], Json()
    while True:
        stamp, page = node.call("POST", "trail", {"part": part, "basis": read["basis"], "limit": 50, **after}, 3)
        lines = [json.loads(line) for line in page.splitlines()]
        if stamp["code"] != 200:
            return
        if not lines:
            break
        ids += [line["id"] for line in lines]
        after = {"after": f"{lines[-1]['height']}:{lines[-1]['id']}"}
    node.events.append(stamp | {"is": "paged", "part": part, "basis": read["basis"], "ids": sha("".join(ids).encode())})


def exported(node: Node, part: str) -> None:
    stamp, export = node.get("export", part=part)
    if stamp["code"] == 200:
        (file := node.fleet.root / f"export-{threading.get_ident()}").write_bytes(export)
        done = cli("replay", file)
        event = stamp | {"is": "export", "part": part, "exit": done.returncode, "sha": sha(done.stdout)}
        reading = json.loads(done.stdout or "{}")
        event |= {"basis": reading.get("basis"), "laws": reading.get("laws"), "said": done.stderr.decode()}
        node.events.append(event)
        if event["basis"]:
            node.read(part, basis=event["basis"], laws=event["laws"])


def dating(fleet: Fleet, rng: random.Random) -> None:
    """Asks a plant for an export as of an earlier moment of the run, and replays it for that moment."""
    began, file = now(), fleet.root / "export-dated"
    while not fleet.stopping.wait(0.3):
        plant, part, at = rng.choice(fleet.plants), rng.choice(SHOP + SHARED[:20]), rng.uniform(began, now()) // 0.5 / 2
        time = datetime.fromtimestamp(at, UTC).isoformat()
        stamp, export = plant.get("export", part=part, known_at=time)
        event = stamp | {"is": "dated", "part": part, "at": at, "basis": None, "is_replayed": True, "said": ""}
        if stamp["code"] == 200:
            file.write_bytes(export)
            plain, dated = cli("replay", file), cli("replay", file, "--known-at", time)
            event["basis"], event["said"] = json.loads(plain.stdout or "{}").get("basis"), dated.stderr.decode()[-400:]
            event["is_replayed"] = not plain.returncode and dated.returncode in (0, 3) and dated.stdout == plain.stdout
        if stamp["code"] in (200, 404):
            fleet.events.append(event)


def listed(plant: Node) -> None:
    stamp, pages = listing(plant, prefix="SHOP/", limit="7")
    if pages:
        rows = {"frontiers": [p["frontier"] for p in pages], "rows": [row for p in pages for row in p["parts"]]}
        plant.events.append(stamp | rows | {"is": "listing"})


def listed_anew(plant: Node, prefix: str) -> None:
    """Parts with this prefix are still being made."""
    stamp, page = plant.get("parts", prefix=prefix, limit="10000")
    if stamp["code"] == 200:
        parts = [row["part"] for row in json.loads(page)["parts"]]
        plant.events.append(stamp | {"is": "growing-listing", "prefix": prefix, "parts": parts})


def latest_trail(node: Node, part: str) -> None:
    stamp, body = node.call("POST", "trail", {"part": part}, 3)
    if stamp["code"] == 200:
        lines = [json.loads(line) for line in body.splitlines()]
        last = {line["id"] for line in lines} - {parent for line in lines for parent in line["parents"]}
        node.events.append(stamp | {"is": "trail", "part": part, "heads": sorted(last), "lines": len(lines)})


def framed(fleet: Fleet, plant: Node, part: str) -> None:
    """Reads a part at one plant's frontier everywhere, and with it the part's row in a listing, if that is as new."""
    stamp, frontier = plant.frontier()
    if frontier:
        pages = listing(plant, prefix=part)[1]
        reads = [other.read(part, frontier=frontier) for other in fleet.plants]
        reads = [read for read in reads if read["code"] == 200]
        rows = [row for page in pages if page["frontier"] == frontier["history_hash"] for row in page["parts"]]
        statuses = [row["status"] for row in rows] + [read["shows"]["status"] for read in reads]
        shas = [read["sha"] for read in reads]
        fleet.events.append(stamp | {"is": "framed", "part": part, "shas": shas, "statuses": statuses})


def verifier(fleet: Fleet, rng: random.Random) -> None:
    while not fleet.stopping.wait(4):
        stamp, answer = rng.choice(fleet.plants * 2 + fleet.tablets).call("POST", "verify", b"", 20)
        if stamp["code"] == 200:
            fleet.events.append(stamp | {"is": "verified", "verify": json.loads(answer)})


def misbehave(fleet: Fleet, rng: random.Random) -> None:
    """Each of these must be refused, and leave nothing in the history."""
    plant, tablet = rng.choice(fleet.plants), rng.choice(fleet.tablets)
    hold = {"kind": "hold", "part": "REFUSED/1", "ref": "r", "text": "t"}
    body: Json = {"key": "refused", "by": "quality", "steps": [hold]}
    tag = b'{"kind":"tag","part":"REFUSED/2","tag":"t"}\n'
    calls: list[tuple[Node, str, Json | bytes, Json, str]] = [
        (plant, "orders", body, {"Authorization": "Bearer none"}, "unauthorized"),
        (plant, "orders", body | {"key": "revocation/1"}, {}, "bad-input"),
        (plant, "orders", body | {"key": "twinlaw/recall/sweep/1"}, {}, "bad-input"),
        (plant, "orders", body | {"steps": [hold, hold | {"colour": "red"}]}, {}, "bad-input"),
        (plant, "dry-run", body | {"min_sites": fleet.theme.sites + 1}, {}, "too-few-copies"),
        (plant, "patches", tag, {}, "wrong-role"),
        (tablet, "orders", body, {}, "wrong-role"),
        (tablet, "patches", tag + b'{"kind":"measure","part":"REFUSED/2"}\n', {}, "bad-input"),
    ]
    node, path, sent, headers, due = rng.choice(calls)
    fleet.events.append(node.call("POST", path, sent, 2, **headers)[0] | {"is": "misuse", "due": due})


def auditor(fleet: Fleet, rng: random.Random) -> None:
    while not fleet.stopping.wait(0.15):
        node, plant = rng.choice(fleet.plants * 3 + fleet.tablets), rng.choice(fleet.plants)
        deep(node, rng.choice(SHOP[:12]))
        latest_trail(node, rng.choice(SHARED))
        draw = rng.random()
        if draw < 0.3:
            paged(node, rng.choice(SHARED + SHOP))
        elif draw < 0.55:
            exported(node, rng.choice(FOLLOWED + SHOP * 3))
        elif draw < 0.7:
            listed(plant)
            listed_anew(plant, rng.choice([STAMPED, STRUCK]))
        elif draw < 0.85:
            framed(fleet, plant, rng.choice(SHOP))
            plant.get(rng.choice(["graph", "uses"]), part=rng.choice(SHOP))
        else:
            misbehave(fleet, rng)
        boot, health = plant.boot, plant.call("GET", "/health", seconds=1)[0]["code"]
        plant.note_status(healthy_in=boot if health == 200 else None)
