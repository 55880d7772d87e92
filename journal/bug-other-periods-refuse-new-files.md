# `train` refuses new events whose ids and timestamps recur (open)

Also `signup-time-refuses-next-month`. Found by a model testing the [sampled row keys](bug-changed-fields-train-twice.md), which caused it.

- **How it showed.** The second of two unrelated files was refused if both had row numbers and a time every 12 s, or account numbers and signup times.
- **Cause.** Such a file looks like a copy with recomputed fields. `MayBePeriodic` exempts only periods below 5 s and multiples of 5 s.
- **Not tried.** Exempting every period, which would let more copies be learned twice, and would not cover signup times.
  The keys stay, because this refusal applies nothing and a new `--producer-id` trains the file, whereas the earlier bug was silent.
- **Test.** `test_new_events_with_recurring_ids_and_timestamps_are_applied` is expected to fail.
