# An added `app_version` refused `2.10` for good

**Found by** a model that tested the clients. `train` and scores were refused, with advice about a model file that does not list the field.

**Cause.** An added field can be in none of `versions`, `decimal` and `verbatim`.

**Fix.** An added field with a name that `draft` takes for a version has the rules of `versions`. That changes only values that were refused, so it needs no cluster version.
Rejected: those rules for every added field, since `9.90` of a CSV file and `9.9` of JSON would silently be two categories.

**Cost.** Other names still refuse such values. That needs an option of `fields add` in the admin request and the record, which was not attempted.

**Tests.** `test_added_category_accepts_a_version_number`, and the expected failure `test_added_category_of_any_name_accepts_a_trailing_zero`.
