# A slow archive passed for a dead one

- **Found by:** A model that put both archives behind one link of 8 Mbit/s.
- **How it showed:** An old photo of 24 MiB needs 25 s on that link, and never came. The status said that the archive did not answer.
- **Cause:** Only a whole block counted as an answer. After half a second a second job fetched the same block, and after 10 s the reader gave up
  and its request was forgotten. Each new try then began two more fetches, which shared the link with the earlier ones.
- **Fix:** Each place counts the bytes that arrive from it. Those renew the patience of readers, and count as an answer when a probe waits behind them.
  A request stays while a job has it, and later readers join it. The least speed of 64 KiB a second now holds for a place, and not for each read.
- **Wrong guess:** Any bytes were first to renew every reader's patience. A reader of a missing object would then wait for as long as others read.
  So bytes do not help a reader once a fetch of its own has failed. They never help a hold, which must not wait.
- **Tests:** `an_archive_is_waited_for_while_its_bytes_arrive_and_no_longer` and `a_reader_that_tries_again_shares_the_fetch_that_is_still_under_way`
  in the simulator, and `a_place_that_answers_no_probe_is_not_down_while_bytes_arrive_from_it` in `places`.
