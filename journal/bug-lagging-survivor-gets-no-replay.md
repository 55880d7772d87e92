# A group's lagging survivor got no partial replay

Found by a model testing partial replays. It is open.

- **How it showed.** 4 partitions of 3 replicas wrote a checkpoint every 50 ms. One server was paused for 2 s under training, its two peers were killed, and it resumed. Batches then failed with "no running server has a checkpoint of partition 2". The tester saw no loss.
- **How often.** On busy cores, 3 of 33 rounds with `948487aa`, and 1 of 50 with `15c09a5e`. With an interval of 15 s, 0 of 5; with a pause of 6 s, 0 of 6.
- **Cause.** Not traced. The likely one is that the fallback advances just after the pause has begun, so that the log no longer has the survivor's state.
- **No fix was tried, and there is no test.** Three runs of a test with those steps, of 170 s each, did not show it.
