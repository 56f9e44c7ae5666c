# A waiting plant advised `revoke`, which failed there

The tester of plants, a model, found it. The survivor of two plants waited for the other, its status said to revoke that one, and `revoke` got the same message as its error.

`/v1/chain` answered only at a ready plant. `revoke` now asks it with `allow_stale`, and judges for itself whether the plant may lack too much. A plant can be revoked at a waiting plant,
since what that one lacks of it can only put parts on hold. It is refused only if the waiting plant's store is empty and yet other plants are unheard.
`a_waiting_plant_revokes_the_plant_that_it_waits_for` shows it.
