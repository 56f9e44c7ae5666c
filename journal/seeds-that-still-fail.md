# Seeds that still fail

Models found these while they fixed other bugs, and did not trace them. A seed is another run at each commit, so look for its message and not for its number.

| theme and seed | commit | what fails |
| --- | --- | --- |
| `budgets` 61000736 | `210a56ac` | An idle fleet's traffic is over its bound. |
| `losses` 61000990 | `210a56ac` | A carrier is never assured, probably since two wiped plants have forgotten a dead one. |
| `losses` 61000601, and 11 seeds of `clones` | `210a56ac` | Starts and counting. The disk numbers came later, and may have mended them. |
| `beats` 520000249 | `f42025e4` | A tablet goes on carrying what every plant has. |
| `leaving` 28, 114 and 128 | About `afadd5b7` | An empty sync takes two round trips. |

In `promises/`, one run of `places` broke `feed`, as a tablet's watcher left no last record. One of `sites` broke `P8 recovers` on a starved machine.
