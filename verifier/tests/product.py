"""The twinlaw command as a black box, beside this verifier."""

import json
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

from twinlaw_verifier.caveats import caveats
from twinlaw_verifier.format.exports import VERSIONS
from twinlaw_verifier.laws.readings import reading
from twinlaw_verifier.laws.states import State
from twinlaw_verifier.laws.trails import trail
from twinlaw_verifier.refusal import Refusal
from twinlaw_verifier.replay import replay

# Ends a replay that loops, before it takes the machine's memory.
TIMEOUT_S = 30


# Each caveat's facts, in the words that both programs use.
_CAVEATS = [
    r"held (\d+) entr\w+ beyond this basis\W+with those, the part reads ([\w-]+)",
    r"worst component, \W(.*)\W, (reads [\w-]+|is not in the file)",
    r"component \W(.*)\W has an open finding",
    r"by laws 5, (?:the part|its component \W(.*)\W) reads worse: ([\w-]+)",
    r"piece of a lost shift or order, in (\d+) run",
    r"cites (\d+) photos?, and the file has (\d+)",
    r"exporter has been revoked",
    r"(?s)\A.*(after) a revoked writer's last trusted seal",
    r"(?s)\A.*(cannot show) when they were sealed",
    r"(\d+) entr\w+ in part \W(.*)\W, by '?([\w-]+)",
]


@dataclass(frozen=True)
class Verdict:
    """By the export's own laws, then by the others. A receipt that is not true is unchecked."""

    readings: list[bytes]
    caveats: list[list[list[object]]]
    trail: bytes
    true_receipts: int


def _others(laws: int) -> list[int]:
    return [other for other in VERSIONS if other != laws]


def _facts(remarks: str) -> list[list[object]]:
    return [sorted(re.findall(pattern, remarks, re.IGNORECASE)) for pattern in _CAVEATS]


@dataclass(frozen=True)
class Twinlaw:
    command: str
    write_exports: str
    folder: Path

    def random_export(self, seed: int, kind: str = "random") -> bytes:
        arguments = [self.write_exports, kind, str(self.folder), str(seed), "1"]
        subprocess.run(arguments, check=True, capture_output=True)
        return (self.folder / f"{seed}.export").read_bytes()

    def verdict(self, path: Path) -> Verdict | str:
        """A refusal is its reason."""
        first = self._replay(path)
        if first.returncode != 0:
            assert (first.returncode, first.stdout) == (1, b""), first.stderr
            return first.stderr.decode()
        others = _others(json.loads(first.stdout)["laws"])
        all_laws = [first, *(self._replay(path, "--laws", str(laws)) for laws in others)]
        (true_receipts,) = re.findall(rb"judged (\d+) receipts? true", first.stderr)
        return Verdict(
            readings=[each.stdout for each in all_laws],
            caveats=[_facts(each.stderr.decode()) for each in all_laws],
            trail=self._replay(path, "--trail").stdout,
            true_receipts=int(true_receipts),
        )

    def _replay(self, path: Path, *options: str) -> subprocess.CompletedProcess[bytes]:
        arguments = [self.command, "replay", str(path), *options]
        return subprocess.run(arguments, capture_output=True, timeout=TIMEOUT_S)

    def agrees_on(self, data: bytes, name: str) -> bool:
        """Returns whether both accept it. A file that they disagree on is left in the folder."""
        path = self.folder / f"{name}.export"
        path.write_bytes(data)
        theirs, ours = self.verdict(path), verdict(data)
        if isinstance(theirs, Verdict) or isinstance(ours, Verdict):
            assert ours == theirs, path
        path.unlink()
        return isinstance(ours, Verdict)


def verdict(data: bytes) -> Verdict | str:
    try:
        result = replay(data)
    except Refusal as refusal:
        return str(refusal)
    all_laws = [result.state, *(State(result.state.cursor, n) for n in _others(result.state.laws))]
    return Verdict(
        readings=[reading(state) for state in all_laws],
        caveats=[_facts("\n".join(caveats(result.export, state))) for state in all_laws],
        trail=trail(result.state),
        true_receipts=result.true_receipts,
    )
