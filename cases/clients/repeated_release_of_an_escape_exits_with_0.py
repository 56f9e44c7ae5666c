"""docs/commands.md calls `twinlaw order release.json && ship` safe. Run again on what is now an escape, it ships.

The repeat gets its old receipt, as it should, but the command neither says that it is old nor warns of the part's status.
`twinlaw recall` exits with 3 in the like case.

Right: the command fails or warns. With CONTROL=1 the second order has a new key.
"""

# expect: fail

import json

from _bench import CONTROL

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.measured("P")
    file, order = shop.fleet.root / "release.json", {"by": "q", "steps": [{"kind": "release", "part": "P"}]}
    file.write_text(json.dumps(order | {"key": "R-1"}))
    sheets.command("order", "--data", shop.plant.data, file)
    shop.crack("P")
    file.write_text(json.dumps(order | {"key": "R-2" if CONTROL else "R-1"}))
    done = twin.cli("order", "--data", shop.plant.data, file, check=False)
    sheets.expect(
        done.returncode or done.stderr, "the release of an escape says accepted and exits with 0, with no warning"
    )


sheets.run(case)
