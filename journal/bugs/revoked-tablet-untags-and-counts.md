# A revoked tablet's later `untag` and `count` stood

The tester of orders, a model, found it. A lost tablet removed a tag and took 900 cycles off a counter. It was revoked, and the part was released with neither.

Only corrections and receipts led to a hold. Now `tag`, `untag` and `count` do too. The match names every kind of patch, so that a new kind must be given a rule.
`a_part_whose_tags_or_counters_a_revoked_tablet_changed_is_held` shows it. After an upgrade, plants hold such parts for earlier revocations too.
