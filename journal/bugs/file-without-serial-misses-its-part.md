# File without serial misses its part

The tester `known`, a model, found it. A failing file with no serial went to a new part named after its part number.

**Cause.** The part number was the default name, with a warning.

**Fix.** Such a file needs `--part`.

**Test.** `tracing::a_file_of_another_piece_or_of_none_is_refused`.

**Cost and notes.** At first that held for every file, which refused the public Q-DAS sample. Runs of values for several part
numbers still load by number, with the warning: they are of no one piece, and no `--part` could give them to one.
