# Stalled handshakes shut out a sync

**Found by** a model that tested [the fix for silent peers](silent-peers-use-up-the-open-files.md).

**How it showed.** Under a limit of 1,024 files, 900 connections stalled in the middle of their handshakes. A sound tablet's sync took 8.7 s, or failed after 10.

**Cause.** Peers have 320 files under that limit. A silent connection made room after 0.75 s, but one that had sent a byte kept its file for 3 s.

**Fix.** A connection has 0.75 s for its hello, and 2 s for the rest. The first fix gave it 0.75 s for each, and a model that tested it shut out a tablet with a round trip of 1 s.

**Test.** `cases/limits/stalled_peers_shut_out_a_sync.py`, and `slow_tablet_is_shut_out_of_a_crowd.py` beside it.

**Cost.** While peers have all of their files in use, a tablet whose round trip is over 2 s must dial again. Each 320 stalled connections still delay a sync by 0.75 s under that limit, or by 2 s if they have sent a hello.
