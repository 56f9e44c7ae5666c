# Plants stay mates after their route has become long

The reference fleet's delays were once set a few seconds after its plants had started. Four sites then shared one hub for ten minutes, and tablets were referred to plants 180 ms away.

**Cause.** The tree went by the least round trip that a link had ever had, and did not know the sites' names.

**Fix.** Plants whose sites have different names are never mates. A link's least round trip gives way after 16 in a row that are far above it, if half of them are alike.

**Test.** `spreading::plants_whose_route_has_become_long_are_no_longer_mates` and `spreading::plants_whose_sites_have_other_names_are_no_mates_however_near`.

**Cost and notes.** The further pings at first also counted towards the sites on record. Among so many, a starved mate had five that were alike, and passed for another site. An older test caught that, and they no longer count.
