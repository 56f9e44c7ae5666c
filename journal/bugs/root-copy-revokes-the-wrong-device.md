# A copy of the root's folder revoked the wrong device

The tester of orders, a model, found it. A copy from before a tablet was replaced said "revoked bay-1", and the lost replacement went on syncing.

`revoke` looked for the name only in the folder. It now also asks the plant, wants `--id` if the two know more than one writer of that name, and can revoke a writer that only the plant knows.
It also wants `--id` if the plant knows of a revocation of that writer which the folder lacks. A frontier has no names, so with one it wants `--id` whenever the frontier has a writer or a
root's seal that the folder lacks. `an_old_copy_of_the_roots_folder_does_not_revoke_an_earlier_node_of_the_name` shows it.

If the first device was never revoked and the second has never delivered anything, neither the copy nor the plant can know that there is a second.
