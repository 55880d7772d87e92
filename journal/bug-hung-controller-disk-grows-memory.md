# A controller's memory grew for as long as its disk hung

Found by a model testing controllers in long faults.

- **How it showed.** With one controller's syncs delayed, at 40,000 rows a second, its memory passed the write queue's limit and then grew by
  12 MB a minute, to 489 MB after 17.5 minutes.
- **Cause.** The limit covers only the rows. Records and segment headers are trimmed only after a write.
- **Fix.** The controller exits with the cause once a write has been pending for 300 s and over 4,096 blocks wait behind it. Its supervisor
  restarts it, and it rejoins when its disk answers.
- **Test.** `HungLogWriteTest`. In the finder's scenario, the real controller now exits with that error.
- **Cost.** A restart and a catch-up after a hang of over 5 minutes. If a majority's disks hang, nothing commits, so no controller exits.
