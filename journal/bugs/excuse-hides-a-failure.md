# A word that excuses hid a failure

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. `should be scrapped`, `do not ship` and `no burrs, rejected` passed in a description or a name, and `no thread` in a remark.

One word such as `no`, `check` or `should` excused its whole clause. Now only exact phrases of demand are taken out of a name, and any word of trouble that is left counts. A remark must be understood whole.
QIF feature names, device descriptions and `Statistics` were not searched at all, and a `K0009/0` was lost beside a value's own remark.
`a_word_that_excuses_covers_only_its_own_phrase` and `a_failure_is_heard_in_the_corners_of_qif_and_dfq` show it.
