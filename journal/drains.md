# Restarting a tap and failing no request

**The problem.** A clean restart cut 48 streams, and 43 with a drain of 50 s. The tap took new requests until the end, and its default drain of 5 s was shorter than an agent's answer.

These options were weighed on paper, and only the last was built.

| After the balancer has had time to notice | What goes wrong |
|---|---|
| Go on serving whoever comes, for longer | Probes need no excuse. But nginx's `stream`, and HAProxy with no HTTP check, never notice, so the tap is never idle |
| Refuse with 429, for which checkers have a rule | Those balancers pass the refusals on |
| Hand the port to the next process | Its lane would end the old one's |
| **Close the port** | Chosen. Any balancer tries its next server. [With none](#with-no-balancer), it stays open |

## Probes

A closed port at a running tap fails probes, and would leave coverage unconfirmed. To end the lane would make it a gap, but the streams need the lane. So the tap's heads say `draining`, and a probe that is refused a connection then counts as a test.

- Probes go on at their usual rate, and would reach a bypass at that address.
- The refusal comes before the request, so it cannot depend on the probe's form. To refuse only checkers takes their addresses, with which an operator could send them to the tap anyway.
- The excuse lasts 15 minutes, until the next receipt, and [must be repaid](bugs/drains-in-a-row.md). It makes up for no earlier failure.

## Details that matter

- **Lingering.** An idle tap must wait for its balancer, but one with none should go at once. So it waits if `/health` was asked for in the last minute.
- **The last request.** An HTTP/1.1 answer that began before the drain promised to keep its connection. Its client may send again just as the tap falls idle. So that request is served, and the tap goes only after an idle second. A drain can therefore take two answers' time.
- **SIGINT** keeps the old drain of 5 s, so Ctrl-C and `tapseal up` stay quick.
- **A link's only gateway** is sent requests while it drains. It waits only for those of its first 5 s.

## With no balancer

A closed port is then an outage, and a balancer that never asks for `/health` needs the port closed. We first thought that a tap could not tell the two apart, and [kept only an accord's single link open](bugs/drain-darkens-a-link.md). But a balancer's clients put its name in `Host`, and direct ones the link's.

| Option | Result |
|---|---|
| Cut after 5 s, as at f980cadb | Not built. Restarts behind nginx's `stream` would cut answers again |
| Keep the port open until the tap is idle | Not built. A busy one never is |
| Close it for only a few minutes | Not built. That loses in both set-ups |
| Close it if `/health` is polled | Not built. A mere monitor polls it, and some balancers do not |
| Close it if another `Host` was ever seen | Not built. One stray request would decide a restart weeks later |
| **Close it once a request with another `Host` comes during the drain** | [Chosen](bugs/drain-darkens-one-of-several-links.md). That request is served too |
| Close it also with `--linger` | [Taken back](bugs/linger-closes-a-link.md), since the guides give that to every tap |

If `/health` is polled, old connections are sent away even while the port is open, and their answers are waited for. So a balancer that has the link's own name loses nothing, if it follows `/health`. Later answers are cut when the tap exits, as at f980cadb.

That guess let [any client close a link](bugs/one-request-closes-a-draining-link.md), so for a while only `--balanced` closed the port. Now [a link with no clients of its own](bugs/drain-needed-a-flag.md) closes it too.

## What was measured

`TAPSEAL_LONG=1 go test -v ./test/deploy -run BehindHAProxy` restarts every node of three clusters, on four busy cores: with HTTPS, in the clear, and with no health checks. None of about 1,300 requests failed in each, with answers of over a minute. Gateways took up to 58 s to stop, and taps 77 to 121 s. The test first allowed a tap two minutes, which is less than two answers.

## What is left

A connection that the kernel had accepted in the instant before the port closed was reset, [until a filter came first](bugs/closing-port-resets-connections.md).
