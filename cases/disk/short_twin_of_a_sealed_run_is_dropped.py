"""A sound patch after a lost batch of the journal must be kept, even if it looks just like a sealed one.

The sector with its run's header is lost, and could have held the start of the sealed run. Only the batch's end shows that it is not sealed.

Right: the tablet has both counts. Wrong: it has one, and reports only the lost batch. CONTROL=1 loses no sector.
"""

# run: by hand

from _twins import counts_left

from outcome import verdict

counts = counts_left(10, True)
verdict(counts == 2, f"{counts} of 2 counts are left")
