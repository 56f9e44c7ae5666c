# One order took gigabytes

**Found by** a tester, a model.

**How it showed.** A rejected order of 6 MB on 100,000 parts took a plant past 2 GiB.

**Cause.** Each lane's run repeats the key, the rejection and the lanes that were read, and nothing bounded their sum.

**Fix.** Past 256 MiB of that, the order gets 413 and no receipt, before any run is made.

**Test.** `an_order_whose_rejection_would_be_too_large_in_all_its_lanes_gets_no_receipt`.
