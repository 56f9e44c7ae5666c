"""Builds Kotlin programs on the library of the installed package. It needs `uniffi-bindgen`, `kotlinc` and JNA."""

import os
import subprocess
from pathlib import Path

import twinlaw_tablet

REPOSITORY = Path(__file__).resolve().parents[3]
JNA = os.environ.get("JNA", "/usr/share/java/jna.jar")


def build(folder: Path, *sources: Path) -> list[str]:
    """Returns the command that runs a class of theirs."""
    [library] = Path(twinlaw_tablet.__file__).parent.glob("_bindings/libtwinlaw_tablet.*")
    languages = ["--language", "kotlin", "--language", "swift"]
    generate = ["uniffi-bindgen", "generate", str(library), *languages, "--no-format", "--out-dir", str(folder)]
    subprocess.run(generate, cwd=REPOSITORY, check=True, stdout=subprocess.DEVNULL)
    jar = folder / "app.jar"
    subprocess.run(["kotlinc", folder / "twinlaw", *sources, "-cp", JNA, "-include-runtime", "-d", jar], check=True)
    return ["java", "-ea", f"-Djna.library.path={library.parent}", "-cp", f"{jar}:{JNA}"]
