# A client's crashes of an engine were charged to the operator

**Found by** reading the journal's admitted limits.

**How it showed.** With a scripted server that was killed after each restart, a gateway began to answer 503, which counts against the operator. One that started meanwhile did so at once.

**Cause.** The time for a restart ran from the last check that the server had passed for this gateway. Where gateways share a server, one can put it into service, and its client kill it, before the others have their known answers.

**Fix.** The time starts again whenever the server reports its status after being down, and when the gateway starts. A cheat gains nothing, since it could always answer 429.

**Cost.** For its first five minutes, a gateway with no engine answers 429 and not 503. So does one whose engine keeps crashing by itself.

**Test.** `TestAServerThatIsRestartedAndKilledAgainAndAgainIsNotTheOperators`.
