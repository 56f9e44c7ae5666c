"""A refusal names only an empty row, and its advice drops a failed retest.

Promise K16, rank 2. The form has one time for its job. The retest fails as before, and leaves the other check empty. The refusal
says to give --only-new if the other check's value stands, as it does.

Right: the refusal names the failure's line, or the failure is saved. With CONTROL=1 the other row keeps its value.
"""

from _bench import CONTROL, load, record, values

import sheets

FORM = "Report Number,{}\nSerial,Char,Result,Timestamp\nS1,leak,FAIL,2026-03-02 06:00\nS1,thread,{},2026-03-02 06:00\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "form.csv", FORM.format(101, "PASS"))
    retest = FORM.format(117, "PASS" if CONTROL else "")
    refused = record(shop, "form.csv", retest)
    if "form.csv:3" not in (refused or ""):
        record(shop, "form.csv", retest, "--only-new")
        sheets.expect(len(values(shop, "S1")) > 2, f"the failed retest is dropped, after: {refused}")


sheets.run(case)
