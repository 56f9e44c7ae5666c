# A label's time of day overrode a row's earlier one

- **Found by:** A model that tested clients.
- **How it showed:** Below `Inspection Date: DAY 14:00`, a row with the `Time` 08:00 was dated 14:00. It answered a rework that was ordered in between.
- **Cause:** A day with its own time of day ignored a bare time.
- **Fix:** The earlier of the two counts, unless the label says that it is the start.
- **Test:** `cases/files/label_time_overrides_a_rows_earlier_time.py`
- **Cost:** A night shift's rows after midnight are dated a day early, which is the safe side.
