# Files and standing links told no clock

- **Found by** the model that built the record of lags, and the one that tested it.
- **How it showed.** A recall with `--since` spared a slow tablet's value that came by `send` and `receive`, or over a standing link to a carrier.
- **Cause.** A tablet told its time only with a hello that had unsent work.
- **Fix.** It tells its time with each pack that it offers on a standing link. A carrier tells its lags when it offers carried work to another tablet again.
  A tablet's file has its time and its lags in the first line. The receiver notes them before the import, for the writers of whom the file brings anything new.
- **Test.** `cases/recalls/file_tells_a_slow_tablets_lag.py` and `tablet_linked_to_a_carrier_shows_its_lag.py`.
- **Cost.** A clock that is an hour slow gives the same bytes as a file that was an hour on its way. So a recall also voids the sound values of such a file that are dated up to that hour before its `since`.
  An earlier release cannot read a tablet's file. A pack on a standing link takes about 12 more bytes, and a carrier writes a note for it.
- **Changed test.** `cases/disk/earlier_tablets_correction_loses_to_a_moved_one.py` gives an earlier release the file both as written and without its clocks. It must refuse both, the second for its schema.
- **A limit.** That cost can make a false escape: `cases/reloads/file_on_its_way_makes_an_escape.py`. The fix stays, since without it a recall spares a slow tablet's bad values.
