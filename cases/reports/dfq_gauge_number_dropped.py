"""A file keeps every gauge, and a recall voids that gauge's values on every part.

Three Q-DAS files name their only gauge in one field each: the gauge's serial number (K2415), its number (K2405), and the number
of the part's test facility (K1208). The parts are released, and the gauge is recalled.

Right: each file is refused, or its part no longer reads as released. With CONTROL=1 the gauge is in K2401 or K1201.
"""

# expect: fail

import _dfq as dfq

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    released = []
    for key, usual in [("K2415", "K2401"), ("K2405", "K2401"), ("K1208", "K1201")]:
        shop.order(twin.plan(key))
        gauge = f"{usual if dfq.CONTROL else key}/1 4077"
        described = [gauge, *dfq.BORE] if key < "K2" else [*dfq.BORE, gauge]
        if not shop.record(dfq.file(shop, *described, dfq.values("10.01"), f"K0014/0 {key}")) and dfq.is_released(
            shop, key
        ):
            released.append(key)
    dfq.recall(shop, "4077")
    dfq.conclude(
        [f"the part whose gauge is in {key} stays released" for key in released if shop.status(key) == "released"]
    )


sheets.run(case)
