"""The two zones of a composite tolerance are read as a lower and an upper limit.

Promises K12, K14 and K18, rank 1. `Position 0.20/0.10 A B` asks for at most 0.20 to the datums, and at most 0.10 within the
pattern. It is read as 0.10 to 0.20. So a pattern that is 0.15 out is released, and a true one, at 0.04, is a finding.

Right: the files are refused, or only the good part is released. With CONTROL=1 the requirement is `Position 0.10 A B`.
"""

# expect: fail

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, text in enumerate(["Position 0.20/0.10 A B", "⌖ Ø0.2 / Ø0.1 A B", "Profile 0.20/0.10 A B C"]):
        requirement = "Position 0.10 A B" if CONTROL else text
        for part, value, right in (f"bad-{number}", "0.15", "nonconforming"), (f"good-{number}", "0.04", "released"):
            shop.plan(part, None)
            if not record(shop, "fai.csv", f"Serial,Char,Requirement,Value\n{part},C1,{requirement},{value}\n"):
                shop.plant.order({"kind": "release", "part": part})
                if (status := shop.status(part)) != right:
                    wrong.append(f"{value} under {requirement} reads {status}")
    sheets.expect(not wrong, "; ".join(wrong))


sheets.run(case)
