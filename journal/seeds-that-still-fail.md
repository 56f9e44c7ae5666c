# Seeds that failed

Models found these. A seed is another run at each commit, so look for its message and not for its number.
[Seven seeds of `cb3e7c20`](seven-seeds.md) has those that were open at that release.

These are fixed:

| theme and seed | what failed | cause |
| --- | --- | --- |
| `eras` 1190 and 1269 | A rebuilt plant waits for `archive accept`. | [The simulator's operator accepted at another address.](bugs/archive-accepted-at-another-address.md) |
| `eras` 610000122 | A plant never becomes ready. | The simulator's operator was wrong. A fleet's only plant lost its disk and its list, and its archive had an era. Its status asked for `--start-alone`, as the manual does, but in other words than the operator looked for. |
| `budgets` 351 | A sync succeeds, though the plant lacks a patch. | [A bug](bugs/sync-succeeded-past-what-was-let-go.md) |
| `leaving` 128, 919200170 and 919200351, and plain 919201785 | An empty sync takes two round trips. | [A bug](bugs/carrier-asked-the-last-plant-in-vain.md) |
| `leaving` 919200042 and 919200388 | A full plant lacks a hold. | [A bug](bugs/reserve-stayed-small-after-a-full-start.md) |
| `beats` 919200154 | A node goes round in circles. | [A bug](bugs/wiped-plant-kept-asking-for-an-account.md) |
| `clones` 115, 5309 and 5310, `budgets` 396 and 520000119, `leaving` 1021 | Various | [The simulator was wrong.](bugs/simulator-blamed-the-product-wrongly.md) |

One message of an earlier sweep did not come again: an idle fleet's traffic over its bound (`budgets` 61000736 at `210a56ac`).

In `promises/`, one run of `places` broke `feed`, as a tablet's watcher left no last record. A watcher leaves none if a call after the fleet has come to rest gets neither 200 nor 409. Why that call failed is not traced.
One run of `sites` broke `P8 recovers` on a starved machine.
