# A decline that an absent field caused was blamed on another field

Found by a model that tested plain use.

- **How it showed.** 70% of the payments without a browser were fraud. They scored over 0.5, and `browser` was never a reason.
- **Cause.** Only present fields had a variant, although an absent field with an `absent_weight` has an input too.
- **Fix.** Such a field gets a variant without that input. `browser` is now the first reason of 105 of 105 such rows.
- **Cost.** An explained row is scored once more for each such field. Scores, and the contributions of present fields, are unchanged. Those still compare a value with the field's absence, so a value that is
  as risky as the absence contributes about 0.
- **Test.** `test_an_absent_field_is_the_first_reason_of_the_score_that_it_causes`.
