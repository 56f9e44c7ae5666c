# What a failed command leaves

The tester `starts`, a model, found it. A killed restore left a hidden folder with the node's key, and a failed `--output` through a link
destroyed the old file.

**Cause.** The key was copied before the long checks, and a link was written through like a device.

**Fix.** A restore copies secrets after its checks, and removes the drafts of earlier ones. The file behind a link is replaced whole.

**Test.** `stopped::a_restore_copies_no_secret_before_its_checks_and_clears_what_a_killed_one_left` and
`stopped::an_output_through_a_link_is_replaced_whole_and_not_written_over`.

**Cost and notes.** A kill in the last moment of a restore can still leave the key until the next one.
