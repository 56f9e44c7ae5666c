# Same file recorded twice

The tester `clients`, a model, found it. A file counted twice on standard input, or with and without `--utc-offset`.

**Cause.** Standard input had no key, and the key covered the bytes and the times that an offset gave.

**Fix.** CSV, QIF and DFQ on standard input have a key. It covers the decoded text, and no offset. `record` first tries the keys
that earlier releases would have given, each with an empty body.

**Test.** `a_file_counts_once_however_it_comes_and_whichever_release_loaded_it` and
`keys::a_file_keeps_its_key_when_more_is_read_from_it`.

**Cost and notes.** A file with Windows line ends or an offset costs one or two more small calls. The same file on another tablet
still counts again: an offline tablet cannot know of it. About 1,000 test files were loaded with the last release and then with
this one. Five counted twice because rows that it had dropped were now in the key, so those are left out of it. One, with an
inspector called `No`, still does.
