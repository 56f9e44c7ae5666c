# Orders waited for keepers that lagged

After a split, two of a site's five plants fell ten minutes behind. Their three sound mates then answered every order with 503 after 30 s, holds too.

**Cause.** Three of a plant's four keepers must have each tick. A keeper that lacks earlier ticks of the chain cannot answer for a new one. The two were linked and could write, so the orders waited for them, and no new list could take effect without them.

**Fix.** A keeper that says that it lags, and lacks a tick after 2 s, counts as unable to write until it has the tick that was the latest then. Orders go on with `copies: 1`, and still wait for `sites: 2`.

**Test.** `two_mates_that_are_far_behind_hold_up_only_the_first_order_and_count_again_once_they_are_level`.
