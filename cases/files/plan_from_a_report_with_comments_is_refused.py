"""A report gives no plan if its numbered samples have different comments, or its repeats are called `first` and `last`.

47f05e89 caused it (sameness.rs `of_named_sample`). Its advice, `--column axis=`, makes a plan line of each comment.

Right: each report gives a plan, as with the fourth release. With CONTROL=1 the samples are numbers, with one comment.
"""

from _bench import CONTROL

import sheets

ENDS = [("1,first off", "2,OK"), ("first,OK", "last,OK")]


def case(shop: sheets.Shop) -> None:
    refusals = []
    for number, ends in enumerate([("1,OK", "2,OK")] if CONTROL else ENDS):
        file = shop.fleet.root / f"{number}.csv"
        rows = "".join(f"P{number},C1,10.0,9.9,10.1,{end}\n" for end in ends)
        file.write_text(f"Serial,Char,Value,Lower,Upper,Sample,Comment\n{rows}")
        refusals.append(shop.plan(f"P{number}", str(file)))
    sheets.expect(not any(refusals), f"sound reports are refused: {refusals}")


sheets.run(case)
