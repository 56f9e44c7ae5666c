"""A withdrawal also takes away a measurement of its own, whose sample a user has named `max`.

Promise L14, rank 2, on the safe side. One call has two values of C1, of which the second has that sample. The first is withdrawn.

Right: the second still counts, and P is released. With CONTROL=1 its sample is `top`.
"""

# expect: fail

from _bench import CONTROL

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    second = twin.measure("P", "C1", "10.01") | {"sample": "top" if CONTROL else "max"}
    first, _ = shop.tablet.record([twin.measure("P", "C1", "10.00"), second])
    shop.tablet.record([{"kind": "correct", "part": "P", "target": first, "text": "wrong part"}])
    shop.sync()
    shop.release("P")


sheets.run(case)
