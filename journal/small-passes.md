# The CPU time of small passes with cold caches

A node's code on huge pages took 7% to 13% off a server's CPU time for a request of 20 rows, and 6% to 8% off a gateway's for a pass, in three alternating runs on 40 partitions.
