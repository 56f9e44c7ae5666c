# `--again` repeats a correction that a refusal saved

**Found by** a tester, a model. It came with [a fix to loading a file again](reload-four-gaps.md).

**How it showed.** A refused file saved its failing correction. That finding got a `no-defect`, and the part was released. `--again` saved the correction once more, and the part read `escape`.
Of two corrections, it repeated only the first, so the value ended as 10.02 and not as 10.20. Its finding stayed open.

**Cause.** `saved_at_refusal` asks only about lines that fail by themselves. A correction does so only with the verdict `fail`.

**Fix.** It also asks about each correction that the part has.

**Test.** `cases/clients/again_repeats_a_refused_files_correction.py` and `again_reverses_a_refused_files_corrections.py`, which failed before.

**Cost.** One more call for each such correction of a file that was refused.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
