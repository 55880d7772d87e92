# A daily pattern was not learned from rows in time order

Found by a model that tested plain use.

- **How it showed.** The fraud rate was 2.5% before 06:00 and 0.2% later, on each of eight days. The next night's mean score was a quarter of its fraud rate. The feed limit explained only a part of that.
- **Cause.** In time order, all rows of a step share their weekday, and most share the inputs of an amount and the dense neurons. Those take most of the correction at midnight, and give it back at 06:00.
  The hour's input, with an equal weight, sees little of the error. Shuffled rows do not show this.
- **Fix.** `hour_weight` separates the two inputs of a timestamp. `draft` gives the weekday the weight of its own effect, and multiplies by 4 what the hour's [daily effect](bug-one-attack-drafted-as-daily-pattern.md) adds to its weight.
  An hour without an effect keeps its weight. Models without the key keep their encoding and fingerprint.
- **Cost.** None measured; see [the tables](bug-unseen-card-inherits-score.md#accuracy-and-cost).
- **Test.** `test_a_daily_pattern_is_learned_from_rows_in_time_order`.

These are single runs without the feed limit. The ratios are the next day's mean score over its fraud rate, from the model at midnight.

| Change | Night | Rest of the day | Night's log loss |
|---|---|---|---|
| None: both weights are 1.71 | 0.35 | 0.60 | 0.0974 |
| Both weights 4; 8 | 0.61; 0.52 | 0.45; 0.40 | 0.0899; 0.0910 |
| No decay of the square sums | 0.52 | 0.55 | 0.0922 |
| Dense connections learn at a fifth of their rate | 0.40 | 0.21 | 0.0963 |
| Dense output weights do | 0.58 | 0.46 | 0.0893 |
| Weekday 0.43, hour 1.71 | 0.77 | 0.83 | 0.0857 |
| Weekday 1.71, hour 5.32 | 1.25 | 1.01 | 0.0854 |
| Weekday 0.43, hour 3 | 1.11 | 0.89 | 0.0858 |
| Weekday 0.43, hour 5.32 (chosen) | 1.14 | 0.92 | 0.0853 |

The first guess was that the dense layer absorbs the hour. Slowing it helped little, and raising the field's weight raised the weekday's too. In a prototype, inputs for blocks of hours, a sine and cosine
of the hour, and a linear input for it did about as well as the chosen weights, but need new inputs. With the new feed limit, three seeds gave night ratios of 1.14 to 1.16.
