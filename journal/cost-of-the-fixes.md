# What the correctness fixes cost in speed

d6211c7 (before) and 9e58c4f (after) ran alternately, three times each with no warm-up run, on an otherwise idle virtual machine
with 32 AMD EPYC cores and 125 GiB. Each was built with `scripts/install-dependencies && make all` and measured with
`VERIFY=no bench/one-machine . 1 1.8`. Cells are ranges over the three runs. Bold marks a median outside the range of d6211c7.

| Model, load | Figure | d6211c7 | 9e58c4f | Change of the median |
|---|---|---|---|---|
| stand-in 4 x 3, 1x | Scores a second | 24,984–25,070 | 24,962–25,069 | 0.0% |
| | Score p50 / p99, ms | 5.8–5.9 / 16.9 | 5.6–6.0 / 15.9–17.9 | 0.0% / 0.0% |
| | Training rows a second | 38,988–40,012 | 39,288–39,388 | -1.1% |
| | Acknowledgement p99, ms | 229–246 | 229–238 | 0.0% |
| stand-in 4 x 3, 1.8x | Scores a second | 45,066–45,158 | 45,017–45,111 | **-0.2%** |
| | Score p50 / p99, ms | 16.1–17.9 / 42.0–46.1 | 17.4–18.4 / 41.0–46.1 | **+2.8%** / 0.0% |
| | Worst window's misses | 0.14–0.36% | 0.07–0.39% | from 0.18% to 0.35% |
| | Training rows a second | 69,138–70,338 | 66,788–70,275 | **-1.9%** |
| | Acknowledgement p99, ms | 655–803 | 590–770 | -12.8% |
| small 2 x 3, scoring | Scores a second | 99,805–100,190 | 99,878–99,995 | -0.1% |
| | Score p50 / p99, ms | 5.4–6.0 / 9.0–10.2 | 5.6–5.9 / 9.5–10.8 | -1.7% / **+8.2%** |
| small 2 x 3, training | Training rows a second | 115,120–126,720 | 114,860–125,860 | -1.8% |
| wide 4 x 2, scoring | Scores a second | 7,988–8,055 | 7,937–8,072 | **-0.9%** |
| | Score p50 / p99, ms | 12.5–13.6 / 17.9–20.0 | 12.8–13.6 / 18.4–20.0 | -3.8% / -2.6% |
| wide 4 x 2, training | Training rows a second | 8,120–9,400 | 8,220–9,680 | +9.5% |
| dense 4 x 2, scoring | Scores a second | 60,136–60,186 | 60,002–60,164 | **-0.1%** |
| | Score p50 / p99, ms | 9.0–9.5 / 14.1–15.4 | 8.7–9.2 / 14.1–14.6 | **-5.4%** / -5.3% |
| dense 4 x 2, training | Training rows a second | 61,500–66,000 | 62,120–66,340 | -2.4% |
| Whole command | CPU seconds | 1,464–1,630 | 1,450–1,485 | **-1.2%** |

The two ranges overlap for every figure. Of the bold medians, the largest regressions are the small model's score p99
(9.7 to 10.5 ms) and, at 1.8x, the score p50 (17.9 to 18.4 ms) and the training rate (70,138 to 68,825 rows a second).
No rate or latency median is worse by 10%. The median of the misses at 1.8x nearly doubled, but lies inside the range of d6211c7.
All other scoring loads had 0.00% misses. No cause of any difference was measured.

Scores a second follow the offered rate, so they do not measure capacity. The three training-only loads offer more rows than
the cluster commits; they failed gate 2 in every run of both commits and have no acknowledgement p99. No other gate failed.
Loads lasted 2 to 8 seconds, no node was paused, and histories were not verified.

## With memory checksums and confirmed segments

d6211c7 and 5b44561 ran alternately in the same way, with `DURATION=45 VERIFY=no bench/main-job 1`, which pauses a server and the coordinator.
All six runs passed both gates, and none refused a score or a batch.

| Figure | d6211c7 | 5b44561 |
|---|---|---|
| Score p50, ms | 7.3–7.8 | 12.0–14.1 |
| Score p99, ms | 21.0–24.1 | 35.8–43.0 |
| Worst window's misses, of at most 1% | 0–0.03% | 0.29–0.62% |
| Training rows a second | 39,980–40,493 | 39,527–40,013 |
| Acknowledgement p50 / p99, ms | 164–172 / 459–705 | 238–336 / 967–1,278 |
| Longest version gap, ms | 272–495 | 526–613 |
| CPU seconds, with the start | 1,099–1,310 | 1,271–1,303 |

So 1x now has little margin on this machine. The [checksums](bug-bit-flip-wrong-scores.md) are the likely cause, but the fixes were not measured one by one.

## With the later fixes, and for five minutes

d6211c7 and 6144e5b ran `bench/main-job 1` in this order. The 45-second runs had no `verify`.

| Commit | Seconds | Wait for the host's CPUs, s | Score p50 / p99, ms | Worst window's misses | Acknowledgement p99, ms | Gate 1 |
|---|---|---|---|---|---|---|
| d6211c7 | 45 | 124 | 13.8 / 46.1 | 2.17% | 803 | Failed |
| 6144e5b | 300 | 61 | 15.4 / 53.2 | 8.13% | 1,704 | **Failed** |
| d6211c7 | 45 | 0.9 | 6.7 / 22.5 | 0 | 385 | Passed |
| 6144e5b | 45 | 0.7 | 12.3 / 42.0 | 0.63% | 950 | Passed |
| d6211c7 | 45 | 0.7 | 6.1 / 22.0 | 0 | 426 | Passed |
| 6144e5b | 45 | 0.7 | 11.0 / 37.9 | 0.55% | 934 | Passed |

Every run passed gate 2 and refused no score. The long one passed `verify`, with 7.6 million scored and 12.2 million trained rows.
The host was busy during both failures, but the long run [fails on an idle one too](bug-base-load-fails-gate-1.md).

## With the fixes for lost histories

d6211c7 and e5563aa alternated three times on an idle host, with `DURATION=45 bench/main-job 1`. Every run passed both gates and `verify`, and refused nothing.

| Figure | d6211c7 | e5563aa |
|---|---|---|
| Score p50 / p99, ms | 6.4–6.5 / 19.5–21.5 | 10.8–12.8 / 30.2–42.0 |
| Worst window's misses | 0 | 0.20–0.33% |
| Acknowledgement p99, ms | 385–467 | 786–1,081 |
| Longest version gap, ms | 233–311 | 452–555 |
