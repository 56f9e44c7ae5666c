# A repeated correction or `untag` counted twice

**Found by** the tester `t-record`, a model.

**How it showed.** After a restore, a keyed correction that was saved again undid a later one, and a keyed `untag` removed a tag that was added after
it. A correction whose target had been saved again too made a second finding.

**Cause.** The last fix by position won, an `untag` had no copies, and a call's mark depended on its targets' ids.

**Fix.** A fix's run lists the keyed fix that it replaces, and later copies of that are spent. Copies of an `untag` list what the earliest did. The
mark leaves targets out, and fixes are copies if their targets are.

**Test.** Three tests in the laws' `calls.rs`, from `a_repeated_correction_undoes_no_later_one_and_still_replaces_an_earlier_one` on, and the vectors
`repeated-correction` and `repeated-after-an-upgrade`.

**Cost.** A second correction of a value starts a new run. Which `untag` is the earliest goes by that tablet's clock.

**What did not work.** Taking the first copy by position lets an older fix win when the restored lane is the shorter.
