# A changed file undid a void in four ways

**Found by** a model, as a tester of [the earlier fix](row-with-another-label-passes-for-a-new-one.md). The causes are by its reading. In each, the part is released.

| how it shows | cause |
| --- | --- |
| With two equal values, `--replace` names the sound row. Taking that out revives the voided one. | The first equal row is taken for the sound one, whatever its sample and time. |
| Once the voided row is taken out, nothing has to be measured again. | The next repeat gets its sample, by its place in the file. |
| `--replace` revives 10.0123 as 10.012, at the same time. | Values are compared exactly. |
| `--only-new` saves an untimed row again below another `Inspection Date`. | The row passes for a retest, which it may be. |

**Fix.** [The plant holds such a part](../struck-values.md), whatever the tablet has saved.

**Test.** `loading/struck.rs` and `loading/struck_at_random.rs`, in the runtime.
