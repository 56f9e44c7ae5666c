# The date of a signature made recalled values count

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. Only a `Date` straight after one of eight labels was left out. One before it, after `Checked by`, in a footer or in a column dated the values.

A bare date now dates no value if anything between the same two rows tells of signing, or if it stands below the table. Such values are undated, and so never count for a gauge that was recalled.
`Mon. 03/11/2026` was also read day first, for its dot. `a_date_of_signing_is_no_time_of_measuring` shows both. Tests that dated rows by a footer's bare `Date` now name it.
