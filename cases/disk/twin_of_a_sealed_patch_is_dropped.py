"""A sound patch after a lost batch of the journal must be kept, even if it looks just like a sealed one.

The sealed count is the first of its run, or the lost batch still shows its header, or it is too short to have held the sealed run's start.

Right: the tablet has both counts each time. Wrong: it has one, and reports only the lost batch. CONTROL=1 loses no sector.
"""

# run: by hand

from _twins import counts_left

from outcome import verdict

counts = [counts_left(0, False), counts_left(0, True), counts_left(10, False), counts_left(10_000, True)]
verdict(counts == [2] * 4, f"{counts} of 2 counts are left")
