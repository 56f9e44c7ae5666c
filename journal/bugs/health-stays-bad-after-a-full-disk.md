# A plant's health stayed bad after its disk had room again

**Seen.** The outside check filled a plant's disk for 4 s. The plant then caught up within 0.3 s, but `/health` went on answering 507.

**Cause.** A stream that the disk had refused counted as trouble until another stream succeeded, or for a minute. The same history had come by pulls, so no stream followed. That is from reading the code; the record does not say which download had failed.

**Fix.** The trouble ends once the plant holds every tip that the stream was for. The refused shift of a tablet that has left still counts for a minute, since nothing has shown that it would fit.

**Test.** `rests::tests::a_streams_trouble_is_over_when_its_history_has_come_in_other_ways`.
