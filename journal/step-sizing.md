# Sizing steps by their marginal cost

## Problem

`StepSizer` scaled its limit down after every step over 400 ms, and repeated a failed step with an eighth of its rows. On [noisy hosts](noisy-hosts.md) most of a step is
fixed time and stalls, which fewer rows do not shorten. Those two reactions halved the training rate.

## Design

The model is `duration = fixed time + size * time per row + stalls`. Stalls only add time, so `StepCostHistory` uses the fastest attempts.

- The limit falls only if **every** attempt of the last 2.8 s was too long, and then to the size that the best of them allows.
- The fixed time is the intercept of a line through the shortest attempt and the best recent one of at least 1.5 times its size. Rows get the rest of the 400 ms, and at least 200 ms.
- A saturated cluster's steps have one size, which separates nothing. So about two of 32 have half the size.
- The backlog was four steps. It is now fewer when steps are longer than the target, so that an admitted batch waits no longer than before.
- A failed step is repeated whole. An empty step commits 400 ms after the last commit if the repetition makes progress. Each further failure in a row halves the next attempt.
- A timeout or an exceeded memory budget still restarts from an eighth, so rows that become 2.5 times as costly are handled in one second. A new coordinator's first step also keeps its eighth.

## Wrong guesses

Property tests with random costs found the first four.

| Guess | Result |
|---|---|
| Shrinking yields the different sizes by itself | With a fixed time just over the target, the limit falls 5% in each window, so no two sizes of the history differ enough. Rows got 3 ms of a step. |
| Smaller steps are needed only after a step that is too long | With 334 ms of fixed time, steps stayed at the target with 66 ms of rows. |
| One smaller step is enough | A stall in it looks fixed: steps grew by up to 44%. Two are required now. If three steps in four stall, that still happens, and a step without a stall may then take 600 ms until the history has turned over. |
| The window may include the attempt that overflows it | One attempt of 3.7 s then set the limit for seven more steps. |
| The traces' waits for single nodes can be subtracted | Not built. A partition with more work than its peers is such a wait, and grows with the rows. |
