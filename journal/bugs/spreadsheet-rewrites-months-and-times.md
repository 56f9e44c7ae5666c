# A spreadsheet rewrites whole month names, times and errors

A model that tested the tables saw that `March 3`, `12:30 PM` and `#N/A` had no apostrophe in CSV. Only months of three letters were known. The guard now
takes these too. Test: `only_text_that_a_spreadsheet_would_change_is_marked`.
