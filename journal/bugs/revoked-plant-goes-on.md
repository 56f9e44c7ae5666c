# A plant that held its own revocation went on

The tester of the operator's tools, a model, found it. The plant stayed ready and acknowledged holds that no other plant would take. It then held each part because of its own receipt, once a second, for ever.

Nothing asked whether the plant itself was revoked. It now stops being ready when it holds its revocation, at every later start too, and its status says why.
`a_plant_that_holds_its_own_revocation_passes_it_on_and_takes_no_more_orders` shows it. My first fix left orders that were waiting then with no answer, which the tester of starts, a model, also found:
`an_order_that_waits_at_a_plant_is_refused_when_that_plant_learns_that_it_is_revoked`.

A plant that is only told so by its peers still takes orders, since their word is not the root's. It falls out of touch, and its status has their refusals.
