# A long work list ended its own link

The tester `tablets`, a model, gave a tablet 700,000 long names. Every sync failed with "the peer does not take what is sent to it".

The tablet queued its whole statement at once, and passed its own limit of 64 MiB for a link. It now pauses after each 4 MiB until the peer asks for more.
The test is `a_long_statement_goes_a_window_at_a_time`, and `cases/tablets/long_list_never_syncs.py` shows it between processes.

The peer protocol has two more messages. A statement takes one more round trip for each 4 MiB after the first.
