"""A value gets the sample `2`, which its file does not have, if a refusal has saved the flag of its row.

Promise K16, rank 2. The flag is taken for a recorded value with no sample. A value of sample `2` answers no rework of the first.

Right: the value has no sample. With CONTROL=1 `--only-new` is given at once.
"""

from _bench import CONTROL, load, record, values

import sheets

HEAD = "Serial,Char,Value,Result,Comment\n"
OLD, NEW = "S1,C1,10.09,FAIL,\n", "S1,C2,10.02,PASS,scratch seen\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "S1.csv", HEAD + OLD)
    if not CONTROL:
        record(shop, "S1.csv", HEAD + NEW + OLD)
    load(shop, "S1.csv", HEAD + NEW + OLD, "--only-new")
    samples = [value.get("sample") for value in values(shop, "S1") if value["characteristic"] == "C2"]
    sheets.expect(samples == [None], f"C2 has the samples {samples}")


sheets.run(case)
