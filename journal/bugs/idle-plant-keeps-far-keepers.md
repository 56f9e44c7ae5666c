# An idle plant keeps far keepers

- **Found by** a model that timed the main job against `b026280d`.
- **How it showed.** From `288d6b03` on, the 99th percentile of receipts was about 98 ms, against 48 ms before and a target of 60 ms. The slow ones were all in the first 10 s.
- **Cause.** Only a plant with orders in hand looked for nearer keepers. One that had chosen far ones, while the near ones were away or still joining, kept them until its
  first orders came. Those then waited for the far keepers, and for the handover from them.
- **Fix.** An idle plant changes its list too, if the present one takes twice as long and 100 ms more.
- **Test.** `an_idle_plant_gives_up_far_keepers_once_near_plants_are_back`, in the simulator. Without the fix its first order takes 209 ms.
  A newly founded fleet in the simulator did not show it, so only the timing shows that side.
- **Cost.** Two ticks at an idle plant for each such change.
