# Running all the planted faults

**Problem.** `crates/sim/planted/run` builds the simulator once for each patch. On a busy machine that took about three minutes each, so its hundred patches had never been run together.

They were folded into one scratch tree instead. A throwaway script put each patched function body behind a test of an environment variable, and four patches were fitted singly. So two builds served all of them.
Several patches in one build were weighed too, but one bug could then be caught for another.

Of 103 patches, 100 were run and 99 were caught by the checker or test that they name. These took over 150, of the script's 2,000:

| patch | seeds |
| --- | --- |
| `leaping-out-of-turn` | 178 |
| `leaving-a-head-without-parity` | 235 |
| `counting-two-local-keepers` | 264 |
| `leaving-tablets-on-a-stranded-tick` | 278 |
| `saving-a-held-call-again` | 320 |
| `dropping-with-one-copy` | 376 |
| `founding-from-a-lost-store` | 984 |
| `waiting-for-a-lost-cause` | 1,280 |

So the 200 seeds of `cargo test` guard none of those rules well. `asking-the-archive-for-a-hold` was missed by its checker in all 2,000 seeds, so the script fails on it. It needs a scripted test.
`keeping-at-a-slow-plant`, `relaying-no-late-tick` and `taking-wanted-ticks-for-a-flood` were not in this run.

## Tests that passed without their fixes

- The test that ticks are in time for the beat looked at one second. With no word of a miss, a plant's ticks drift through a period in four, and were probably right by chance just then. Over four seconds the slowest hold takes 44 ms with the fix, and 52 without.
- The first test of a torn cache only asked that the sync succeed, and a tablet bears three broken answers. It now counts round trips.
