# A starting plant walked all that was stuck elsewhere, at each turn

**Found** on [the full-size rough day](../full-size-at-the-end.md#the-rough-day). The largest plant was not ready in the 21 minutes after a power loss, and one walk had 80% of its machine's busy time.

**Cause.** Each look at the links to other plants asked whether a link had any of this plant's own ticks to be copied. That walked every suffix which other plants had listed as stuck, and there were tens of thousands.

**Fix.** The list now counts its suffixes by link and writer, and both questions about a link read those counts. A seeded test holds the counts against the walk.

**Not shown.** The fix came after the last run at full size, so nothing shows that such a plant now gets ready in time. The walks of waiting ticks at the healthy plants are as they were.
