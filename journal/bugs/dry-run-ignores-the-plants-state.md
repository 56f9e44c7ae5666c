# A dry run accepts what the plant would refuse

A model that read the dry run saw that it did not look at `min_copies`, `min_sites` or stopped releases. Those refusals were inside the tick. They are now one
function, which the tick and the dry run both call.

Another model found that it met an `expect` which the tick's own voids would spoil. A lane that is owed any now counts as changed
(`a_hold_that_is_owed_spoils_an_expect_in_a_dry_run_too`).

Tests: `cases/orders/dry_run_ignores_min_copies.py` and `dry_run_ignores_stopped_releases.py`.
