# `draft` took dates of ctime, syslog and Apache's logs for categories

Suspected by a model testing the file commands.

**How it showed.** A column with repeated values such as `Sun Mar  3 10:15:00 2024` became a categorical field without a warning, although later rows never have its values.

**Cause.** The pattern for dates lacked those formats.

**Fix.** It has them, so the column is left out with the warning for other date formats.

**Test.** `ModelDraftTest.DatesInOtherFormatsAreLeftOut` fails without the fix.

**Cost.** None known.
