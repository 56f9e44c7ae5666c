# Seeds that still fail

Models found these. A seed is another run at each commit, so look for its message and not for its number.
One sweep ran 500 plain seeds and 500 of each theme but `beats`, at `b0b53c93`. Another ran 600 plain seeds and 600 each of `budgets`, `losses`, `clones`, `leaving`, `disks` and `links`, at about `3f3dbde5`.

| theme and seed | what failed | what is known |
| --- | --- | --- |
| `budgets` 351 | A sync succeeds, though the plant lacks a patch. | [Fixed](bugs/sync-succeeded-past-what-was-let-go.md). |
| `leaving` 128 and others | An empty sync takes two round trips. | [Fixed](bugs/carrier-asked-the-last-plant-in-vain.md). |
| `clones` 115, `budgets` 396, `leaving` 1021 | A recall voids an older value, a tablet stays stranded, or an order gets 400. | [The simulator was wrong](bugs/simulator-blamed-the-product-wrongly.md). |
| `losses` 1155, `links` 1226, `sites` 1305, `leaving` 3103 | A restored plant waits for an operator, though another plant has its disk. | In 1155 and 3103 that other plant was still joining, so its word did not count. It has no scripted test. |
| `losses` 1385, `eras` 1156 | A restored plant waits for an operator, though a tablet knew its fleet. | In 1385 one plant was still joining. It was not traced further. It has no scripted test. |

Two messages of earlier sweeps did not come again: an idle fleet's traffic over its bound (`budgets` 61000736 at `210a56ac`), and a tablet that goes on carrying (`losses` 61000990, `beats` 520000249).

In `promises/`, one run of `places` broke `feed`, as a tablet's watcher left no last record. A watcher leaves none if a call after the fleet has come to rest gets neither 200 nor 409. Why that call failed is not traced.
One run of `sites` broke `P8 recovers` on a starved machine.
