# A looser revision cleared a late value of a released part

The tester of laws 3, a model, found it.

**How it showed.** A part was released, and then revised to looser limits. A tablet that knew of both loaded a value from before the release, or corrected one, to a number outside the old limits. There was no finding, and the part was released again.

**Cause.** Every run listed the ended releases, whatever its values were about.

**Fix.** A run leaves a release out for a value that is dated before its end or has no date, and for a correction whose target did not see it. The warning goes by the same rule. The laws are unchanged.

**Test.** `cases/laws/late_value_of_a_shipped_part_is_cleared.py`, and the model in the laws' tests.

**Cost.** Such a value that fails makes an escape. The end's time was from a plant's clock, which took [another fix](slow-clock-lets-an-unloaded-file-count.md).
