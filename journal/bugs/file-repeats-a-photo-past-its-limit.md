# A file repeated one photo until no node would take it

The tester `stress`, a model, attached one document of 32 MiB in 130 shifts. A store of 33 MB gave a file of 4.4 GB.

`send` put each photo before every pack that cites it, as a transfer to a carrier must, where each shift is a suffix of its own. A file is one suffix, and now has each photo once.
The test is `a_file_has_a_photo_once_however_many_shifts_cite_it`. Writing a file keeps the ids of its photos in memory.
