"""A sound patch after a lost batch of the journal must be kept, even if it looks just like a sealed one.

The batch's first and last sectors are lost, and it could have held the start of the sealed run. The second count is taken for the sealed one.

Right: the tablet has both counts. Wrong: it has one, and reports only the lost batch. CONTROL=1 loses none.
"""

# expect: fail
# run: by hand

from _twins import counts_left

from outcome import verdict

counts = counts_left(10, True, loses_end=True)
verdict(counts == 2, f"{counts} of 2 counts are left")
