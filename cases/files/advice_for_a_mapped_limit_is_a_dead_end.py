"""Rows of one name differ in a limit that `--column` names. The refusal advises `--column feature=` for the same heading.

Beside the first option, that is refused with `no column has the heading`. In its place, it drops the limit, and 11.5 passes 10.2.
`keep_own_meanings` knows only usual headings. Before 47f05e89, the file loaded with its limits.

Right: some command loads the file, and its part is not released. With CONTROL=1 the heading is `Upper`, which needs no option.
"""

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    heading = "Upper" if CONTROL else "Max"
    text = f"Serial,Char,Value,Lower,{heading}\nP,Bore,10.0,9.9,10.1\nP,Bore,11.5,9.9,10.2\n"
    limit, advice = [] if CONTROL else ["--column", f"upper={heading}"], ["--column", f"feature={heading}"]
    shop.plan("P", None)
    refused = record(shop, "a.csv", text, *limit) and record(shop, "a.csv", text, *limit, *advice)
    if refused:
        record(shop, "a.csv", text, *advice)
    shop.must_not_release("P", "11.5 is over its limit of 10.2")
    sheets.expect(not refused, f"the refusal's advice is refused: {refused}")


sheets.run(case)
