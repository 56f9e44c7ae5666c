# A rejected order made a mistyped name known

**Found by** a tester, a model.

**How it showed.** After a rejected `lift` on a mistyped name, `uses` and `order --parts` took that name in silence.

**Cause.** Any entry counted as history.

**Fix.** A lane with only rejected orders and joins counts as none, there and in the warnings of `order` and of recording.

**Test.** `a_rejected_order_does_not_make_a_name_known`, and the command's `mistakes.rs`.

**Cost.** The check loads one run of each part that has no long run.
