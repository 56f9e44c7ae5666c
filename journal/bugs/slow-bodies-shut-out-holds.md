# Clients that trickled bodies shut out a hold

A model found it, as the tester `stress`. They took every connection, and each sent one byte every 10 s.

**Cause.** A body had no deadline but 30 s of silence, and a request in progress never had to make room.

**Fix.** While no connection is free, a body that has come at under 4 KiB a second gets 408.

**Test.** `a_body_may_trickle_only_while_there_is_room`, and the case.

**Cost.** A very slow upload can be refused at a full node.
