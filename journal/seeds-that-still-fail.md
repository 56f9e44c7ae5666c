# Seeds that still fail

Models found these. A seed is another run at each commit, so look for its message and not for its number.
The latest sweep ran 400 seeds each of `clones`, `leaving`, `budgets`, `disks` and `losses`, a few commits after `0c056a21`. Another ran 200 plain seeds and 500 each of `budgets` and `clones`, at about `81018650`.
The seeds in the first table still fail. Each in its first column has a test in [open_seeds.rs](../crates/sim/tests/sim/open_seeds.rs), which is marked as expected to fail.

| theme and seed | what fails | what is known |
| --- | --- | --- |
| `budgets` 7700752 | A tablet's backup lacks some of its log or shelf. | The tablet had imported a file and let go, so it is probably the bug of 7700392, below. |
| `budgets` 7711317 | A tablet goes on carrying what every plant has. | It is not traced. |
| `leaving` 7700331 | A wiped plant waits for an operator, though another plant has its disk. | That other plant was still joining, so its word did not count. `budgets` 7711165 has the same message, and no test. |
| `clones` 7710189 | A restored plant waits for an operator, though a tablet knew its fleet. | It is not traced. `losses` 919200322 and 7700128 had that message until the rules for restored fleets changed. |

These fail at `0c056a21`. They pass at `e319b62d`, but no change was meant to fix them:

| theme and seed | what failed | what is known |
| --- | --- | --- |
| `budgets` 7700392 | A tablet's backup lacks some of its log or shelf. | [A start drops a spare copy.](bugs/start-drops-the-copy-of-a-shift-that-went.md) A scripted test shows that, and is marked. |
| `budgets` 7700318 | An idle fleet's traffic never dies down. | A tablet that is over its budget lets go once a second. Each time, a linked tablet then sends it runs again. It is not traced further, and has no test. |
| `clones` 5326 | An idle fleet's traffic starts again by itself. | One plant wrote one tick, two minutes after its last. It is not traced further, and has no test. |

Six minutes of sweeps of each of the two themes at `e319b62d` found no other seed with either message about traffic.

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
