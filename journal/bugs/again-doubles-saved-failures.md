# `--again` doubled the failures of a refused file

**Found by** a tester, a model.

**How it showed.** A refusal saved the file's failures and asked for `--again`, which saved them once more.

**Cause.** Nothing recorded that a part of the file had been saved.

**Fix.** A refusal saves them under a key of its own. The first `--again` after it leaves them out.

**Test.** `a_result_that_may_be_old_or_new_is_refused_until_an_option_says_which`, and `cases/clients/again_doubles_the_failures_of_a_refused_file.py`.

**Cost.** `--again` makes one more call.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
