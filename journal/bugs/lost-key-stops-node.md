# One sector of the key stopped a node for good

**Found by** a model, while it fixed the other bugs of [lost sectors](lost-sectors.md) and went through the files of a data folder.

**How it showed.** With `key` or `enrolment` zeroed, a tablet exits at each start, so its unsent patches reach nobody. With `api-token` zeroed, its owner cannot call it.

**Cause.** Each of those files is one sector, and had no second copy.

**Fix.** Each start keeps copies in `spare/`, and writes back a file whose bytes the disk has lost. A backup fails if one of its copies of them is damaged.
Named tokens and the API's certificate have no copy, since an operator can make them again.

**Test.** `a_node_starts_though_the_sector_of_its_key_enrolment_or_token_is_lost`, in the runtime's `folder/tests.rs`.

**Cost.** The key is on the disk twice, so whoever erases it must erase `spare/` too.
