# Rarely repeated ids and version numbers were drafted as quantities

Found by a model that tested plain use.

- **How it showed.** Drafted from 5,000 payments on 15,000 integer terminals, a model flagged almost no fraud. With the versions 2.7 to 2.9, the new 2.10 scored like the oldest: 3,335 false declines instead of 19.
- **Cause.** Integers that rarely repeat, and all fractions, were numeric without any other evidence.
- **Fix.** Rarely repeated integers now get the shape test of repeated ones. If they are spread evenly, and a chi-squared test finds no change of the label rate over eight ranges, they are ids.
  Up to 32 values of the form `MAJOR.MINOR` are verbatim versions if they mostly count up by one, and never carry from `.9` to the next `.0`. Both choices get a warning.
- **Not built.** An input for the exact value beside the quantiles would suit both types. But a quantity that never repeats would take a new input in each row, and no number tells 2.10 from 2.1.
- **Limits.** Evenly spread integers of which under 5% repeat stay numeric, with a warning; as text they would be left out like row ids. So do ids whose label rate also has a trend.
  A rating that only takes values such as 4.1 to 4.8 becomes verbatim, and loses its order.
- **Tests.** `RarelyRepeatedIntegersAreIdsUnlessTheirShapeOrLabelsShowAQuantity` and `OnlyFractionsThatCountLikeVersionsAreVersions` in `DraftSettingsTest`, and two in `tests/system/test_drafted_encodings.py`.
