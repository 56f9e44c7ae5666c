# A column that was named as the feature lost its own meaning

- **Found by:** A model that tested clients.
- **How it showed:** A refusal advised `--column feature="Lower"`. The column then was no limit, and 9.0 passed 9.9 to 10.1. Comments that were named so raised no flag.
- **Cause:** A column had one field. The fix that refused rows of one name and two sizes gave this advice without trying it.
- **Fix:** Such a column is still a limit, a requirement, a remark or a gauge.
- **Test:** [refusals_advice_drops_the_lower_limit](../../cases/files/refusals_advice_drops_the_lower_limit.py), [comment_read_as_a_feature_loses_its_failure](../../cases/files/comment_read_as_a_feature_loses_its_failure.py). Each failed before the fix.
- **Cost:** Comments that name features raise flags as other comments do.
