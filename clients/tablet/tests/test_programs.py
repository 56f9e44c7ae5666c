"""The guides' programs, exactly as they are printed, and one that tries the rest of the Kotlin binding."""

import re
import subprocess
import sys
from pathlib import Path

import jvm
import pytest
from shop import Shop

KOTLIN_GUIDE = jvm.REPOSITORY / "docs/apps.md"
PYTHON_GUIDE = jvm.REPOSITORY / "clients/tablet/README.md"


def block(guide: Path, language: str) -> str:
    [text] = re.findall(rf"^```{language}\n(.*?)^```", guide.read_text(), re.DOTALL | re.MULTILINE)
    return str(text)


@pytest.fixture(scope="module")
def java(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    folder = tmp_path_factory.mktemp("kotlin")
    (folder / "Shift.kt").write_text(block(KOTLIN_GUIDE, "kotlin"))
    sources = [folder / "Shift.kt", *PYTHON_GUIDE.parent.glob("*/*.kt")]
    subprocess.run(["ktlint", *sources], check=True)
    return jvm.build(folder, *sources)


def work_a_shift(shop: Shop, guide: Path, *program: str) -> None:
    shop.plan("SN-1", "SN-2")
    (shop.folder / "depths.csv").write_text("Serial,Characteristic,Value\nSN-1,depth,4.02\nSN-2,depth,3.98\n")
    key = shop.run(*program, "bay-1", shop.address)
    shop.twinlaw(f"enrol fleet --role tablet --name bay-1 --key {key} --output enrolment")
    assert shop.run(*program, "bay-1", shop.address) == block(guide, "text")
    readings = [shop.plant.reading(part) for part in ("SN-1", "SN-2")]
    assert [(it["status"], len(it["measurements"])) for it in readings] == [("in-work", 2), ("nonconforming", 2)]
    shop.twinlaw("verify --data bay-1")


def test_the_python_program_works_a_shift_and_has_its_types_right(shop: Shop) -> None:
    (shop.folder / "shift.py").write_text(block(PYTHON_GUIDE, "python"))
    work_a_shift(shop, PYTHON_GUIDE, sys.executable, "shift.py")
    shop.run(sys.executable, "-m", "mypy", "--strict", "shift.py")


def test_the_kotlin_program_works_a_shift(shop: Shop, java: list[str]) -> None:
    work_a_shift(shop, KOTLIN_GUIDE, *java, "ShiftKt")


def test_kotlin_has_errors_listeners_photos_and_times(shop: Shop, java: list[str]) -> None:
    shop.hold("SN-1")
    assert shop.run(*java, "BindingKt", shop.enrol("bay-1"), shop.address) == "done\n"
