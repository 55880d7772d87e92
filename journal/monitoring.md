# Naming a slow node, and the status page's token

## What counts as slow

**Problem.** The four health states missed the commonest fault. A server that stalls a step leaves the view and is back
about a second after it resumes, so a status that is polled each second may never show it.

| Option | Result |
|---|---|
| A fifth health state | Rejected unbuilt: rolling restarts wait for `healthy`, and would wait for load to fall |
| Compare the view at each step in the reporter | Built, and failed its test: the reporter sees only steps with rows, so an idle cluster recorded no exit |
| Report the membership's own exclusion time, beside the busy fraction | Chosen. A server paused for 2 s under load was still named 11 s later |

The gateway makes the judgement once, for the command, the page and the metrics. The limits (90% busy; 50% and twice
the median; 30 s) are guesses that have not been tuned on a large cluster. The displays for 1,000 servers were checked
with synthetic reports only.

## The page on a secured cluster

A token in the URL reaches history and logs. A cookie or Basic authentication would make the browser attach
credentials by itself, to `POST /v1/train` too, and add a second way to authenticate. So the page is static and
public, and its script sends the token from memory as any other client does. The cost is typing it after each reload.

The script and style are inline and allowed by hash, so the page is one response of 14 kB and one public route. The
browser keeps the charts' history and computes quantiles from the difference of two histograms, so gateways keep no
time series. In a 24 s run on a shared machine, the page's latency chart peaked at about 70 ms for p99, and the load
generator's worst second had 71.7 ms.
