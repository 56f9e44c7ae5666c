# A repeat answers for now

**Problem.** `twinlaw order release.json && ship` shipped a bad part in two ways, each shown by a case on real processes. A plant that was cut off
answered a repeat from its own history, though a new release got 503 there. And an order that released, held and lifted had its repeat excused for an
escape that a crack had caused.

**Whose doing.** The plant kept a table of the steps that could undo earlier ones of their order, and excused the statuses that those could cause. A status does
not say what caused it, so any such table excuses too much. The table is gone: a repeat reports whatever does not hold now. An order that undoes itself therefore exits with 3
when repeated, which is true of its part.

**Hearing the others.** These options were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Report when the plant's status says `out_of_touch` | A plant passes for in touch for 5 s after a cut, and the others may hold the part meanwhile. A new release needs answers to questions that were sent after it came. |
| Send the repeat through a new release's wait, to a 503 after 30 s | A retry would lose its receipt at a cut-off plant. |
| Give the receipt, after waiting up to 5 s for such answers | Chosen |

If the answers do not come, `undone` says so and `unsure` is set. The Python client then asks another plant, and the command advises that in place of a new key.

**Cost.** A repeated release takes one more round trip between plants, and 5 s more at a plant that is cut off. A first release takes no more than it did.

**Tests.** `cases/orders/cut_off_plant_repeats_a_release_of_a_held_part.py` and `repeat_takes_an_escape_for_its_own_hold.py` exit with 0 under `cb3e7c20`, and with 3 now.
