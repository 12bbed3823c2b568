# An answer whose connection died silently was not resumed

**Found by** an independent test of the gateway's connections, on two real vLLMs. 84441306 has it too.

**How it showed.** In the middle of twelve answers, the packets of one server's open connections were dropped, as by a firewall that has lost its state. Its six answers ended with an error after 60 s, though both servers were well.

**Cause.** An answer that had timed out moved only if its server then failed a check. The check takes a new connection, and passed.

**Fix.** An answer that had begun moves after a timeout, whatever the check says. One that never began is still refused, since that is how overload looks.

**Cost.** A request that stalls on every server gets its error after two timeouts. It still moves only once.

**Test.** `TestAnAnswerWhoseConnectionFallsSilentGoesOnElsewhere`.
