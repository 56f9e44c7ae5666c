# The lane of recalls could be held, flagged and installed

**Found by** a model, as tester.

**How it showed.** An order or a patch that named the part `twinlaw/recalls` was accepted. Every tablet follows that lane, so each got the entry and could never let go of it. An assembly could have the lane as a component.

**Cause.** The name was checked like any part's.

**Fix.** A patch or a step with that name gets 400, and so does a file with it. A `clear` still takes the name, since a stuck suffix can write there. A `lift`, a `dispose` and a `remove` take it, so that users can undo what an earlier release accepted. No reading changes.

**Tests.** Rows in `a_bad_patch_is_refused_with_its_line_and_cause` and `a_bad_order_is_refused_with_its_step_and_cause`, in the laws' `input.rs`. Two property tests judge a release of every lane, this one too. They and a third now make the same orders without JSON.
