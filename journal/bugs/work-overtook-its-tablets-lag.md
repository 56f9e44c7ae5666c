# Work overtook its tablet's lag

- **Found by** `cases/recalls/tablet_linked_to_a_carrier_shows_its_lag.py`, which failed once on a loaded machine. The bug is older than that build.
- **How it showed.** A recall with `--since` spared a slow tablet's value, and the part read `released`. With 300 ms added to each sync of the carrier's manifest, the case failed in 5 runs of 6.
- **Cause.** A carrier saved a lag in one job and imported the pack in another, and its hello told only the saved lags of the writers that it offered. So the value could go on alone:

  | order of events at the carrier | result |
  | --- | --- |
  | The pack is imported, a sync begins, and then the lag is saved. | The plant gets the value, and the lag only at a later sync. This failed the case. |
  | The time comes, a link to a plant opens, and then the pack comes. | The hello offers nothing of that writer, and later offers to a plant have no lags. |
  | The pack is imported, and the power fails before the lag is saved. | The lag is lost. |

- **Fix.** Work never gets ahead of its lags. A node imports a suffix only once the checks that came before it on that link are saved.
  And a tablet that is asked for a writer's packs first tells those lags of that writer which the link has not had. No message or format is new.
- **Options that lost.** Telling unsaved lags in the hello mends only the first row. Holding a link's imports while any of its checks is unsaved would starve a tablet that records faster than a note is written.
- **Test.** In the simulator's `ages.rs`, the four tests that use `seeds_that_spare`: one for each row, and one for starving. Before the fix, the first row's test spared the value on 5 seeds of 40, and the third row's on 17.
- **Cost.** A pack waits for at most two writes of a note: at a carrier always, and at a plant only if a clock is or was over 5 minutes wrong.
- **Still open.** A small pack that is enclosed with a hello to a plant comes just before the tablet's time, so its import may start first. The sync still ends only once the lag is saved.
  A plant that loses power between those two writes lacks the lag, until that tablet next tells its time. This was read from the code, and not reproduced.
