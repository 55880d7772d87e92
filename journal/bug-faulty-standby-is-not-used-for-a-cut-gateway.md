# A faulty standby stayed out of the view although a gateway reached no other server

Found by a model testing the core.

- **How it showed.** A gateway was cut from its group's only server in the view. In the simulation, 176 scores were refused in the 4 s after the first 5 s.
- **Cause.** The view policy counted the standby as serving that gateway, but `Membership` admitted a faulty server only into an empty group.
- **Fix.** It also admits one that a gateway reaches while that gateway reaches none of the group's healthy servers.
- **Test.** `LossyZoneTest.FaultyStandbyServesAGatewayThatReachesNoOtherServer`. Its standby loses messages; one with repeated memory errors takes the same path.
- **Cost.** During the cut, that server trains and scores for every gateway.
