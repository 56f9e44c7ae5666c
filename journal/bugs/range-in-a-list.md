# A range in a list escaped its recall

- **Found by:** A model that tested clients.
- **How it showed:** A recall missed the parts of `lots 4700, 4710 to 4712`, `lot #6710 to #6712`, `H1-H4` and `8710-8712 (coil 2)`.
- **Cause:** Only a list's first code could start a range, and nothing was read after one. A range's end could have no `#` or `No.`, nor under three signs, nor words in brackets after it.
- **Fix:** One loop reads a list's codes and ranges in any order. A later code starts a range only if it is of the first one's make.
- **Test:** [range_in_a_list_escapes_its_recall](../../cases/files/range_in_a_list_escapes_its_recall.py). It was marked as failing, and now passes.
- **Cost:** A lot that is really named `H1-H4` is also found as `H2`, unless `--ignore "lot range"` is given.
