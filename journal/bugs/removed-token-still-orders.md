# A removed token still gave orders

A model found it, as the tester `review`. A client kept a call open by sending spaces, and released a part 40 s after its token was removed.

**Cause.** The token was checked only with the call's head. The same held for every other body, for reads that wait, and for an order that
waits in the plant for up to 330 s.

**Fix.** A call keeps a `Pass`. It is checked with each chunk of a body, when a thread takes the body up, before a read is answered, and
before each piece of a trail. An order carries it, and the tick that would judge the order checks it. A tick that had judged the order
before the removal still commits.

**Test.** `a_call_that_began_before_its_token_was_removed_does_nothing` and `an_order_that_waits_gets_no_receipt_once_its_token_is_removed`,
in the end-to-end tests.

**Cost.** A few more `stat` calls for each call with a named token, one of them inside the tick. It was not measured.
