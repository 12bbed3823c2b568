# A wrong server behind a balancer convicted an honest operator

**Found by** an independent test of engines and fleets.

**How it showed.** A balancer was pointed at quantised weights. About 60 wrong answers came in 12 seconds, and 4 to 6 were mismatches.

**Cause.** Only polls and known answers said what was behind a URL, and those are other requests.

**Fix.** Our build of llama.cpp and the plugin for vLLM put a checksum of the loaded weights and chat template in every response, within `Tapseal-Run`. A header of its own was tried first, but proxies that are set up for the plugin drop it. A gateway passes on only answers with the checksum under which the known answers came. A run's name could not do this, since equal servers differ in it. It excuses nothing, so a cheat gains nothing.

**Cost.** llama-server reads its weights once more as it starts. Other servers, and those behind a proxy that drops the header, are watched as before. So are differences of flags.

**Test.** `TestABalancerCanSendAClientOnlyToAnEqualServer`.
