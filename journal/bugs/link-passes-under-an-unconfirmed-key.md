# A link passed under a key that could never have convicted it

**Found by** a review of the known issues.

**How it showed.** Behind a proxy with a key of its own, such as the documented one for billing, coverage held. Yet any bypass there was only `bypass-unproven`. The same was true over plain HTTP.

**Cause.** A receipt counted under any key, and a bypass only under the tap's.

**Fix.** Both go by one test: does a tap confirm the key? The operator gives its tap the proxy's certificates, with `--proxy-cert`. A receipt under a new key waits until the tap has been asked, so a renewal costs no probe. Plain HTTP off loopback is a doubt in the standing, from data format 6 on.

| Option | Against |
|---|---|
| Keys in the accord | Each renewal needs an amendment |
| TLS ends only at the tap | It rules out the billing proxy, and convicts nobody more |
| Ask the tap at once | That tells the operator which request was a probe |
| Keep every confirmed key | A stolen one could frame the operator for ever. Checkers ask again, and forget what is denied |
| Take every certificate in the file | A chain has the authority's key. Only those for the link's host count |

**What a cheat gains.** Nothing. With a second key for its bypass it is unconfirmed, as before: a forger sends the same bytes.

**Cost.** An operator with an undeclared proxy is unconfirmed until it declares it. A proxy's stolen key can frame it, as a tap's can.

**Test.** `TestALinkBehindAProxyPassesJustIfABypassThereWouldBeProved` and `TestALinkInTheClearDoesNotPass`, in `test/coverage`. The first replaces an expected failure that could never pass: it wanted a conviction under a key of which nobody had told the checker, which is a forger's case too. It also replaces an assertion of the bug itself, that coverage holds under another key.
With a receipt counted under any key again, the first failed.
