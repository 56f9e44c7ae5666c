# A tablet's feed left an assembly stale, or never called it stale

**Found by** two recorded runs of `promises/`, 919308 and 941201. A model traced it.

**How it showed.** The fleet was at rest, and a feed's last word on a followed assembly was still `"stale": true`. The other way round, an assembly
whose component came to await a recall stayed current in the feed, unless the assembly was released.

**Cause.** An assembly is stale while any component awaits a recall, but its own lane does not change. The feed looked above a changed component
only for released assemblies. It also missed a part whose recall ended before any plant had written it into that part's lane.

**Fix.** At a tablet that holds any recall, the feed gives each followed assembly above a changed part. When the recalls change, it also gives the
followed parts that have the gauge or a field of an ended recall. A tester then found that a component off the list may not say where it is installed.
So when such a part awaits a recall, or may have ceased to, the feed seeks its assemblies among the followed parts.

**Test.** `the_feed_names_each_assembly_as_its_component_begins_and_ceases_to_await_a_recall` and
`the_feed_names_a_part_whose_recall_has_ended_before_it_reached_the_lane`, in the simulator's `showing.rs`. So is
`the_feed_names_an_assembly_whose_component_awaits_a_recall_and_is_not_followed`.

**Cost.** Such a tablet's feed gives more parts that have not changed. The page after a change of the recalls looks at each followed part once more.
So does a page with a stale part that awaits a recall.
