# A second `revoke` claimed more trust than the plants gave

The tester of orders, a model, found it. A second `revoke` said that it trusted seal 2, and the plants voided that seal's values all the same.

Plants act on every decree, and must, since another plant may have acted on the first already. The command printed only its own. It now refuses a `--last-seal` that an earlier decree does not trust,
whether the folder or the plant has that decree. With no `--last-seal` it repeats the strictest. `a_second_revocation_can_trust_less_and_never_more` shows it.
