# Revoking a tablet voided its deferred shift

The tester of the operator's tools, a model, found it. A shift was saved at every plant and waited for a cause. `revoke` trusted "none of its seals", and the shift
was voided once it was admitted.

`revoke` asked only for the tips of the log. Now the plant also reads its shelf, and the decree names the seals there. A frontier file carries them too, for a root key that is kept offline.
`every_branch_and_the_shelf_stay_trusted_and_what_comes_later_does_not` and `what_was_deferred_or_adopted_before_a_revocation_stays_trusted` show it.

My first thought was to name those seals as tips. But plants leave lower seals alone until a trusted tip comes, and a deferred pack may never be admitted, so a thief's packs could
have counted for ever. They have a list of their own. A lower seal that may lead up to one of them gets a hold, which can be lifted, and no void:
`what_may_lead_up_to_a_trusted_seal_that_never_comes_is_held_and_not_voided`.

It cost time: a plant reads its shelf and its adoptions for each frontier.
