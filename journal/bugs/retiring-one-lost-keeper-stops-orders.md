# Retiring one of three lost keepers stopped all orders

**Found by** a tester of starts, a model.

**How it showed.** A plant lost three keepers at once, and answered with `copies: 1`. After one of them was retired, every order waited 30 s and got 503.

**Cause.** There were two definitions of a quorum. The one that decided whether to wait counted the retired keeper, and the one that ended the wait did not.

**Fix.** Both use `has_quorum`, which [counts no retired keeper](retired-keeper-counts-twice.md).

**Test.** `keepers::orders_go_on_while_three_lost_keepers_are_retired_in_turn_and_then_have_copies_again`.

**Cost.** None of its own.
