# `revoke` at a node that was behind voided delivered shifts

The tester who checked records, a model, found it with a tablet that followed everything and was out of date: `revoke --data` there trusted none of the device's seals. The tester of the operator's
tools, also a model, suspected the same of a plant that is out of touch, and was right.

Nothing asked whether the node could know what had been delivered. `revoke` now gives the plant up to 5 s to fetch what the plants in reach have. It refuses to take a tablet's trust from a tablet, or from a plant that
is not ready or is out of touch, unless it is given `--last-seal` or `--allow-stale`. `twinlaw frontier` notes the same in its file.
`a_tablets_trust_is_not_taken_from_a_node_that_may_lack_its_shifts` shows it.

A plant that is in touch may still lack a shift that only a plant which is cut off has. `revoke` names those plants and goes on, since one dead plant must not keep a stolen tablet in the fleet.
