# Revoking a tablet that was once restored voided an old shift

The tester of the operator's tools, a model, found it. A restored tablet's chain has two tips. `revoke` asked for `--last-seal` and took only one, so the
plants voided the other branch, and a part that had been released on it read `escape`.

A decree could name only one seal. There is now a second form, which names any number of tips, and `revoke` trusts every branch that the plant holds.
`--last-seal` can be given once for each branch. `every_branch_and_the_shelf_stay_trusted_and_what_comes_later_does_not` shows it, and
`test_a_revocation_that_names_branches_and_runs` shows that both verifiers read the new form alike.

It cost a format: earlier releases refuse a root's chain that has the new decree. `revoke` still writes the first form where that can say it.
A clone that a thief has already delivered is trusted by default too, as the later seals of an unforked chain always were. `--last-seal` leaves it out.
