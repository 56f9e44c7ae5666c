# A failure in free text was missed

A model that tested the file readers found it. Parts were released on files with `Operation: MRB hold`, a comment `N.O.K.`, `Note: C1 actual 10.5`, and the like.

Each place had its own short list of words, an excuse such as `no` covered any three words after it, and QIF elements that do not matter were not searched. The search for values also swallowed `actual` after a number.

All places now ask `trouble.rs`. Every word of trouble counts in a name unless it is listed as naming things too, an excuse reaches only across listed words, and any denial in a remark counts unless it is listed as harmless. The tests in `free_text.rs` show it.

More harmless remarks are flagged. Prose with no known word and no denial still passes: refusing all comments would refuse the samples. The older search stays, because keys cover its flags.
