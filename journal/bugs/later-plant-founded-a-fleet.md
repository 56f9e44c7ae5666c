# A new plant with no `--peer` released over a hold

**Found by** a model that tested b026280d.

**How it showed.** A fourth plant counted only itself, and released a part that the other three held.

**Cause.** Any ready plant that knew of no list founded one.

**Fix.** `enrol` leaves the file `joins` with every plant but the first. Such a plant founds only with `--start-alone`. No plant that is started alone founds while a `--peer` is silent.

**Test.** `a_new_plant_founds_a_fleet_only_if_it_is_told_to_and_has_no_silent_peer`

**Cost.** A new fleet releases nothing until its first plant runs. A folder that an earlier release enrolled has no such file, and founds as before.
