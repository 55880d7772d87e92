# Clients on a timer hid an overload

Found by a model testing the cluster at its limits (`limits-periodic-bursts-hide-overload`).

**How it showed.** Clients sent their due requests every 40 ms. At 1.35 times the capacity, no request got 429, and the queue stayed at the timeout of 1.9 s.

**Cause.** Each gap between bursts counted as a stall of the clients, whose missing work was forgiven. The bursts that followed never repaid that, so the credit stayed at its maximum of 2 s of work.
The same family had three more members:

- In an overload, such gaps never counted as spare capacity, so 8% to 25% of a passing load were still refused seconds later.
- A passing load whose bursts came close to the latency target saved up spare capacity, which hid the next overload.
- Clients with a bounded number of requests in flight keep a long queue from growing, and only growth was detected.

**Fix.** Arrivals repay a gap, and gaps add up only while little arrives between them. The count restarts whenever the queue has drained. A queue of several connections that stays over the
latency target for 3.5 s without shrinking is an overload. [bursts.md](bursts.md) has the options.

**Tests.** `TimerTest` and `StandingQueueTest` in `tests/scoring/overload_test.cc`. `TimerAtAPassingLoadCausesNoRefusal` and `StallOfMostClientsCausesNoRefusal` check the other side.

**Cost.** Several connections that together keep over 50 ms of small requests in flight for seconds now get 429, where they only waited.
