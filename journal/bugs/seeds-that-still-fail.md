# Seeds that still fail

**Open.** These failed among the new seeds from 920000000 on, at a1ffae09. In each, a node is late or refuses with a reason. Whether the product or the check is at fault is not known.

| seed | check | what it saw |
| --- | --- | --- |
| 920024834 | P8 | A tablet withheld a part that had joined its list, where the check knew of no cause. |

Seed 910017367 failed P7 at b7496013. A sync with nothing missing took two round trips, since the plant asked again for two photos that the tablet did not have.

## A list that changes during a sync

A fault run met what may be the first of these. A part joined a tablet's list, and the list grew again during the next sync. That sync succeeded, but the part stayed withheld until the one after it,
since `on_list_fetched` ends the wait only for the very list that was fetched. That is safe, and later than it need be: the parts that were on both lists could be shown.
The manual promises a part only once its tablet's list has been served, so `is_withheld` in the fault runs no longer counts a sync during which the list was replaced.
Another model reviewed that change. It found the earlier check wrong, and the first draft too wide: a call that is refused, or sets the same list, now excuses nothing.
