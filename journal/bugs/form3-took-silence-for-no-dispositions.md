# Form 3 took silence for no dispositions

**Who found it.** A model that tested the fix in 7b070381.

**How it showed.** Against a plant on b026280d, `twinlaw form3` printed `pass` and no nonconformance number for a failure with a `use-as-is`.

**Cause.** `/v1/values` left out `dispositions` when there were none, so an earlier node seemed to have none.

**Fix.** A node always gives the field, and the form is refused without it.

**Test.** `a_node_that_is_silent_on_dispositions_gives_no_form`.

**Cost.** The command needs an upgraded node.
