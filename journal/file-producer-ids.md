# Applying a file exactly once

[row-identity.md](row-identity.md) has replaced this design.

## Problem

`neurocut train` must apply no row twice when it runs again, even if the file was saved in another format or
`--batch-rows` changed. The cluster remembers only which sequences of a producer were applied.

## Options for the batch size

| Option | Result |
|---|---|
| The batch size is part of the producer id | Another size applies every row again. |
| Sequences count from 0 at every size | Another size gets 409 only while the receipts last. Later its batches count as duplicates, and the wrong rows are skipped silently. |
| One fixed size | Safe, but it rules out smaller steps, and smaller requests for wide rows. |
| The first sequence encodes the size (chosen) | A later run reads the size from the producer's ranges and adopts it. The ledger stores ranges, so a high first sequence costs nothing. |

## Concurrent first runs

Two first runs with different sizes can start at the same moment. At first each sent one batch and read the
ranges again, so one of them stopped, but both first batches were applied.

| Option | Result |
|---|---|
| Every size starts at sequence 0, and the loser gets 409 | After a crash behind that batch and the expiry of its receipt, no run can tell how many rows it held. |
| Sequence 0 is always the first row alone, and its sender chooses the size | If the sender crashes, no other run may take over, because it could be merely paused. |
| The coordinator applies a batch with `only_if_first` only for a producer without batches (chosen) | The winner's sequence records the size in the same step that applies it. The loser rewinds and adopts it. |

The ledger check alone is not enough, because both batches could enter one step. The coordinator therefore
admits one such batch for each producer at a time, and answers the others with 429.

## The producer id

Hashing the file's bytes would make a copy with CRLF a new file. The first id hashed the rows as they are sent: the
model's fields in the model's order, numbers in their shortest form, and the label. The hash is needed before
the first batch, and a pipe cannot be read twice, so validation writes the rows to a temporary file. That also
protects against a file that changes during the run.

That id was wrong in three ways. A file with one appended row was learned again in full. So was a pandas frame as CSV
and then as JSON Lines: `True` becomes `true`, numbers lose all but 10 decimal digits, and the float32 0.1 becomes
0.1000000015. And a reused `--producer-id` had its new rows reported as applied once the receipts had expired.

| Option | Result |
|---|---|
| Remember files on the client, by path | Fails for a pipe, a copy or another machine. |
| A hash for each row or batch | The ledger grows with the rows, and real repeated events are dropped. |
| Query the hash of every prefix | Also finds appended files under the first id, but costs the controllers a lookup for each row. |
| The id hashes the rows up to the first new one, and 16 bytes of producer metadata hold the end and the hash of all rows (chosen) | One query for each earlier run. The same metadata exposes a reused `--producer-id` for ever. |

Two different files can have the same first row. The second then tries ids that cover 2, 4, 8 and more rows.

Hashing the encoded inputs would have removed all differences in spelling, but amounts in one bucket would then be
equal, and a new row could be reported as applied.

`--shuffle` first permuted the rows before they were hashed, so an appended row changed every hash. Now only the rows
of one producer are permuted, when they are sent, and a bit of the metadata tells a later run to do the same.

The ids of both releases are still queried, so their files stay applied. The first has no metadata, so a longer file finds it only by
querying the hash of each prefix. One connection gets about 18,000 answers a second, so that search is limited to models that
the first release can have created.

## Overlaps

16 bytes could not tell an edited copy from a file with the same first row, and a sliding window matched nothing. Both were learned twice.

| Option | Result |
|---|---|
| Refuse every file with a known first row | Stops unattended jobs whose rows often repeat, and misses sliding windows. |
| A producer for each content-defined chunk | Needs no new request key, but the producers grow with the rows. |
| A sketch in each run's metadata | Every run must read all earlier ones. |
| Anchors: producers without rows, which the first batch creates (chosen) | They reuse the table's pages, exports and query. |

An anchor's id hashes the shortest run with 8 distinct rows, because single rows repeat by chance. The lowest hash of an overlap is a suffix
minimum of the old file and a prefix minimum of the new one, so a part stores both kinds, about 2 ln(rows) in all. Two concurrent runs of overlapping
windows thus share an anchor, and the cluster applies only one of their first batches. A part also stores the minimum of each long interval, for extracts. A new
file queries each window, or from 100,000 rows on the minimum of every 2 to 64, which finds an earlier file inside it. Two anchors ignore the order: the sum of the row
hashes, and the 6 lowest that occur once, in a file whose rows rarely repeat.

With 400 seeds, the property test found that an edit of a short last part escaped: its first row is in its id and in all its windows. A
part of under 32 rows, and any later part of a file with `--producer-id`, now also stores an anchor whose id follows from the part before it.

An anchor shows where the files align, but not that the rows between anchors are equal. So the overlap is refused with the
new lines, and not skipped.

Cost, in three alternating runs on one server of a machine with a load average of about 80:

| Rows | Producers, before 1 | Seconds before | After | Seconds of a rerun before | After |
|---|---|---|---|---|---|
| 20 | 10, 7, 9 | 0.05, 0.04, 0.04 | 0.06, 0.04, 0.04 | 0.03, 0.03, 0.03 | 0.02, 0.02, 0.03 |
| 2,000 | 23, 18, 19 | 0.36, 0.33, 0.28 | 0.35, 0.40, 0.41 | 0.03, 0.04, 0.03 | 0.03, 0.03, 0.04 |
| 20,000 | 52, 47, 48 | 3.1, 3.0, 3.2 | 3.4, 4.4, 3.8 | 0.05, 0.06, 0.05 | 0.07, 0.07, 0.05 |
| 200,000 | 44, 48, 52 | 21.6, 20.1, 18.8 | 28.7, 27.7, 32.3 | 0.31, 0.36, 0.29 | 0.38, 0.28, 0.38 |

So one file of 2,000 rows a minute reaches the limit of 20 million producers in about two years, where it took 38. The command also
holds two hashes, 16 bytes, in memory for each row.

## Row keys

Anchors are a sample, so each tester found another overlap between them: five rows, an extract, a reordered window, a copy with an edit in
each anchor. Each got one more kind of anchor. Only a hash of every row closes all those gaps.

| Option | Result |
|---|---|
| An anchor for each row | The limit of 20 million producers becomes one of rows, after which no file can be trained. |
| Row hashes in the anchors' metadata | 16 rows for each producer, and nothing says which producers to read. |
| Keys in each batch, in pages of the applied batch table that expire (chosen) | They reuse the pages' storage, repair and export, and are applied and rolled back with their rows. |

Only the last was built. A row has three keys: of its fields, of all its columns, and of its window. A search queries the first, and the
others only for rows that match. Anchors remain for what keys cannot cover: rows that are not sent yet, and expired keys. A part's first batch stores one more key, so a search
can tell whether any of the part's keys have expired, and only otherwise calls an unknown row new.

The rows of the releases have neither keys nor anchors. A part that is appended to them stores one more anchor, whose id follows from the part's tag. A search that finds the part by
any means can therefore tell that rows before it may be in the model.

### Cost

Seconds of `train` in three alternating runs of `bench/files/time_files.py`, on 6 cores of a shared machine:

| Rows | d6211c7 | With anchors | With row keys too |
|---|---|---|---|
| 20,000 of 49 fields | 1.58, 1.78, 2.31 | 2.25, 2.84, 2.85 | 2.71, 2.61, 3.19 |
| 200,000 of 3 fields | 12.8, 14.4, 12.5 | 16.0, 16.7, 16.1 | 17.9, 18.7, 18.1 |

After 7 million rows, all 256 pages were in use. Each controller's resident memory was 390 MB, and the export had 162 MB. A file of 500,000 rows then took 37 s, of which
17 s were its batches. The command holds up to 32 more bytes for each row.
In one of two runs of 6.5 million rows the coordinator changed once, while other jobs shared the machine; the cause is unknown. In the other, no score was refused or took over 18 ms.

### Limits that no design removes

- **Rows without ids.** Take a file that ends in five rows, and a next one that starts with five equal rows. They may be the same events or
  later ones, and the bytes are the same. Any rule errs in one of the two cases. Refusing every equal row would refuse nearly every file: with 10^8 combinations
  of fields, 10,000 new rows share about 100 with a million earlier ones. So without ids only a number of equal rows that chance does not explain is evidence.
  A build that refused every equal row refused all 57 files of 100 audited sales of Luis Torgo's DMwR that follow the first 10,000. The present rules refuse 9, for their runs of equal rows.
  `test_a_short_overlap_without_ids_is_learned_once` shows the overlap.
- **Old rows.** Telling every earlier row from a new one takes memory in proportion to the rows. A controller's memory has a bound, so keys expire.
  `KnownIssueExtractIsLearnedTwiceAfterItsRowKeysExpire` shows it; [the proof](bug-expired-row-keys.md) has the figures.
- **Runs of the releases.** They stored one hash of each whole run, and batch hashes for 5 minutes. A window without the run's first row cannot
  compute any stored value, so the cluster answers it exactly as it answers new rows. Refusing it would refuse every new file on such a cluster, for ever.
  `test_a_window_over_a_stored_file_is_not_learned_again` shows it.

### Concurrent runs

Two runs can both pass the search before either has sent a shared row. The coordinator therefore [checks the keys of rows with ids](bug-concurrent-runs-share-rows.md) before each step.

## Retries

The first version dropped the connection at the first 429. Later batches that were in flight then came back as
duplicates, without their score-before-learn logits. The client now collects the outstanding responses first.
