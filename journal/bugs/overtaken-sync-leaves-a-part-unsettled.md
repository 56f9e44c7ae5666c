# A sync that a later list overtook left its parts unsettled

In the outside check's seed 82104, a tablet followed a part that it had let go, and synced. The sync succeeded, but the next read was refused and said to sync. No answer was wrong.

An answer settles the parts that have joined only if no later list has been asked for meanwhile. An answer that was overtaken earlier is dropped and asked for again. One that was overtaken while it was being admitted was neither, and the sync ended.
Such a sync now asks once more. The test shows this race; we did not confirm that it is the one in that seed.
