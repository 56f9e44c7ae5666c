# No plant stood in for a named keeper that was retired

The simulator found it, once its seeds retired living plants. A plant whose only `--keeper` had been retired answered orders before any other plant had them, though one was in reach. The answers rightly said `copies: 1`.

**Cause.** The whole fleet stands for a list whose plants are all gone, so a quorum seemed to be in reach and no stand-in was asked. But `--keeper` allowed none of those plants, so nothing waited for them either.

**Fix.** Stand-ins are asked whenever no copy could count.

**Test.** `leaving::an_order_goes_to_another_plant_before_its_answer_when_the_only_named_keeper_is_retired`.

**Cost.** Such a plant's receipts take a round trip, as any other plant's do.
