# A release under a removed token held up a hold

**Found by** a tester, a model.

**How it showed.** At a plant that was cut off, a hold waited 30 s behind a release whose token had been removed.

**Cause.** Only a tick checked the token, and none takes a parked order.

**Fix.** The queue checks the tokens of held-up orders each second, as it looks for those whose clients have gone.

**Test.** `an_order_that_is_held_up_leaves_its_line_once_its_token_is_removed`, and `cases/limits/removed_tokens_release_holds_up_a_hold.py`.

**Cost.** One look at a file each second, for each held-up order under a named token.
