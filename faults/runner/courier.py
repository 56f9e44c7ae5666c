"""Brings plants damaged copies of a suffix that reaches them in no other way."""

import re
import time

from .host import Host
from .node import Node
from .tablets import measure, sourced

SEALED_HEAD = re.compile(rb"(\x83\x01|\x84\x02)\x86\x01\x58\x20")
"""How a sealed pack's head starts in each encoding, up to the writer id. Its fourth byte is the seal's version."""


def changed(suffix: bytes, offset: int, mask: int) -> bytes:
    return suffix[:offset] + bytes([suffix[offset] ^ mask]) + suffix[offset + 1 :]


def last_pack(suffix: bytes) -> int:
    """Where it starts. After the file's first line, each pack follows its length, in four bytes."""
    start = suffix.index(b"\n") + 1 + 4
    while (end := start + int.from_bytes(suffix[start - 4 : start])) < len(suffix):
        start = end + 4
    return start


def damaged_copies(suffix: bytes, bare: bool) -> dict[str, bytes]:
    """Only the last pack is damaged, so a plant that admits pack by pack would show the first."""
    start = last_pack(suffix)
    assert (suffix[start] == 0) == bare, "only a small pack is bare"
    copies = {"changed entry": changed(suffix, len(suffix) - 3, 1), "cut short": suffix[:-5]}
    if bare:
        previous = start + 1 + 32
        signature = previous + 32
    else:
        head = SEALED_HEAD.search(suffix, start)
        assert head, "the last pack is sealed"
        previous = head.end() + 32 + 1
        signature = previous + 34 + 1 + 2
        assert suffix[previous : previous + 2] == b"\x58\x20", "the last pack names a previous seal"
        copies["unknown version"] = changed(suffix, head.start() + 3, 3)
    copies["broken chain"] = changed(suffix, previous + 9, 1)
    copies["bad signature"] = changed(suffix, signature + 9, 1)
    return {f"{damage}, in a bare pack" if bare else damage: copy for damage, copy in copies.items()}


def deliver(host: Host, courier: Node) -> None:
    draw = host.shape.random(f"courier/{courier.name}")
    file = host.places.data / f"{courier.name}.suffix"
    copies: dict[str, bytes] = {}
    for number, count in enumerate([1, 1, 300]):
        key = f"{courier.name}-{host.record.session}-{number}"
        patches = [measure(draw, f"{courier.name}/0", False) for _ in range(count)]
        courier.call("patches", body=sourced(key, patches), key=key)
        file.unlink(missing_ok=True)
        courier.command("send", "--output", str(file))
        if number > 0:
            copies |= damaged_copies(file.read_bytes(), bare=count == 1)
    while host.loaded:
        damage = draw.choice(list(copies))
        draw.choice(host.plants).call("receive", body=copies[damage], damage=damage)
        time.sleep(1)
