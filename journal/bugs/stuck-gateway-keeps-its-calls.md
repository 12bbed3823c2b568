# A gateway that was cut off from the vaults kept its calls

**Found by** an independent record of requests.

**How it showed.** A large call got 503 after 30 s, while the other gateway served later ones.

**Cause.** Taps moved calls only from a silent gateway.

**Fix.** After 3 s a tap also drops one that can store nothing, if another is serving and all its calls can be resumed.

**Cost.** Those calls count against the budgets, like any moved call.

**Test.** `TestAGatewayThatCanStoreNothingLosesItsCalls`, in `test/link`.

## It came back on a busy link

**Found by** a stress test of availability. At 50 requests a second, three to eight calls got 503, and the other 19 to 50 stood still for 30 s.

**Cause.** Two fixes met. A later one had the tap give up the calls that crossed the gateway's news, so that their clients could try elsewhere. A call that is given up frees its request, but stays open, since the gateway cannot store its end. The rule above then found a call that it could not resume, and kept the connection. A client that hung up did the same. The first test had one call, so it met neither.

**Fix.** One function, `canMoveCalls`, now decides both. It passes over cancelled calls. While it holds, the latest calls are not given up either, but move with the rest. A first version decided that only once. If all the gateways had lost their vaults, and the others had yet to say so, those calls then waited for 30 s, which `TestARequestThatComesAsTheVaultsFailIsRefusedPromptly` caught. A second refused them at the gateway's next word, a second later, which `TestStreamsWaitTwentySecondsForVaults` caught. Now the tap looks again when any gateway begins to refuse. A call that is no longer new by then waits with the older ones.

**Test.** `TestABusyGatewayThatLosesItsVaultsFailsNoCallAndHoldsNoneForLong`. Without the fix, 29 of its 200 calls failed, and one took 30 s.
