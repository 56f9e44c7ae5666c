# A remark with words on no list was dropped

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. `thread stripped` in a comment loaded with exit 0, and the part could be released.

Remarks were searched for words of trouble, and that list had been lengthened three times. The list is now of what is harmless: a remark is understood only if all of it parses as
known phrases. Any other becomes the flag `unread-remark`, and an understood one becomes a note. An unknown title refuses the file. The tests are in `tests/files/understood.rs`.

The cost is a disposition or an `--ignore` for harmless comments in words of the shop's own. Seven remarks that `remarks.rs` held to be harmless, such as `actual 0.079 inch`, cannot be checked and are now flagged.
Refusing was weighed and dropped, since a refused file cannot stop its part. The first phrases let any number follow a place, and so passed `bore 12.5`. They also passed `marking - none` and `max 10.5`.

Names, such as descriptions and lots, can have any words and are still searched by a list. One that tells of a failure in unknown words, and does not end in a participle, passes.
