# A false certificate for a link framed the operator

**Found by** a reading of the limits.

**How it showed.** Somebody on two checkers' paths, with any certificate that they trusted, answered probes without receipts. That was concealment.

**Cause.** Verified TLS was taken to prove who had answered.

**Fix.** A bypass is proved only under the key of a certificate that a tap serves. A checker learns that key from each [connection that the tap signs](../probes.md), and keeps each tap's latest on its disk. Under any other key the finding is `bypass-unproven`, as over plain HTTP. Loopback has no path, and needs no key.

| Option | Against |
|---|---|
| Keys pinned in the accord | Every renewal needs an amendment, and existing accords have no pins. |
| An issuer pinned in the accord | It is the issuer that is fooled. |
| Any key under which receipts have come | The forger need only pass requests on for a while. |

**What a cheat gains.** A bypass with a second certificate leaves coverage unconfirmed, and not violated. It could already have that by leaving out a stream's last line. No design can tell that certificate from a false one.

**Cost.** The same goes for a bypass behind a proxy that has always ended TLS, and for a checker that has lost its disk and not reached a tap since. Checkers now [ask the tap](bypass-behind-a-proxy-is-unproven.md), which mends both unless the proxy has a key of its own.

**Two more designs, not built.** A checker could keep a tap's earlier keys too, but whoever stole one could then frame an operator that has replaced it. Or taps, and the operator for its proxies, could declare their keys in the ledger. That would convict only a cheat who uses a declared key, when any other gives it "unconfirmed". No design can promise more: checkers and tap see the very same bytes whether an undeclared key is the operator's or a forger's. [Taps now confirm declared keys](link-passes-under-an-unconfirmed-key.md), and no link passes under any other.

**Test.** `TestAThirdPartyOnThePathCannotFrameTheOperator`, in `internal/checker`.
