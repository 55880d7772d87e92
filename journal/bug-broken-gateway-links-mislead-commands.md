# Broken links of a gateway misled `cluster remove` and `ok-to-stop`

Found by a model testing node changes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cluster remove` waited until its timeout although the removal was complete, and revoked no key. | The first gateway reached no server, and so reported the phase `blocked`. | After a status with another phase than `running`, the next poll starts at the next gateway. | `test_removal_is_reported_although_the_first_gateway_reaches_no_server` |
| `ok-to-stop` allowed stopping the only server that the gateways reached. | A gateway watched one link into each group, so nobody tested the link to the standby. | The probe that a status query causes makes each gateway watch all servers of the view to which it keeps a link. `ok-to-stop` reads the status again once they have had the time for that. | `test_ok_to_stop_refuses_the_only_server_that_the_gateways_reach`, `IdleGatewayFindsTheBrokenLinkToAStandby` |

**The first attempt** watched each link once in ten ticks, all the time. It fixed the bug too, but cost up to 100 pings a second on each gateway of a large cluster, which could not be measured. It also changed every simulated run:
over 40 seeds, one case of `TimerTest` failed 12 times against 6, and `LargeValuesOfModerateWorkDelayNoOthers` once against never.

**Cost.** `ok-to-stop` takes 2.4 s for a server, and 3.6 s with 400. While someone polls the status, each gateway pings each idle server, at most once in three ticks. That was not measured on many machines.
A gateway of 622ba7d2 does not test its links, and one that is stalled for most of that time reports too late.
