# A quicker CI

**Problem.** `.ci/run` did one thing at a time, and took 1,507 s on 32 cores. The 39 cases that need an earlier release were not in it at all.

**Where the time went.** The 1,492 tests of the crates take about 950 s in all, and the longest takes 33 s. Building them takes 104 s on 32 cores. The rest was waiting: four Cargo workspaces, three Python projects, 196 cases and three fault runs, each after the other.

**What was done.**

- The stages run side by side, and each waits only for what it needs. A stage's output is printed in one piece. Under 16 cores they take turns.
- Lints, the fuzz targets, the benchmark and the three releases build in folders of their own, since Cargo locks a folder, and at the lowest priority, since some tests have deadlines.
- The verifier's tests run on up to eight cores.
- Macro crates are no longer optimised. Cargo's `build-override` cannot do that here, because `package."*"` outranks it, so they are named.
- About 85 cases that only loaded files became tests of the crates.
- CI builds the three released commits from the history, and runs the cases of upgrades against them.

With all of these, a run from a fresh clone took 492 s on 32 cores. The longest path is the three releases, at 284 s, and then the cases. The changes were not timed apart.

**Not done.** The simulator's 200 seeds stay two tests. Each takes under 30 s, and each half must by itself reach every kind of fault, which a smaller share would not.
`cargo nextest` would run the test programs side by side, but it is not the README's command, and installing it takes longer than it saves.

**What failed.** On a machine with a load of 150, the stages at the lowest priority all but starved, and the releases had not been built after 25 minutes. CI needs the machine to itself.

## Ports that two runs shared

A case failed in CI because a plant did not start, and passed in 72 tries by itself. Three runs of cases and one test of the fleet drew their ports from one range, and a node's port was only probed, long before the node took it.
We infer that another run took the port. Each port is now claimed by a name in the kernel, for as long as its process lives. A start that times out also says what the node last printed.
