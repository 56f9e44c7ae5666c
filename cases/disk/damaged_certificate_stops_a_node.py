"""A plant whose API listens beyond loopback loses the sector of the key that it made for its own certificate.

Right: it starts, and a backup that exits 0 restores to a folder that starts. With CONTROL=1 nothing is lost.
"""

import twin
from _commands import CONTROL, restored
from outcome import finish, given


def last_words(node: twin.Node) -> str | None:
    """Starts the node and kills it. None if it came to answer."""
    process = node.launch(options=["--api", node.api.replace("127.0.0.1", "0.0.0.0")])
    process.lives_until(node.status, 20)
    words = process.last_words()
    process.crash()
    return words


with twin.fleet() as fleet:
    plant, faults = fleet.enrol("plant"), []
    given(not last_words(plant), "the plant does not start")
    key = plant.data / "api-key.pem"
    if not CONTROL:
        key.write_bytes(bytes(key.stat().st_size))
    if not twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup", check=False).returncode:
        copy = restored(fleet, fleet.root / "backup", "restored")
        if last_words(copy):
            faults.append("backup and restore exit 0, and the restored plant does not start")
    if words := last_words(plant):
        faults.append(f"the plant exits at its start with {words}")
    finish(faults, "the plant and its backup start")
