# A fast reply brought back the livelock of the retained log's copy

Found by a model testing the operator's tools. It came from [letting the timeout shrink](bug-retained-copy-timeout-only-grows.md).

- **How it showed.** At 4 Mbit/s, a returning controller received 76 MB in 150 s, stored none of the missing 6 MB, and stayed `lagging`.
- **Cause.** Each read of a peer began with an empty reply, which reset the timeout to 1 s. The next reply outlasted it and delayed the heartbeats, so the peer was abandoned.
- **Fix.** The timeout never falls below its doubled value at the last such change of peer.
- **Test.** `CopyCompletesIfAFastReplyPrecedesEachSlowOne` fails without the fix. In the tester's script, the controller is healthy within 30 s.
- **Cost.** Each peer that fails during the copy at least doubles this process's delay after a lost request, up to 60 s.
