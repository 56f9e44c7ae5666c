# A copy counted for a site at which its plant did not stand

**Found by** a model that tested b026280d.

**How it showed.** Receipts said `sites: 2` with every copy in one building: after a restore at another site, with a mistyped `--keeper`, or with two spellings of one name.

**Cause.** A plant's site was read from its highest declaration of keepers, and names were only put in lower case.

**Fix.** A plant states its site in each hello, and the others save that. Names are normalised and their case is folded.

**Test.** `a_plant_that_has_no_keepers_stands_at_its_named_site_also_for_one_that_restarts_cut_off`, `a_plant_that_was_restored_at_another_site_counts_for_that_one_before_it_can_declare_it` and `spellings_of_one_name_are_one_site`

**Cost.** A tablet's hello is one byte longer.
