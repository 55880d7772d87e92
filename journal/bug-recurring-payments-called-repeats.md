# The advice of `train` omitted recurring payments with new ids

**Found by** a model testing the file commands. February's file had 380 payments with January's fields and new ids, and 20 others. The refusal called the 380 repeats
and listed the 20, so following it applied 420 of 800 events. An account id with a month, or a month alone, had the same result.

**Cause.** The rules that compare only fields gave certain repeats, unless an id matched in another row.

**Fix.** A row with a column that is no field is called a repeat only if a stored row equals it in all columns. The others are listed as lines that cannot be classified, with advice
for the new events among them. The program cannot decide: a second export with renumbered ids has the same bytes. The same files are refused as before.

**Tests.** `test_recurring_payments_are_learned_once_by_the_advice` and `RecurringFieldsAreUnclassifiedInAppendedResumedAndExpiredRuns`.

**Cost.** The user must also compare the lines of a copy with another export date, or whose row keys have expired.
