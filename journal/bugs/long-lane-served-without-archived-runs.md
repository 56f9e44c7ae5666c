# A long lane was served without its archived runs

In the outside check's seed 82100, seven tablets could never sync again after their plants had dropped history. Each sync said that a cause was missing.

When a tablet has much of a long, forked lane, the plant loads the lane to find the rest. It then kept only the runs from position 0 to the end of its snapshot. But positions in the archive order before 0, so it left all of those out.
If a later run built on one, the tablet refused the answer. **If none did, the sync ended level, and the tablet never showed those runs,** even a hold. No release had this, since none drops history.

Position 0 now means the start of history here too, as it does for the index. The other comparisons of a run's position were read, and none has this fault. The simulator's lanes are too short to take this path, so a test of the runtime shows it.
