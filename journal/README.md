# The journal

Each entry is about one design decision. It gives the problem, the options that were tried with their numbers, the wrong guesses, and why the choice
went as it did. An entry describes the code as it was then, and [the manual](../README.md#documents) describes it as it is.
[experiments/](../experiments) has the code of some options that lost.

[bugs/](bugs) has a file for each bug that was fixed since `e3b2326`: who found it, how it showed, its cause, its fix, its test and what the fix cost.
Some are of bugs that are still open, and say what was tried.
The manual lists [the open ones](../docs/known-issues.md).

For a first look, read these in order:

1. [One state machine, and jobs](one-state-machine.md), which is the shape of the whole node.
2. [The stored format](format.md) and [the settled view](settled-view.md), for how two laws share one history.
3. [Keepers](keepers.md), for why an acknowledged order survives a lost disk.
4. [Shift change: the bottleneck as it moved](shift-change-speed.md), for how it was made faster.
5. [Checking real processes from outside](fault-runs.md), for the faults that were found.

## History and its laws

- [The stored format](format.md)
- [The enrolment is the TLS certificate](enrolment-as-certificate.md)
- [Recording what a writer saw](what-a-writer-saw.md)
- [Laws 2 and schema 2](laws-2.md)
- [Schema 4: writing down what the laws had guessed](schema-4.md)
- [Saying that it is in doubt which came first](which-came-first.md)
- [How a tablet learns when an order was given](ages-of-orders.md)
- [Costs in the laws that grew faster than the work](costs-that-grew.md)
- [Carrying a recall into every lane](gauge-recalls.md)
- [What an export carries](exports.md)
- [Stamps: proving who accepted a part](stamps.md)
- [Original files](original-files.md)
- [All of a file's options at once](saved-options.md)
- [What was known on a date, and who confirms it](dated-exports.md)
- [A second verifier, from the documents alone](second-verifier.md)
- [Encoding 2: stencils](stencils.md)
- [Rounds and births](rounds-and-births.md)
- [Finding a lot in any spelling](finding-a-lot.md)
- [What a status hides](what-a-status-hides.md)

## Storage

- [The index: our own sorted segments, not redb or fjall](index.md)
- [Telling a torn tail from damage, and what to do with damage](recovery.md)
- [Rows or columns inside frames](rows-or-columns.md)
- [Small ticks: what an order costs on disk](small-ticks.md)
- [Writing zeros ahead of a log](zeros-ahead.md)
- [Import through the socket](import-speed.md)
- [Making each imported tick and shift cheaper](cheaper-imports.md)
- [Imports and work lists: no second look at a row, and processors without AVX-512](without-avx-512.md)
- [Rows from files: each piece is checked once](file-rows.md)
- [A shift with two values on each part](two-values-a-part.md)
- [The log's second format: where a batch's proof lives](log-format-2.md)
- [Refilling a hole in place](refilling-holes.md)
- [Syncing off the commit lock](syncing-off-the-lock.md)
- [Eras: an archive, and a floor under the store](eras.md)
- [Working above a floor](cold-reads.md)
- [Cheap drops, and quick dropped parts](cheap-drops.md)
- [Dropped lanes for lists and orders](dropped-lanes.md)
- [Keeping recent parts at any load](recent-parts.md)
- [Drops that read no shifts](drops-with-no-shifts.md)
- [Buckets, and places that hang](buckets.md)
- [Real plants on an archive of 10,000 eras](old-archives.md)
- [Eras that another build wrote](eras-across-builds.md)
- [Room for holds](room-for-holds.md)
- [Making eras, dropping, and starting from an era](making-eras.md)
- [Eras in one pass, and archive format 3](eras-in-one-pass.md)
- [One writer of eras](one-writer-of-eras.md)
- [Eras at full size, and what they cost](cheaper-eras.md)
- [Doing an era's work beside its round trips](eras-beside-their-round-trips.md)
- [What it took to let plants drop history](earning-the-drop.md)
- [Years of age at a plant](years-of-age.md)
- [Ten times the budget](ten-budgets.md)
- [Photos at two sites, and not at every plant](photos-apart.md)
- [Photos are fetched while their shift is checked](photos-ahead.md)
- [Held, dropped or absent](held-dropped-or-absent.md)
- [One record for each place](one-record-for-each-place.md)
- [What is not accounted for is not sound](accounting-for-an-archive.md)
- [Searching the archives after a loss](searching-after-a-loss.md)
- [Revoking beside archives, and after a theft](revoking-beside-archives.md)

## Orders

- [One state machine, and jobs](one-state-machine.md)
- [The settled view](settled-view.md)
- [The lane cache](lane-cache.md)
- [The scheduler keeps states, not lanes](folded-lanes.md)
- [Cold lanes: fold only what is asked about](cold-lanes.md)
- [Orders on a busy part](orders-on-a-busy-part.md)
- [What grows in the largest plant](orders-as-history-grows.md)
- [The order queue: past capacity, and what an order costs](order-queue.md)
- [Ticks are spaced, and bundled for far plants](tick-spacing.md)
- [The wait for a tick follows the fleet's rate of ticks](tempo.md)
- [What an order costs at the largest plant](order-cost.md)
- [A second try at a cheaper order](cheaper-orders.md)
- [Orders with less waste](orders-with-less-waste.md)
- [Streams of orders](streams-of-orders.md)
- [Sharing a loaded plant's orders with its site](sharing-orders.md)
- [The largest plant past capacity, and the targets for orders that are missed](past-capacity.md)
- [Where a receipt waits](where-a-receipt-waits.md)
- [The waits on an order's way](waits-of-an-order.md)
- [An idle node rests](resting.md)
- [A repeat answers for now](a-repeat-answers-for-now.md)
- [A client of several plants](a-client-of-several-plants.md)

## Staying right under faults

- [Keepers: who must have a tick, and who may say so](keepers.md)
- [Being in touch: how a plant knows that it lacks no old hold](in-touch.md)
- [Which plants count](which-plants-count.md)
- [A release takes one round trip](one-round-trip.md)
- [Sites: an order outlives its building, and a building starts by itself](sites.md)
- [Finding plants through names, balancers and each other](finding-plants.md)
- [A saved suffix whose cause is lost](lost-causes.md)
- [Surveying each held suffix once](surveys.md)
- [Showing a piece only when its whole is gone for good](gone-for-good.md)
- [Links in the field](links-in-the-field.md)
- [What one peer may take, and what fuzzing did not find](one-peers-share.md)
- [The fuzz targets, new seeds and planted bugs, run again](checks-run-again.md)
- [The final check](final-check.md)
- [What the code assumes of others](reliances.md)
- [Finding a last copy in a lane that a tablet no longer follows](former-lanes.md)
- [A sync whose site has gone dark](a-site-goes-dark.md)
- [A site that starts by itself, and snapshots](site-starts-and-snapshots.md)
- [Handing orders over before the count changes](handovers.md)
- [Founding, and who changes who counts](founding.md)
- [Sick plants, and stops that fail no order](sick-plants.md)
- [Paused or cut off, and ticks that stand still](paused-or-cut-off.md)

## Spreading history among plants

- [Cutting the exchange into parts that own their state](exchange-parts.md)
- [Splitting the runtime by role](split-by-role.md)
- [Shift change: the bottleneck as it moved](shift-change-speed.md)
- [Finding the chains that differ: a trie, not a rateless IBLT](trie-or-iblt.md)
- [Shifts are pulled, not pushed down a tree](pull-or-push.md)
- [What each added plant cost in version 0.1.0](cost-of-more-plants.md)
- [Ticks and shifts are relayed by site](relays-by-site.md)
- [Why the first 20 s of a shift change set its p99](the-first-seconds.md)
- [One scheduler, fed by what jobs really cost](scheduler.md)
- [A plant that falls behind must be able to catch up](overload.md)
- [Showing who is behind](who-is-behind.md)
- [The slowest plant sets every p99](the-slowest-plant.md)
- [Pulls count bytes, and all plants pull in one order](bytes-in-flight.md)
- [No scheduler: a pool for each class, and the kernel's idle class](idle-class.md)
- [Why a storm refused orders](storm-refusals.md)
- [A hub's mates fetched a backlog one and a half times](mates-after-a-split.md)
- [Comparing took the cores of a site that had fallen behind](comparing-while-behind.md)
- [Why ticks were late in a storm, though shifts were in the idle class](one-core-for-ticks.md)
- [A hub on a slow line](slow-hub.md)
- [A busy site keeps a beat](beats.md)
- [What every plant pays: ticks, probes, shelves and backlogs](what-every-plant-pays.md)

## Tablets and work lists

- [The tablet's journal](tablet-journal.md)
- [Recovering a tablet's journal without guesses](journal-without-guesses.md)
- [What a tablet keeps in memory, and when it seals](tablet-memory.md)
- [The allocator: an idle tablet under 15 MiB](allocator.md)
- [A tablet delivers what it acknowledged, and says truly how far it has got](delivering.md)
- [Connected tablets share commits](connected-tablets.md)
- [Passing values ride along](values-ride-along.md)
- [A single value keeps its format](bytes-of-one-value.md)
- [Work lists: a token and marks, not a second trie](work-list-tokens.md)
- [Serving and fetching lanes](serving-lanes.md)
- [Compact answers to work lists](compact-answers.md)
- [Sending a busy plant's tablets to its neighbours](referrals.md)
- [Work lists: the plant, the link and the tablet side by side](work-lists-side-by-side.md)
- [Work lists: logged as they were sent, and served from kept ends](lists-as-sent.md)
- [Work lists: stored frames, and the plant with time to spare](slices-and-full-plants.md)
- [Work lists of many short lanes](short-lanes.md)
- [A tablet's disk budget](tablet-budget.md)
- [The tablet as a library](tablet-library.md)
- [A guest in an app's process](a-good-guest.md)
- [What a tablet shows](what-a-tablet-shows.md)

## What users see

- [Reading inspection files](reading-inspection-files.md)
- [Readers that fail closed](readers-fail-closed.md)
- [Loading a file again](loading-a-file-again.md)
- [Loading a CSV of 50,000 rows](loading-a-csv.md)
- [The plant judges what makes up for a struck value](struck-values.md)
- [Row marks that compress](row-marks.md)
- [Which texts of a file become fields](fields-from-files.md)
- [Files that real programs write](ordinary-files.md)
- [Recalls: a catalogue that follows the log, not rows written at import](recall-catalogue.md)
- [Recalling a lot, recalling since a time, and dry runs](lot-recalls.md)
- [Tables for analysis](tables.md)
- [The feed: read what the scheduler has folded, and stand back in a flood](feed.md)
- [Reads that wait](waiting-reads.md)
- [Showing a million entries in a browser](web-pages.md)
- [The sample unit under a real systemd](service-unit.md)
- [Nothing is both understood and dropped](nothing-dropped.md)
- [Options that do nothing, plans' heats, and dates with two readings](options-plans-and-dates.md)
- [The rows that still count twice](rows-that-count-twice.md)

## Testing and measuring

- [A simulator that reads the logs](simulator.md)
- [A second reading of the simulator's excuses, and its stamps and followers](second-reading-of-the-simulator.md)
- [A quicker CI](quick-ci.md)
- [Checking real processes from outside](fault-runs.md)
- [The promises, checked from outside](promises-from-outside.md)
- [The last check of the promises](promises-last-check.md)
- [An independent check of loading files](independent-check-of-files.md)
- [An independent check of laws 4](check-of-laws-4.md)
- [An independent check of membership, sites and the log](independent-check-of-the-fleet.md)
- [Measuring and checking a fleet whose hosts cannot talk](hosts-with-no-channel.md)
- [Making 100 million earlier entries on each host](earlier-history.md)
- [Sites on one machine](sites-on-one-machine.md)
- [A fair race against Loro, Yrs and SQLite](other-systems.md)
- [Earlier figures](earlier-figures.md)
- [The reference fleet after the redesigns](full-size-after-the-redesigns.md)
- [The reference fleet with fewer messages](full-size-with-fewer-messages.md)
- [The proof at full size](proof-at-full-size.md)
- [Where the time goes at full size, and the working day](where-the-time-goes.md)
- [The redesigned working day at full size](working-day-at-full-size.md)
- [The last runs at full size](full-size-at-the-end.md)
- [The last timings on one machine](the-last-timings.md)
- [Each cost by itself: what is met, and what is left](costs-left.md)
- [The promises of eras, budgets and lots, checked from outside](promises-for-years.md)
- [The promises of founding and struck values, checked from outside](promises-of-founding-and-struck-values.md)
- [Photos, format 3 and shared drops, checked from outside](promises-of-photos.md)
- [One recorded check](one-recorded-check.md)
- [Streams, sick plants, stamps, eras and upgrades, checked from outside](promises-of-the-working-day.md)
- [The last fault runs](the-last-fault-runs.md)
- [Why the promises end where they do](limits-of-the-promises.md)
- [Files that are loaded again after a wipe](reloads.md)
- [Loads that a wiped tablet has forgotten](forgotten-loads.md)
- [Planted faults](planted-faults.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Rows that are read in two ways](rows-read-in-two-ways.md)
- [Stand-ins for a refused file](stand-ins.md)
- [What a tablet cannot know](what-a-tablet-cannot-know.md)
- [Seeds that failed](seeds-that-still-fail.md)
- [Seven seeds of `cb3e7c20`, and a second reading of the checkers](seven-seeds.md)
- [A second reading of changed tests, and the last seeds](the-last-seeds.md)
- [Checks that can fail](checks-that-can-fail.md)
- [What the fixes of laws 5 cost](cost-of-the-fixes.md)

## Commits that a clone lacks

A few runs were of commits that were rebased afterwards. Each was a commit of this history, with the changes that have these subjects in the log.

| named as | was | with |
| --- | --- | --- |
| `b00a4c5` | `12dbb6a` | "Let verified shifts share one commit at a time" |
| `1450dab` | `c38e56b` | "Stop pushing shifts sooner when a storm begins" |
| `66536a4` | `7924915` | "Refer tablets while a plant catches up, and wait for a mate's backlog cheaply" |
| `3a8bbeb` | `4761384` | "Stream a backlog's shifts with the ticks that need them" |

[What the fixes cost](cost-of-the-fixes.md) has one shift change before and after them.
