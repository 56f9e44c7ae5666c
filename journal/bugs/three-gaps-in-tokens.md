# Three gaps in the handling of tokens

**Found by** a model that read `b026280d`. A model confirmed each as developer.

| how it showed | cause | fix |
| --- | --- | --- |
| The owner's old token worked until a restart, though `api-token` had been replaced. | The file was read once. | Each call looks at the file, as it does for a named token. Calls that have begun end too. |
| Two `token add` at once made two tokens with one name. | Nothing came between the check and the write. | `add` locks the folder. |
| One damaged file failed every `token add` and `token list`. | Both needed every name. | `add` passes over a damaged file, which grants nothing. `list` shows the others, and then fails with that file's name. |

While `api-token` is missing or too short, the last token stands. A node whose folder was removed can only be rescued through its API.

**Test.** The tests in the node's `tokens.rs`.

**Cost.** A few `stat` calls for each call with the owner's token, as for any other token.
