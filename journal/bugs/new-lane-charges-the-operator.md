# A request in a lane's first moments was counted as the operator's refusal

**Found by** the test of the guide's API gateway, which failed about once in twenty runs.

**How it showed.** When a whole cluster started, a checker's probe reached the tap some 50 ms after its lane opened, and was refused. The standing counted that against an honest operator.

**Cause.** A vault that starts confirms nothing until it has heard from a tap. So a tap that starts with the vaults finds a gateway that refuses for a moment. The tap spared the operator only until a gateway had answered at all.

**Fix.** For a lane's first two seconds, until some gateway has said that it is serving, the tap turns requests away in its own name.

**Cost.** None. An operator could already have those two seconds, by not answering.

**Test.** `TestAGatewayThatIsNotReadyForANewLaneIsChargedOnlyAfterAMoment`, in `test/link`.
