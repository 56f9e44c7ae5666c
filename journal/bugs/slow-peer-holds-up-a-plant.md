# One slow peer held up a plant that had quick ones

Models found it twice, as the testers `plants` and `orders`. A starting plant with four quick peers had a quarter of 2 MB after 40 s. A plant that had paused read a held part as released
for as long. Each was fetching its backlog over a line of 20 kB a second.

**Cause.** A chain is fetched by one transfer at a time, and a transfer lost its turn only after 30 s with no byte. A single shift that was routed over the slow line did the same, and so did a starting plant's copy of what is stuck.

**Fix.** A link that keeps a transfer waiting for 2 s counts as slow, and its transfers hold up no other plant's. The one that was running is cancelled when another takes its chains.
Later ones are cancelled only when all that they were for has come, so that history which only the slow plant has does arrive.

A plant cannot tell a slow peer from its own slow line, and a cancelled transfer leaves up to a window in the sender's queue. So the patience triples with each slow link, and a stream
starts with a window of 512 KiB. Letting both transfers run to their ends would halve a slow line for the whole backlog, and closing the link would cost a new opening.

**Test.** `slow_peers` in the simulator's tests. One of them bounds the waste where every line is slow, and fails if the patience does not grow. Its first form, with four peers, could not show that.

**Cost.** A plant whose own line is slow fetches some bytes more than once: for a log of 3.1 MB it took 6.5 MB from 4 peers, where I had guessed under twice. From 19 it took 17.7 MB, against 11.6 MB before, of which 8 MB were comparisons.
A long stream takes a few more round trips to reach its full window.

**Later.** Photos stayed with the peer that began to send them. A fetch on a slow link now claims no photo against a quick link, and is cancelled once all its photos have come.
The test is `a_photo_that_a_slow_peer_began_to_send_comes_from_a_quick_one`.
