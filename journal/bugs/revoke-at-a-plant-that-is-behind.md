# `revoke` at a plant that was behind voided a delivered shift

The tester of nodes, a model, found it twice: with a shift on its way over a slow link, and with a link that had just gone silent. `revoke` exited 0, at most with a warning, and the shift was voided for good.

`frontier` asked only whether the plant was in touch, which says nothing of shifts. `revoke --data` went by `level`, which rests on what was heard before the command began.

Both now start a census: the plant asks each other plant what it holds, and waits up to 5 s to hold that too. `revoke` refuses if any plant that counts is left, other than the one to revoke.
`a_plant_that_is_in_touch_takes_no_trust_away_until_it_holds_what_every_other_does` tests it. That test was not run without the fix. The tester's two scripts failed before it and pass with it.

It costs two peer messages, and availability: while a plant is down, `revoke` needs `retire`, `--last-seal` or `--allow-stale`. A frontier from `GET /v1/frontier` or an earlier release has had no census, and [is now refused](revoke-took-a-frontier-with-no-census.md).
