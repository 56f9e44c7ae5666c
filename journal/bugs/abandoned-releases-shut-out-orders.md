# Abandoned releases shut out orders

The tester `t-record`, a model, reproduced this lead. At a cut-off plant, releases whose clients had hung up filled the queue, and a `revise` got `busy`.

**Cause.** Only a tick dropped such orders, and waiting releases reached none for 30 s.

**Fix.** Once a second the queue drops the parked orders, and those behind them, whose clients have gone. Holds are kept.

**Test.** `queue::tests::a_parked_order_whose_client_has_gone_gives_up_its_place`.

**Cost.** One pass over those orders each second.
