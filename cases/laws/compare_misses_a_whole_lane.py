"""`replay --compare` exits 3 if either export leaves out a patch or an order that the other has.

Released assembly A has component C. A crack is then flagged on C, which makes C an escape. A tablet that follows only A
exports A, and so does the plant. The tablet's file has nothing of C, so it leaves out the crack, which the plant's has.

Right: `--compare` does not exit 0, whichever file comes first; or the tablet's export has the crack too; or the tablet
refuses to export. CONTROL=1 lets the tablet follow C until just before the crack, so its file has the rest of C's lane.
"""

# expect: fail

import os

import twin
from entries import install, release, revise
from outcome import given, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    tablet, inspector = fleet.tablet(), fleet.tablet()
    built = plant.order(revise("A"), revise("C"), release("C"), install("C", "A"), release("A"))
    given(built["verdict"] == "accepted", f"the assembly was not released: {built}")
    tablet.follow(*("AC" if os.environ.get("CONTROL") == "1" else "A"))
    tablet.sync(plant)
    inspector.follow("C")
    inspector.sync(plant)
    (crack,) = inspector.record([{"kind": "flag", "part": "C", "code": "CRACK", "text": "crack at the root"}])
    inspector.sync(plant)
    given(plant.reading("C")["status"] == "escape", "C is no escape")

    lacking, whole = fleet.root / "tablet.export", fleet.root / "plant.export"
    twin.cli("export", "--data", plant.data, "A", "--output", whole)
    if twin.cli("export", "--data", tablet.data, "A", "--output", lacking, check=False).returncode:
        verdict(True, "the tablet refuses to export an assembly without its component")

    def has_crack(file):
        return crack.encode() in twin.cli("replay", file, "--part", "C", "--trail", check=False).stdout

    given(has_crack(whole), "the plant's export lacks the crack")
    if has_crack(lacking):
        verdict(True, "both exports have the crack")
    done = [twin.cli("replay", a, "--compare", b, check=False) for a, b in ((lacking, whole), (whole, lacking))]
    print(done[0].stdout.decode())
    codes = [it.returncode for it in done]
    verdict(0 not in codes, f"one export leaves out the crack in the component, and --compare exits with {codes}")
