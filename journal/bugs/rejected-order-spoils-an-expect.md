# A rejected order spoils an `expect`

- **Found by** a model, as the tester of a recorded run.
- **How it showed.** A release that stated a recalled heat was rejected. The corrected one, with the basis that was read before, was rejected as `changed`.
- **Cause.** A receipt is judged again from its lane, so the plant writes a real hold and its lift around that rejection. `expect` counts them.
- **Fix.** None yet. It errs on the safe side, and a new reading ends it. The laws could pass over a hold that its own tick lifts, but they would then pass over a user's too.
  Refusing the first order with no receipt would change what clients of the last release get.
- **Test.** `cases/recalls/rejected_order_spoils_an_expect.py`, marked as expected to fail.
- **Cost.** None.
