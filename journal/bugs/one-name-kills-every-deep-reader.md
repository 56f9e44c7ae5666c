# One name killed every node that read a part deeply

**Found by** the tester `stress`, a model.

**How it showed.** A tablet saved a measurement whose characteristic was `$serde_json::private::RawValue`. From then on a deep read
of the part aborted whichever node answered it, and `why`, `read`, `form3` and `replay --why` failed.

**Cause.** A reading has users' names as JSON keys. The JSON library keeps that key for itself, and refuses it when it parses text
into its own `Value` or `RawValue`. The deep read and the reports parsed the reading back that way, and took a failure for impossible.

**Fix.** The deep read puts the reading's bytes into its answer without parsing them. Reports and commands parse with
`twinlaw_laws::json_value`, which takes every key as text. The name is not refused, so history that has it reads.

**Test.** `a_name_that_the_json_library_keeps_for_itself_is_a_name_like_any_other`, in the end-to-end tests' `views.rs`.

**Cost.** None. The library's feature that brings the key cannot be switched off, since the HTTP server needs it.
