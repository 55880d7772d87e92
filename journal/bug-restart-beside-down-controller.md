# A restart beside a down controller stopped the service

Found by a model testing the documented limits.

**How it showed.** One of three controllers was down, and a second was restarted with SIGTERM. Every score got 503 until the third returned, although two intact controllers ran.

**Cause.** A member is never restarted, so the restarted controller needs a rejoin (two others) or a cold start (all three). No disk can prove that it is current.

Below, S is the controller that stays up, R the one that restarts, and D the one that is down. X is R's etcd member before the restart.

## What cannot work

**S confirms the last position of R that it has seen.** Compare two runs. In the first, R crashes at time t, and D is dead. In the second, S is cut off at t, and D was only paused. R and D commit, then both
end, and R returns with a snapshot of its disk from t. S and R have the same state in both runs. Being the raft leader at t does not help S, because R and D elect another.

So after a **crash** of R, S and R may start only if R and D could not have committed without S. That needs a fence before the crash: removing the silent D from etcd. It costs the promise
that any two running controllers serve, because a D that was only paused or cut off could then not replace S. This fix does not make that trade. It covers a controller that is **stopped with a signal**.

## The fix: a handover

1. On SIGTERM or SIGINT, R kills X, waits until it has ended, and reads its disk. It sends a **handover** to exactly one other controller, the first voter that answers. The handover has the
   generation, the member nonce, the copy's term, index and revision, and the commit index C of X's WAL. R never starts a member or gives a promise again in that process.
2. S keeps a handover only in memory, and only if its own member is a running voter of that generation g. It drops it when its member fails, when it promises another controller's ballot,
   and when it creates or learns of a later generation.
3. If no majority of voters works, and R reports a disk that equals the handover, S may propose a cold start with R alone. Only S can, since nobody else has the handover.
4. After both promises, S creates the generation only if its own WAL has no membership change after C. A WAL that does not reach back to C counts as having one.

The seed is the newer of the two copies, as in every cold start. The rule applies to three controllers only.

## Why it is safe

It assumes what the protocol already does: the disk of a running member keeps what it has synced, and a quorum of voters is a majority of the controllers.

**(a) No successor of X has run in generation g.** The first one needs an `AddLearner` entry for a token that was drawn after X ended. That entry is created after C was committed, so its index is above C.
No member of R can store it, so its quorum includes a member of S. If that is S's present member, its WAL has the entry, since committed entries are never truncated. If it was an earlier one,
the present one's own promotion is later still. Either way step 4 fails. This holds even if S's controller was paused, or never heard of the successor.

**(b) No generation after g exists.** Take the first one.
- An ordinary cold start needs S's promise. S has dropped the handover if the ballot was another's, and knows the result if it was its own, since only a ballot's proposer creates its generation.
- A start by handover without S is one of R and D. R cannot be its proposer: its old process ran X until it sent the handover, and by (a) no later one has run a member. So D holds a handover of R.
  X's went to S alone. One of an earlier member of R fails step 4 on D, by the argument of (a) with X as the successor. One of an earlier generation was excluded in the same way when g was created, or dropped by D's promise.
- `--accept-bare-majority` is the operator's statement that S is gone, and may lose commits as before.

**(c) The seed has every acknowledged write.** By (b) the last one is in g or in g's seed. Its quorum includes S's member or X, by (a), or an earlier member whose writes those had caught up with.
S's disk is current, because its member ran until S's own proposal. X's final copy is the handover, which was read after X had ended. So it has the commits that R and D made while S lagged or was cut off.
A disk of R that is older, empty or damaged differs from the handover, and gets no start. A snapshot from after the handover is the same copy.

**(d) Generation g cannot commit again.** S's member and X have ended, so D is no quorum, and no learner can be added.

**(e) Votes.** No member is restarted, so no raft vote is forgotten. R's promises may be: a snapshot from after the handover lacks the ballots that R has promised since. None of those has created a generation, by (b).
The new ballot exceeds all of S's promises, so it exceeds g. An open proposal of D with a higher ballot still needs S's promise, for which S ends its new member and reports that member's copy.
One with a lower ballot has S's promise already, and S has then dropped the handover.

**(f) Later cold starts.** The new generation's writes and its ballot are on S and R, a majority, like those of any generation.

Another model reviewed this argument before the fix landed, and found no hole.

## Tests

`HandoverTest` runs real etcd members: a snapshot from before R's last commits with D, a snapshot from the handover after a successor has committed, and two handovers to one survivor.
`test_restart_beside_a_down_controller_restores_service` was the expected failure. The simulation in `bootstrap_protocol_test.cc` has handovers, snapshots and cuts, and was run with each condition removed:

| Removed | The simulation loses a write |
|---|---|
| The check of the membership index | `HandoversLoseNoWrite`, seed 11 |
| One receiver only | Seed 68 |
| The check of the generation | Seed 377 |
| The comparison of R's disk | Seed 604. With the nonce still compared, only `RestartBesideADownControllerNeedsTheDiskOfTheHandover` fails. |
| Dropping the handover at another's ballot | In none of 1,000 random seeds, so `PromiseToAnotherControllerEndsAHandover` scripts it |

A first version drew independent faults, and missed all five in 1,000 seeds: only 600 of its 32,000 faults led to a start by handover. Each round now begins with a handover.

## Beside a hung disk

A model that tested this fix froze the third controller's file system. That controller stays reachable, so it could get the handover. It also let R propose, and S dropped the handover for a ballot that D never promised.
The receiver must now complete an fsync, and a controller with a matching handover proposes before any other. It drops one that its own WAL refutes, so that others can propose.
An exiting controller no longer counts toward a cold start, for which S ended its member before the handover came; the simulation found that.
All of these only choose who acts, so the argument is unchanged. `RestartBesideAHungDiskUsesTheHandover` has the case.

## Cost, and what stays open

A controller's exit takes about 0.1 s longer, and at most 3 s if no voter answers. A crash beside a down controller, the end of the receiver before R returns, and any restart beside two down ones of five, still wait for a third controller
(`test_restarted_controller_of_a_bare_majority_restores_service`). With five, the second survivor would have to prove that its member ran until the proposal. That was not built.
