# A refusal's --ignore changed nothing

A model that tested the file readers found it. `Description: M8 bolt` was refused, also with the option that the refusal gave.

The refusal named the value, and only the label was looked up. A text of over 80 characters was also shown cut.

The value is now looked up, also as a refusal shows it. A description or a name may have a code, and a title may have a comma. `a_design_may_have_a_code_and_the_advice_for_a_title_works` shows it.

It cost nothing.
