# A changed file still undoes a void in four ways

This is open.

**Found by** a model, as a tester of [the earlier fix](row-with-another-label-passes-for-a-new-one.md). The causes are by its reading. In each, the part is released.

| how it shows | cause | test in `cases/known` |
| --- | --- | --- |
| With two equal values, `--replace` names the sound row. Taking that out revives the voided one. | The first equal row is taken for the sound one, whatever its sample and time. | `replacement_names_the_sound_row_for_the_voided_one.py` |
| Once the voided row is taken out, nothing has to be measured again. | The next repeat gets its sample, by its place in the file. | `replacement_moves_a_repeat_into_a_voided_place.py` |
| `--replace` revives 10.0123 as 10.012, at the same time. | Values are compared exactly. | `replacement_revives_a_voided_value_with_fewer_digits.py` |
| `--only-new` saves an untimed row again below another `Inspection Date`. | The row passes for a retest, which it may be. | `grown_sheet_with_a_new_date_revives_a_voided_value.py` |

**Fix.** None was tried. The tests are expected to fail.
