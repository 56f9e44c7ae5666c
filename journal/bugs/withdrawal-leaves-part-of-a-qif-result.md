# A withdrawal left part of a QIF result

**Found by** a tester, a model.

**How it showed.** A flatness with a remark was withdrawn, and its part was released on its `overall`. A withdrawn profile kept its worst deviations.

**Cause.** The laws tie an extreme to a value of its characteristic that stands just below it. The reader put a flag between the two, or the measurement of 0
that some machines add. And the deviations are a characteristic of their own.

**Fix.** The reader puts all of a result's measurements before its flags, and moves a result whole. The file's key keeps the old order.
Under laws 3 the extremes of `C1 deviation` are also tied to a value of `C1`. That holds for older files too.

**Test.** `a_withdrawal_takes_back_all_the_values_of_a_qif_result` and `a_withdrawal_takes_back_the_worst_deviations_of_its_value`. The verifier has one too.

**Cost.** A part whose plan requires `C1 deviation` needs that again after such a withdrawal.

**What that left.** What an earlier release wrote keeps its order, so its extremes after a flag or a 0 went on counting. [Laws 4](../schema-4.md#a-tie-is-a-distance) tie those by their `source`:
`cases/files/withdrawal_leaves_an_earlier_releases_overall.py`, and `an_earlier_releases_extreme_goes_by_its_source_across_flags`.
