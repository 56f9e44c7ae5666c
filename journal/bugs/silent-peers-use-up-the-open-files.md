# Silent peers used up the open files

**Found by** a model that tested `b026280d`.

**How it showed.** Under a limit of 1,024 files, 1,100 silent connections made a hold wait 9 s.

**Cause.** Only the API's connections were scaled to the limit.

**Fix.** Silent connections, handshakes and links share what the API leaves, less 192 files for the node itself. The first fix gave each kind a fixed share, and a model that tested it shut out a sound tablet with 400 silent connections. They now draw on one pool, and a silent one makes room after 0.75 s.

**Test.** `cases/limits/silent_peers_use_up_the_open_files.py`, and `stalled_peers_shut_out_a_sync.py` beside it.

**Cost.** Under a hard limit of 1,024 files a node takes 280 links, and under 4,096 about 1,600. Nothing changes under the sample unit's limit.
