# A grown file of JSON Lines revived a withdrawn value

**Found by** a tester.

**How it showed.** The file was saved whole, so its old lines counted again. A line with `"at":"after-rework"` was also refused as undated.

**Cause.** Files of JSON Lines were compared as events are. The check of reworks looked only for an instant.

**Fix.** Their measurements and flags are counted like those of any file. A line that states `after-rework` needs no date.

**Test.** `cases/clients/grown_json_lines_revive_a_value.py`, and `reloading.rs` in the files crate.

**Cost.** A trail does not show whether a line came from a file or the API, so both are counted.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
