# A struck verdict that was typed refuses a machine's file

**Found by** a tester, a model. It came with [a fix to loading a file again](reload-four-gaps.md).

**How it showed.** A `pass` from a plug gauge was voided. The first QIF file of that part, which had a value and no time, was refused as already recorded. `--only-new` dropped its value.

**Cause.** `may_revive` takes any struck verdict with no value for what 0.1.0 kept of the file, even one that came from no file.

**Fix.** The verdict must come from a file of the same name.

**Test.** `cases/clients/voided_verdict_refuses_a_machines_value.py`, which failed before.

**Cost.** A file that 0.1.0 loaded, and that has since been renamed, brings such a withdrawn result back.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
