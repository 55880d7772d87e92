# Accuracy after the fixes of guards, drafts and `train`

The question was whether those fixes cost accuracy. Each program ran `draft`, `up` and `train --keep-order` with its defaults on the same files of [accuracy.md](../docs/accuracy.md), once.
The public tables were rebuilt from conda-forge's R packages, with a new shuffle where they have no order. The table of 20 million rows was not run.

Log loss of all rows, and of the second half:

| Table | `e6a0ecc` | `622ba7d2` | `ae27c4a0` |
|---|---|---|---|
| dna | 0.3250, 0.2299 | 0.3245, 0.2292 | 0.3250, 0.2299 |
| churn | 0.2587, 0.2282 | 0.2448, 0.2155 | 0.2448, 0.2155 |
| satellite | 0.1858, 0.1540 | 0.1863, 0.1552 | 0.1858, 0.1540 |
| insurance | 0.4504, 0.4362 | 0.4511, 0.4370 | 0.4490, 0.4363 |
| weather | 0.1474, 0.1009 | 0.1483, 0.1012 | 0.1485, 0.1016 |
| vocabulary | 0.5791, 0.5881 | 0.5785, 0.5877 | 0.5785, 0.5877 |
| wages | 0.1861, 0.1787 | 0.1873, 0.1780 | 0.1857, 0.1779 |
| stops | 0.3000, 0.2989 | 0.3004, 0.2995 | 0.3006, 0.2992 |
| shuttle | 0.0047, 0.0007 | 0.0047, 0.0007 | 0.0047, 0.0007 |
| earnings | 0.6496, 0.6483 | 0.6497, 0.6482 | 0.6496, 0.6483 |
| movielens | 0.6004, 0.5839 | 0.6004, 0.5839 | 0.6004, 0.5839 |
| fertility | 0.6442, 0.6432 | 0.6429, 0.6424 | 0.6427, 0.6425 |
| generated 3 | 0.1984, 0.1922 | 0.1984, 0.1921 | 0.1984, 0.1922 |
| generated 400 | 0.2370, 0.2331 | 0.2370, 0.2332 | 0.2362, 0.2322 |
| generated 100 | 0.1194, 0.1245 | 0.1194, 0.1245 | 0.1192, 0.1243 |
| generated 20 | 0.2456, 0.2390 | 0.2460, 0.2393 | 0.2457, 0.2392 |

The largest loss is that of `weather`: 0.75% against `e6a0ecc`, and 0.4% against `622ba7d2`.
