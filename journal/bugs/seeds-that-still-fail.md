# Seeds that still fail

**Open.** These failed among the new seeds from 920000000 on, at a1ffae09. In each, a node is late or refuses with a reason. Whether the product or the check is at fault is not known.

| seed | check | what it saw |
| --- | --- | --- |
| 920024834 | P8 | A tablet withheld a part that had joined its list, where the check knew of no cause. |
| 920027190, 920042927 | `fallback` | A tablet had not delivered to the one other plant in time. |

Seed 910017367 failed P7 at b7496013. A sync with nothing missing took two round trips, since the plant asked again for two photos that the tablet did not have.
