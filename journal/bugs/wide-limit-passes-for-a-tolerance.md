# A limit far above its nominal passed for a tolerance

- **Found by:** A model that tested the readers.
- **How it showed:** With a nominal of 10 and 12 under `Upper Tol`, a value of 15 passed.
- **Cause:** Only a tolerance within a tenth of its nominal was doubted.
- **Fix:** Any upper tolerance above its nominal is doubted, unless its row has a minus sign, or another row has one that is too small to be a limit. The file is refused where the two readings judge a value differently.
- **Test:** `a_tolerance_above_its_nominal_is_refused_unless_another_row_shows_what_it_is`, in `crates/files/tests/files/resaved.rs`.
- **Cost:** A file whose only row is a true `0.1 +0.2 0` needs `--column`.
