# A plant with no archive trusted one that was in doubt

A model found it as a tester. A rebuilt plant refused releases, since the only share with a hold was not mounted. A new plant with no `--archive` caught up from it, and released the held part.

**Cause.** A plant with no archive ignored all that the others said of eras.

**Fix.** Each plant now says whether it awaits an archive. A new, wiped or restored plant with no archive is not ready while that is the last word of any plant, unless another vouches for it. Passing the doubt on would let it take holds, but it would have to save that doubt, and pass it on in turn.

**Tests.** The simulator's `a_plant_with_no_archive_waits_for_the_archives_of_the_rebuilt_plant_that_it_joins`, and `cases/archive/plant_in_doubt_vouches_for_one_without_archives.py`.

**Cost.** That plant takes no holds meanwhile. The rebuilt one does.

**Later.** A tester restarted the waiting plant with no archive, and its old word stood for ever. A word now counts only for the start that said it. The test is `a_plant_awaits_no_archive_that_another_has_given_up`.
