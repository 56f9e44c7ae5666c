# Commands hung at a paused node

A model found it, as the tester `clients`. `status --wait 2` had not ended after 20 s.

**Cause.** No call of a command had a time limit.

**Fix.** `--wait` gives each try only the time that is left. Other calls may rightly take hours, so while one lasts the command asks
`/health` every 5 s, and exits with 1 if the node says nothing for 30 s.

**Test.** `waiting_for_a_paused_node_ends_in_time`. The 30 s were tried by hand.

**Cost.** A command gives up on a node that is paused for over 30 s, and says that its request may have taken effect.
