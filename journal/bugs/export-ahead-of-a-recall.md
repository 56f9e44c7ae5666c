# An export during a recall replayed as released

**Found by** a model, as a tester.

**Cause.** A reading says beside itself that a recall is still to be applied. An export has only the lanes, and nothing beside them.

**Fix.** One check in `Replica::export` finds the voids and holds that would make the part or a component read worse. A running plant writes those and exports again.
Any other exporter refuses. A warning in the file would have changed its format, and an auditor's older program would not show it.

**Test.** `exports.rs` in the runtime, and `an_export_and_a_repeated_release_do_not_wait_for_the_sweep`.

**Cost.** An export folds the lanes of its part and components. An archive whose plants are gone can never get the void, so `archive export` has `--as-held`.
