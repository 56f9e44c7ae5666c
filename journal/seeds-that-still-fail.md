# Seeds that still fail

Models found these while they fixed other bugs. A seed is another run at each commit, so look for its message and not for its number.
The latest sweep ran seeds 0 to 499 of `losses`, `clones`, `leaving` and `budgets`, at about `b22ae59b`. That of `beats` was stopped after 170 s with no failure.

| theme and seed | what fails | what is known |
| --- | --- | --- |
| `leaving` 114, 128, 140, 287, 433 | An empty sync takes two round trips. | Traced in 128. The last plant of a fleet still calls a carried shift safe, but has no second plant to assure the carrier, which asks at every sync. `a_carrier_asks_for_no_assurance…` is its marked test. |
| `budgets` 351 | A sync succeeds, though the plant lacks a patch. | The plant had the shift on its shelf and asked the tablet for a cause. The sync ended 50 ms after that cause had come. Whether it was saved by then is not traced. |
| `budgets` 396 | A stranded tablet's shift is still being adopted when the checker gives up. | Not traced. The seed passes at `edb814ec`. |
| `clones` 115 | A recall since a time also voids the older value. | Not traced. A clock had jumped earlier in the run. |

Two messages of earlier sweeps did not come again: an idle fleet's traffic over its bound (`budgets` 61000736 at `210a56ac`), and failures of starts and counting (`losses` 61000601 and 11 seeds of `clones`).
A tablet that goes on carrying (`losses` 61000990, `beats` 520000249) came once, in a restored fleet that awaited its operator. The earlier seeds cannot have had that cause.

In `promises/`, one run of `places` broke `feed`, as a tablet's watcher left no last record. One of `sites` broke `P8 recovers` on a starved machine.
