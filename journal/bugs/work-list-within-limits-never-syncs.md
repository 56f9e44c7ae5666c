# The answer to a long work list was refused for good

The tester `stress`, a model, had a tablet follow 100,000 parts with 16 revisions each. Every sync got 422, at 1.6 million runs of the stated four million.

The limit of 512 MiB assumed 110 bytes of memory for a run. An order's run that comes without its pack takes about 350.

An answer may now take 2 GiB, which holds four million such runs unless their names are long. `cases/limits/work_list_within_limits_never_syncs.py` shows it.

This moves the limit to where the manual puts it, at the cost of a tablet's memory. An answer is still one suffix, and one past the limit still gets 422.
