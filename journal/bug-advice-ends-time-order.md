# The refusal of a sorted group of frauds advised the wrong order

Found by a model that tested the [time order](time-order.md) before its release.

- **How it showed.** A newest-first export with a burst of 150 frauds was refused as grouped "in time order". The error advised `--keep-order`, which sends the newest rows first.
- **Cause.** Sorted rows got the message for rows in the file's own order.
- **Fix.** For sorted rows and files, the error names `--assume complete`, which keeps the time order.
- **Cost.** None.
- **Test.** `TimeOrderTest.GroupsOfOneLabelAreJudgedAfterTheSort`.
