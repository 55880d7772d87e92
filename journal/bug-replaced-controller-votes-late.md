# A replaced controller votes late

Found by two models, one testing the operator's tools and one rotating keys. **It is open, and no fix was tried.**

- **How it showed.** A controller on a new host that started within a second of the cluster file's copy voted after 14 to 22 s, in seven of eight runs of ac0de591. Nothing was lost.
- **Likely cause.** By the logs, it is admitted just before the voters reload its address, and then waits for a timeout.
- **Test.** `test_replaced_controller_that_starts_at_once_votes_soon`, a manual expected failure.
