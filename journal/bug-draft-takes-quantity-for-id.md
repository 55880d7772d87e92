# `draft` took a quantity for an id, and tenths for versions

Found by a model that tested [the previous fix](bug-ids-and-versions-drafted-as-numbers.md), which caused the first.

- **Symptom.** With 3,000 rows and about 20 frauds, an evenly spread account age became categorical, and the model learned no trend. The versions 2.0 to 2.9 were numeric, so 2.10 scored as 2.1.
- **Cause.** Such a sample is equally likely under both types, and `draft` had to choose one.
- **Fix.** A categorical field may have quantiles, and an integer then gets both kinds of input. `draft` does that for every doubtful id. A numeric field with an input for its exact value would refuse a later id with a letter.
- **Versions.** No encoding suits both, since `2.10` must equal `2.1` in one and differ in the other. The only other evidence is the column's name, so a word such as `version` now decides. Under other names the bug stays.
- **Tests.** `test_evenly_spread_quantity_of_a_small_draft_is_learned` and `test_name_tells_a_version_from_tenths`.

## The weight of the quantiles

My first guess, the field's own weight, raised the log loss of true ids by 45% to 70%. These are backtests of 100,000 rows with 15,000 values, drafted from 3,000 rows; one run each.

| Weight | 0, as before | 0.05 | 0.1 | 0.2 | 0.35 | 0.6 | 1 |
|---|---|---|---|---|---|---|---|
| Ids, seed 1: log loss | 0.0150 | 0.0151 | 0.0154 | 0.0155 | 0.0157 | 0.0158 | 0.0164 |
| Ids, seed 2 | 0.0180 | 0.0181 | 0.0179 | 0.0183 | 0.0184 | 0.0199 | 0.0277 |
| A quantity | 0.0467 | 0.0462 | 0.0450 | 0.0447 | 0.0445 | 0.0444 | 0.0443 |
| Its AUC | 0.50 | 0.59 | 0.66 | 0.67 | 0.67 | 0.66 | 0.67 |

The weight is at most 0.1875. **Cost:** a doubtful id that decides the label has a 2% to 3% higher loss, and its rows have four more inputs. Ids that the labels prove, or that are text, are unchanged.
The drafts of the handbook's first 200,000 payments, the audited sales, and generated 3, 100 and 400 are the same as before. The public tables were not drafted again.
