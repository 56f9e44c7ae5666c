# A recall of a value's first gauge left its part released

**Found by** the tester `tcli`, a model.

**How it showed.** A file gave a value two gauges. The copy for the second met the line after the first was voided, or withdrawn.

**Cause.** Any sample replaced a voided measurement that had none, and the copy for a further gauge was a sample like any other.

**Fix.** Under laws 3 no sample is a sample of its own. A copy for a further gauge meets no line by itself, and answers no flag's rework.

**Test.** `a_voided_value_with_no_sample_is_not_replaced_by_one_with_a_sample` and `what_is_recorded_for_a_further_gauge_supports_nothing_by_itself`.

**Cost.** A part that was measured again only under named samples now reads as unmeasured, until the voided value is withdrawn. The laws know the name `gauge 2`. After a withdrawal, the reading still shows the other copy.
