# A refused file's failure passed for an older one

**Who found it.** A model that tested the flags for refused files.

**How it showed.** A part had a failure that was disposed of. An equal one in a refused file got no flag if it was of another day, or was given with `--again`. Loading the older file also withdrew a newer failure's flag. Each time the part was released.

**Cause.** The results of a refused file had no times, so the tablet looked for a recorded time's words anywhere in the text. Withdrawals ignored times, and the refusal did not know the user's option.

**Fix.** Each result is dated by the readers' own code, and its flag's `source` keeps that time. Only a failure of the same time accounts for it. With `--again`, each failure gets a flag that is no copy of an earlier one.

**Test.** `only_an_equal_failure_of_the_same_time_accounts_for_a_refused_one`, and `each_refused_retest_stops_its_part_once_if_it_is_said_to_be_new`.

**Cost.** A recorded failure whose time can no longer be read gets a flag until its file is loaded.
