# A plant that a broker had declined did not ask again

A model found it, as the tester `record`. Plants that could no longer be dialled stayed unlinked beside a sound broker, with receipts of one
copy.

**Cause.** A broker declines a plant that it can dial, and the plant then waited 10 minutes.

**Fix.** It asks again at the first dial that fails after 10 s.

**Test.** The case, `cases/links/declined_plants_have_no_broker.py`.

**Cost.** While a plant is down, each other plant costs each of its brokers two handshakes every 10 s.
