# A provisional hold spoils an `expect`

A model that tested the clients found this. A release with `expect` stated a recalled heat. The plant's own hold came first, so the order was rejected as
`changed`, where its dry run said `open-hold`. The mended order got `changed` too.

No such order can ever pass, since the hold must be under its receipt. So the plant and the dry run now refuse it with 400, and write nothing.

Test: `cases/recalls/rejected_order_of_a_recalled_lot_breaks_expect.py`. The tester's script asked for a rejection, and this one asks for that refusal.
