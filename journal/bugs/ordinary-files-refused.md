# Ordinary files were refused

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. They had the titles `Page 1/2` or `Form QF-104 Rev B`, `Inspector: Ng`, the zone `CET`, the date `02MAR2026`, an empty line for a date, or the thread `1/4-20 UNC-2B`.

Each is now read. Zones with two meanings, such as `CST`, are still refused. `ordinary_forms_load` shows it.
