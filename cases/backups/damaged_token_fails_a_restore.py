"""A backup that succeeded can be restored, and a command that fails has not done its work.

A plant loses the one sector of a named token's file. `backup` copies the zeros and succeeds. `restore` makes the whole folder, and then
fails as it lists the tokens for its warnings. So it never says that the others are suspended, and a second try finds the folder taken.

Right: `backup` fails or `restore` succeeds. With CONTROL=1 no sector is lost.
"""

import twin
from _commands import CONTROL, text
from outcome import verdict

with twin.fleet() as fleet:
    plant, backup = fleet.plants(1)[0], fleet.root / "backup"
    twin.cli("token", "add", "--data", plant.data, "erp")
    for file in [] if CONTROL else plant.data.glob("tokens/*"):
        file.write_bytes(bytes(file.stat().st_size))
    if twin.cli("backup", "--data", plant.data, "--output", backup, check=False).returncode:
        verdict(True, "backup fails")
    restored = twin.cli("restore", backup, "--data", fleet.root / "restored", check=False)
    verdict(not restored.returncode, f"backup succeeds, and restore gives {text(restored)}")
