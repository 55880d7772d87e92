# tritonclient's `None` got the score of the category "None" in a verbatim field

**Found by** a model testing the clients. The manual calls that value missing, and `draft` makes a field verbatim if the two have different label rates.

**Cause.** tritonclient sends `str()` of each object, so both have the same bytes.

**Fix.** A tensor of a verbatim field is refused if it has `None`, `nan`, `<NA>` or `NaT`.

**Test.** `test_text_of_a_missing_object_is_refused_in_a_verbatim_tensor`.

**Cost.** Only `/v1/score` can score those four categories of a verbatim field. No release has such fields.

**Limit.** With `canonical_categories = false` they stay categories, because the releases accepted those requests.
