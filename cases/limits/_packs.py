"""Writes a tablet's shifts by the rules of spec/format.md, as another program might. It needs `openssl`."""

import hashlib
import json
import subprocess

from outcome import attempt
from twin import Json, Node

FRAME_ITEMS = 16_384
KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")  # PKCS #8, before an Ed25519 seed.


def cbor(value: object) -> bytes:
    def head(kind: int, number: int) -> bytes:
        if number < 24:
            return bytes([kind << 5 | number])
        power = next(power for power in range(4) if number < 1 << (8 << power))
        return bytes([kind << 5 | 24 + power]) + number.to_bytes(1 << power)

    match value:
        case None | bool():
            return {False: b"\xf4", True: b"\xf5", None: b"\xf6"}[value]
        case int():
            return head(0, value)
        case bytes():
            return head(2, len(value)) + value
        case str():
            return head(3, len(value.encode())) + value.encode()
        case list():
            return head(4, len(value)) + b"".join(map(cbor, value))
    raise TypeError(value)


def digest(letter: str, data: bytes) -> bytes:
    return hashlib.sha256(f"tl1{letter}".encode() + data).digest()


def merkle_root(leaves: list[bytes]) -> bytes:
    if len(leaves) == 1:
        return hashlib.sha256(b"\0" + leaves[0]).digest()
    half = 1 << (len(leaves) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + merkle_root(leaves[:half]) + merkle_root(leaves[half:])).digest()


def receive(plant: Node, pack: bytes) -> Json:
    file = f"twinlaw suffix 1 {4 + len(pack):020}\n".encode() + len(pack).to_bytes(4) + pack
    return attempt(lambda: json.loads(plant.call("POST", "receive", file, "application/octet-stream")))


class Writer:
    """Takes over from a tablet that has delivered a shift, and stops it."""

    def __init__(self, tablet: Node) -> None:
        status, self.folder = tablet.status(), tablet.data.parent
        self.fleet, self.id = bytes.fromhex(status["fleet"]), bytes.fromhex(status["writer"])
        self.number, self.previous = status["at_plant"]["number"] + 1, bytes.fromhex(status["at_plant"]["id"])
        (self.folder / "key.der").write_bytes(KEY_PREFIX + bytes.fromhex((tablet.data / "key").read_text()))
        tablet.kill()

    def run(self, part: str, nonce: int, parents: list[object], counts: int) -> bytes:
        """That many counts of 1. `last_id` of a run with fewer gives an entry in its middle."""
        return cbor([1, part, nonce.to_bytes(8), parents, []]) + cbor([5, 0, None, "n", 1]) * counts

    def last_id(self, run: bytes) -> bytes:
        return digest("e", self.id + run)

    def pack(self, runs: list[bytes]) -> bytes:
        """The tablet's next shift."""
        leaves, frames, stored = [cbor([0, self.last_id(run)]) for run in runs], [], b""
        for at in range(0, len(runs), FRAME_ITEMS):
            items = [cbor([0, run]) for run in runs[at : at + FRAME_ITEMS]]
            raw = b"".join(items)
            frames.append([len(items), len(raw), len(raw), merkle_root(leaves[at : at + FRAME_ITEMS])])
            stored += raw
        link = [self.id, self.number, self.previous, False]
        (self.folder / "seal").write_bytes(digest("s", cbor([1, self.fleet, *link, len(runs), merkle_root(leaves)])))
        sign = ["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", "key.der", "-in", "seal"]
        signature = subprocess.run(sign, cwd=self.folder, capture_output=True, check=True).stdout
        head = cbor([1, [1, *link, signature], frames])
        return cbor(len(head)) + head + stored
