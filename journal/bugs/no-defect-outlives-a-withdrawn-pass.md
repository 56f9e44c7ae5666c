# A `no-defect` outlives a pass that is withdrawn, or voided by id

A model that tested the rule for recalled gauges saw this. The part stayed releasable with only a failing value. The rule of laws 5 named only a gauge's void, and
now takes every fate of the passing value. Cost: such a part must be measured again, or its failure used as it is.

A second model found that a value of another operation, or a bare verdict, ended such an escape. Only a value that matches the revision and meets the line now does.

Tests: `cases/recalls/mismatched_value_ends_the_escape_of_a_no_defect.py` and `a_failure_that_was_no_defect_does_not_replace_a_passing_value_that_is_withdrawn_or_voided_by_id`. The laws' model and `promises/laws.py` have the wider rule too.
