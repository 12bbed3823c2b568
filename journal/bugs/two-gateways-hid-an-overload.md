# Two gateways hid an engine's overload from each other

**Found by** an independent test of overload.

**How it showed.** At three times a server's capacity, nothing was refused for 35 s, and requests then timed out after a minute. With one gateway and one key, answers took up to 50 s.

**Cause.** Each gateway looked for a line that kept growing. The tap swung between the two, so neither saw one, and the gateway that had just joined knew no rate. One key was allowed 32 waiting requests for each slot.

**Fix.** Each refuses by [the length of its queue](../engine-overload.md#one-queue), and one key is allowed 16 for each slot. The longest waits were then 14 and 24 s.

**Cost.** 128 workers that start over 30 s on four slots are refused again. They must wait 31 s each, so no rule serves them and also keeps one key's overload under 25 s.

**Test.** `TestTwoGatewaysBothRefuseTheirServersOverload` and `TestOneKeysOverloadOfASmallServerWaitsUnder25Seconds`.
