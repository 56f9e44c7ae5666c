# All of a file's options at once

## The problem

Ten of 14 ordinary files were refused as they came, and eight needed 1 to 11 options. A reader stops at its first doubt, so each option took a run to find, and none could be saved.

## Finding them

| option | why not, or why |
| --- | --- |
| Each reader goes on after a doubt, and collects them | About a hundred refusals would each need a way to go on. A mistake in one would load a file on a guess. |
| **Try the option that the refusal offers, and read again** | The readers stay as they are, and nothing that is tried is ever loaded. It costs a read for each option, within a limit. |

Only the second was built. It finds the offer in the refusal's own words, so a refusal that is worded in a new way ends the list early, and the list says so.

## What may be printed ready to use

The first version printed each lone `--ignore` as a live line. A test then showed `--ignore "10.1"` for a stray value, which a hurried person would have saved for every later file.
Now only the name of an unknown column, label, element or field is live, and only if the file shows no fewer failures without it. All else is a comment until a person chooses it.
A column of numbers under an unknown heading, such as `Out`, still looks harmless, so each line stands under its reason.

## The saved file

JSON would have matched the API, but has no comments for reasons and choices. A shell's words are what the refusals already print. A saved `--part SN-1` would put every later file that has no serial number on one part, so such options are refused there.
Of 23 ways in which editors and systems save such a file, 21 read the same. The other two, with a terminal's colour codes and empty, got a refusal that names the cause.
