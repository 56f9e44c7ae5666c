# A rejected order spoils an `expect`

- **Found by** a model, as the tester of a recorded run.
- **How it showed.** A release that stated a recalled heat was rejected. The corrected one, with the basis that was read before, was rejected as `changed`.
- **Cause.** A receipt is judged again from its lane, so the plant writes a real hold and its lift around that rejection. `expect` counts them.
- **Fix.** That hold and its lift have keys of their own form, which no client may use. Under laws 5, `expect` passes over them.
  Refusing the first order with no receipt would have changed what clients of the last release get.
- **Test.** `cases/recalls/rejected_order_spoils_an_expect.py`, and `a_rejected_order_that_states_a_recalled_lot_spoils_no_expect`.
- **Cost.** One more rule in the laws and the verifier. If the plant fails to write the lift, the hold stops a release but spoils no `expect`.
