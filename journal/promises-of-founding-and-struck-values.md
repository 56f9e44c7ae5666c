# The promises of founding and struck values, checked from outside

A model that wrote none of the product taught [the recorded check](../promises/README.md) what is new since `cb3e7c20`, and played it.

## Two false alarms

| alarm | the rule that the checker now has | planted beside it |
| --- | --- | --- |
| A `refused-value` flag was taken for a finding. | [A stand-in](../spec/laws.md) is no finding once it is withdrawn, or while it states a value that no binding plan fails. | A passing one that is shown. One that is hidden though its plan fails it, it states no value, it is `refused-file` or it is of schema 4. |
| A wiped node refused `backup`. | The refusal must say that the node is catching up. The node must have a new disk, and must not have synced or given a reading since. | A refusal with the first disk, at a restored tablet, after a sync, at a ready plant or for another cause. A backup of an empty store that succeeds. |

A trail shows no row marks, so the checker knows a stand-in by its code and schema. No client of the load sends those codes.

## Why a long run could not be judged

For each voided value, the checker asked of each counting value of that sample whether it had failed and been dismissed. It did so for each reading
and each receipt, so the cost grew with the cube of a run's length. The checker now finds the dismissed values once, and most parts have none.

On a record of 25,000 calls, that alone took the readings from 20.7 s of processor time to 16.4 s, and the receipts from over 15 s to 5.8 s.
Each reading is still worked out anew, which grows with the square. That keeps `laws.py` unlike the product's fold, so the cores now share the parts instead.
The first guess was the search for a repeated call's copies, which scanned a lane for each patch. It has an index now, and was never seen in a profile.

## The owners' changes to the checks

| change | verdict |
| --- | --- |
| `unaided` in `faults/` allows `found --force` once half of the plants have no seat. | As strict as the rule. |
| The barrier gives `found --force` when the statuses show that half have no seat. | Too wide, since the product excused itself. The runner's own faults must now explain each one. |
| A `revoke` that is refused for possible eras was repeated with `--allow-stale`. | Too wide. That refusal needs three plants out of reach, and no round has that without a split. The excuse is deleted. |
| `LAWS = 6` | It ended all readings by laws 5, and broke P4 at wiped tablets. Laws 5 are asked for again and judged by the model. Only a wiped tablet that has not synced may go by them unasked. |

## Runs

All ran on a debug build of `03c87b72`, on six cores that a full CI also used. The machine's load average was 50 to 215, so **every run was starved**.

| theme and seed | verdict |
| --- | --- |
| `restores` 1107001, with 20 s of faults | All 87 checks held, on 25,528 calls. It used `found --force` once. |
| `counting` 1107002 | All 90 checks held, on 57,266 calls. A bare majority with a wiped plant could not retire the rest, and both wiped nodes refused `backup`. |
| `budgets-restores` 731009, first try | No verdict. The runner gave up on a `restore` after 90 s. The same restore took 8 s by itself. One barrier had missed its 25 s. |
| `budgets-restores` 731009, second try | Judged in 6 minutes, on 189,814 calls. **It failed five checks,** which are traced below. None is a loss or a wrong answer. |
| `budgets-members` 1107003, with 15 s of faults | It played for 826 s beside the run above, and had not been judged when this was written. |
| `lots` 1107004, with 20 s of faults | All 93 checks held, on 17,096 calls. |

| what 731009 broke | cause | now |
| --- | --- | --- |
| `P2 verify`, 17 times | No node answered the last `verify` within 40 s. The 14 during the run found no fault. | Still broken. The limit stays. |
| `feed`, 164 times | One tablet did not answer its feed's last call within 20 s. The other 163 are that feed's parts. | Still broken. The limit stays. |
| `P1 durable`, once | A restored tablet saved a failure again, after the first copy had been disposed of. A plant showed the second copy, and 0.4 s later released without building on it. The part reads `released` with both, so [the plant was right](../contributing/README.md#ticks-do-not-build-on-what-is-still-spreading). | The checker allows exactly that. A failing copy of a pass is planted beside it. |
| `struck spares the rest`, once | The hold was owed for a value that was still spreading, so its receipt did not build on that value. | The model also reads the values that the hold names. |
| `struck held`, once | The value in question failed, so the part already read `escape`. Plants watch only parts that read `released`. | No part that is owed the hold may end as `released`. |

The last three were the checker's faults, and hold on the same record now.

731009 draws many rounds, and its load alone fills six cores with a debug build. In the end a `replay` of one shop part, an export of 2 to 3 MB, took over 20 s.

Between them, the records of `restores`, `counting` and `lots` caught all 34 violations in `planted_rules.py`.
