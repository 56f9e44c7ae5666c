# A place had certificates of eras that it lacked

A model that tested `b026280d` found it. A share that had been away, put back or filled early passed for whole. Once the other was lost, holds were gone, and no era was made again.

**Cause.** Plants gave every place the latest certificate, and copied only the eras above their floor.

**Fix.** A place gets a certificate only after all eras since its own latest. Plants forget an attested era that no place has, and write its history again. The commands fall back to the last era that can be read.

**Test.** `a_place_gets_a_certificate_only_after_all_that_it_certifies`, `eras::a_place_that_is_put_back_gets_the_eras_since`, `eras::eras_that_only_a_lost_place_had_are_written_again_from_the_logs`.

**Cost.** Signers read each era back once more. A gap that `b026280d` left under a later certificate takes one `mend`.

**Later.** A model that tested the fix put a share back between a survey and the certificate. A plant now looks again before each of its two writes (`a_place_that_is_put_back_after_its_survey_gets_no_certificate`).
