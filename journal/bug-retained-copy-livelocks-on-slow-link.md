# The copy of the retained log made no progress on a slow link

Found by a model testing [the copy of the retained log](bug-disk-replacement-loses-retained-log.md).

- **How it showed.** At 4 Mbit/s, a controller with a new disk received 62 MB in 120 s, stored none of 8 MB, and did not become healthy.
- **Cause.** A reply took longer than the timeout of 1 s, and delayed the peer's heartbeats. So the controller changed to the next peer, and ignored the reply.
- **Fix.** The timeout doubles each time it passes, up to 60 s. A peer without heartbeats is given up only after a timeout.
- **Test.** `RetainedLogRepairerTest.CopyCompletesIfEachReplyOutlastsTheFirstTimeout`. In the tester's script, the controller is healthy within 50 s.
- **Cost.** After several timeouts, a failed peer delays the copy by up to 60 s. Replies on such a link still delay heartbeats while the copy runs.
