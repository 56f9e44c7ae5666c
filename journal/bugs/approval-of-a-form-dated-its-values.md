# A form's approval dated its values

**Found by** a tester, a model.

**How it showed.** `Approved by` and a `Date` of 2019 displaced the `Inspection Date`, and an old recall voided new values.

**Cause.** Any date near a signature made a value earlier. The test that forbade it had been changed to a later date.

**Fix.** Results are approved only after they are taken. So a date straight after a label of approval is left out where the file names the date of its inspection.

**Test.** `a_date_of_signing_is_no_time_of_measuring`, which has its row of 2019 again, and `recalls::the_approval_of_a_blank_form_does_not_void_a_new_value`.

**Cost.** Beside only a bare `Date` or an `End Date`, the earlier date still holds.
