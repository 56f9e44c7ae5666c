# Silent peers used up the open files

**Found by** a model that tested `b026280d`.

**How it showed.** Under a limit of 1,024 files, 1,100 silent connections made a hold wait 9 s.

**Cause.** Only the API's connections were scaled to the limit.

**Fix.** Silent connections, handshakes and links share what the API leaves, less 192 files for the node itself.

**Test.** `cases/stress/silent_peers_use_up_the_open_files.py`, and a test beside the limits.

**Cost.** Under a hard limit of 1,024 files a node takes 224 links, and under 4,096 about 1,300. Nothing changes under the sample unit's limit.
