# A trail that was cut short looked whole

A model found it, as the tester `review`. A plant was killed while it sent a long trail over HTTP/1.0, as to a default nginx. The client got
200 and whole lines, without the later entries.

**Cause.** A long trail had no declared length, and HTTP/1.0 ends such a body by closing the connection.

**Fix.** Every trail declares its length, as every other answer already did. Browsers and the commands check that. The Python client raises
`ConnectionError` for an answer that is short or has no framing: it would have taken one that was cut inside its head for an empty trail.

**Test.** `a_trail_in_pages_is_the_whole_trail`, which used to demand that there be no length, and
`test_an_answer_that_may_be_cut_is_an_error`.

**Cost.** A trail of over 1 MiB is made twice, once to measure it, and its first byte waits for that.
