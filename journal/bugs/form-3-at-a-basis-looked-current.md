# Form 3 at a basis looked current

- **Found by:** A model that tested b026280d.
- **How it showed:** Two forms of one assembly had the same Basis cell, and only one showed that a component was an escape.
- **Cause:** At a basis, components are read as the assembly's receipts saw them. Only standard error said so.
- **Fix:** Each component's row says so.
- **Test:** `crates/cli/tests/end_to_end/views.rs`.
- **Cost:** None.
