# The final check

Models ran all of this on one machine with 32 cores, side by side, at `71ad06a`. Later commits change only tests and documents.

| run | result |
| --- | --- |
| The 236 cases that came with the list of known bugs | 232 pass. The other four are below. |
| The project's 66 cases that are run by hand | 47 pass, with all 17 of the upgrade. 18 are marked and end as marked. [`start_after_cut_is_quadratic`](bugs/start-after-cut-is-quadratic.md) missed its time. |
| [The promises from outside](../promises), seeds 50000 to 50029 | 29 hold. In 50015 [`revoke` was refused](bugs/revoke-refused-after-two-wipes.md), which fails `commands` and `revocation`. P1 to P9 hold in all 30. |
| Fault runs, seeds 130001 to 130010: each of the nine themes, and one plain draw | All hold. |
| The simulator, 200,000 seeds from 130,000,000 | Ten fail. [Each has a row](checks-run-again.md). |
| The README's two commands, from a fresh clone | Both pass. |

The promises' runs had 707,646 calls, 171,517 receipts, 4.3 million patches and 704 faults. With the patch there are 27 themes, so only three came twice.

| case | why it does not pass |
| --- | --- |
| `bystander_waits_for_an_operator` | It shows a limit that the README lists. |
| `recall_stays_open_after_takeover` | It demands what no product could give beside a slow clock. `cases/laws/recall_ends_after_a_takeover.py` replaces it. |
| `abandoned_branch_names_the_keepers`, `wiped_plant_meets_a_straggler` | Each joins a fleet of two while one plant is down, which now waits. Their replacements in `cases/known` start that plant alone. |
