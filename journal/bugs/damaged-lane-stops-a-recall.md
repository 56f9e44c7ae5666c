# One damaged pack stopped a recall

**Found by** the tester `t-record`, a model.

**How it showed.** At a plant with no peer, one part's shift had a bad sector. A recall reached none of 200 other parts.

**Cause.** Any error ended the sweep's step, and the next step met the same damage: in the lane, in the log, or in the catalogue, which is made from
the log.

**Fix.** A lane or a pack that cannot be read is noted and tried again, and the index leads past it. If the catalogue cannot pass it, the sweep
searches the whole log instead. The recall is not `applied` until the damage is mended.

**Test.** `a_damaged_pack_holds_up_no_other_lanes_voids_and_gets_its_own_once_it_is_mended`, in the runtime's `gauges.rs`. The tester's script no
longer sets up its damage, since parity now restores one sector.

**Cost.** Such a search reads the whole log. `twinlaw recall` waits until the damage is mended, and only the plant's log says why.
