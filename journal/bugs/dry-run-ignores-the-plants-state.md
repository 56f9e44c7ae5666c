# A dry run accepts what the plant would refuse

A model that read the dry run saw that it did not look at `min_copies`, `min_sites` or stopped releases. Those refusals were inside the tick. They are now one
function, which the tick and the dry run both call.

Tests: `cases/known/dry_run_ignores_min_copies.py` and `dry_run_ignores_stopped_releases.py`.
