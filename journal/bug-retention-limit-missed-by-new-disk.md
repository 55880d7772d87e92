# A controller with a new disk missed a retention limit

- **How it showed.** After a change of timing, two scenarios of `health_test.cc` replaced a controller's disk 7 ms after the limit was set. The controller became healthy without copying the retained log.
- **Cause.** `RetainedLogRepairer` decides once whether a limit is set. It did so with the head's record, but with an applied batch table that lacked that record.
- **Fix.** It waits for the table.
