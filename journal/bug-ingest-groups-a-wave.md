# `ingest` sent a wave grouped by label while it caught up

- **Found by** a model that tested `ingest`.
- **Symptom.** One partition had the frauds, which were 25% of the rows in 2 of 20 seconds. Both partitions stopped.
- **Cause.** Within a second, partitions took turns in proportion to their whole lags. So the other partition finished each second of the wave first, and the remaining frauds filled whole steps.
- **Fix.** `TurnSchedule` reads ahead, and counts each partition's rows of that second. Beyond 100,000 rows in all, or until they have arrived, the lags still count.
- **Test.** `test_wave_in_one_partition_is_learned_while_ingest_catches_up`.

| Turns | Outcome |
|---|---|
| 4 in each step, as before | On paper: two turns of the frauds can fall into one step, which is then half frauds. |
| One row for a partition with an eighth of the rows, and staggered quarters of a step for the others | A wave of 25% beside one partition passed. One of 28% beside 11 stopped, at 35 frauds in a step. |
| Sixteenths for the others, if there is such a partition (chosen) | Both pass. Chance can still put a step of a wave of nearly a third over that share. |

**Cost.** `measure_ingest.py --rows 500000 --partitions 100 --discard`, alternately on three busy cores, sent 65,800, 61,100 and 65,600 rows a second before, and 61,800, 65,000 and 63,800 with the second option,
which is the same as the third for even partitions. Peak memory was 958 to 965 MB before, and 948 to 1,027 MB after. Many partitions beside a large one make up to 16 batches in a step instead of 4; that was not measured.

A tester then showed that a random wave of 25% still stopped, since 3% of its steps of 100 rows have over a third frauds. A step may now exceed that share by 2.5 standard deviations, up to half
(`test_random_wave_of_a_quarter_in_one_partition_is_learned`). So a backlog in one partition passes up to 45% in such steps, as it would within one partition.
