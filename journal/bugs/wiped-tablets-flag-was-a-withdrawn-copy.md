# A wiped tablet's flag was a copy of a withdrawn one

**Who found it.** The model that made wiped tablets refuse files.

**How it showed.** A failing sheet was refused, loaded and disposed of. After a wipe, a retest's equal sheet was refused. Its flag stopped nothing once the tablet had synced.

**Cause.** A stand-in's mark came from the text alone.

**Fix.** While a tablet lacks its earlier loads, its flags also have the time of that loss. With `--replace`, it flags each failing row.

**Test.** `a_wiped_tablets_flag_is_no_copy_of_one_that_its_earlier_life_withdrew`.

**Cost.** An old sheet stops its part until it is loaded again after the sync.
