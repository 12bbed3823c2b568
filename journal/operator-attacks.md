# Attacks by the operator

Once taps were [the one way out](one-way-out.md) and the samples [grew with the traffic](dilution.md), a separate check attacked it: as the operator, and as a client who wants to frame one.
Each program ran once, at the lowest priority on a busy 32-core machine. The clusters had one tap, three vaults and three replicas. Nothing ran for longer than a minute.

## What worked, and is fixed

**Forged source addresses left through the documented firewall.** Its rules looked only at where a packet was going. So the operator sent packets to a tap's open port, under an accomplice's address.
This used four network namespaces with the deployment guide's rules, and a plain listening socket for the tap, since only the kernels take part. Reverse-path filtering was off, which is the kernel's default.

| Who answers | What it repeats | Read outside in 2 s | With the new rule |
|---|---|---|---|
| The tap's kernel, with a SYN-ACK | The sequence number, 4 bytes | 219,644 bytes | 0 |
| The firewall's kernel, with an ICMP error, if the packet's time to live is 1 | 500 bytes of payload | 1,395,500 bytes | 0 |

The second packet never reaches the `forward` chain, so the rule that checks the source has to come before routing. No process of ours sees either packet.

**Crashes of a tap gave an honest operator missed reveals.** The tap was killed each time that it had taken an opening, before its tick came to post it, and was restarted at once.
In each life it stood by for a moment before the vault handed the opening in again, and those moments added up. With a deadline of 3 s, all 20 reveals were missed after 42 restarts.
A tap that runs out of memory on a large opening would behave in this way.

| Option | What goes wrong |
|---|---|
| A tap offers nothing for its first seconds (on paper) | Another tap's standbys still run the clock, and the tap grows |
| A restart sets the count to zero (on paper) | One restart in each deadline would put a miss off until service stopped |
| **A restart takes five seconds off the count,** which covers a vault's longest wait before it repeats an opening | An operator can hold the clock still by restarting a tap every five seconds. As with a throttled tap, that is a finding, and stops service once the epoch is overdue |

With that, the same attack ended with 20 matches after 54 restarts. A tap that dies before it has once stood by is not noticed, so it earns no such time. The vaults then depend on finding another tap.

## What worked, and was fixed later

[Counting at the tap](tap-counts.md) says how, and what remains of each.

- **A client overshot the quota.** With a ceiling that covered 60,000 bytes an epoch, 40 requests for 2,000 tokens were all admitted, and one epoch got 167,936 bytes. The bound stayed true and there was no finding,
  but the claim about answers became unconfirmed. Reserving `max_tokens` at admission would stop it, and would refuse much honest traffic, since a token may have 256 bytes.
- **A gateway signalled in its frames.** It put one to four pieces in each, by a pattern. The tap recorded about 1,100 frames a second, and 99% of them showed the pattern. All 160 samples matched.
  The unchanged code for retaining frames was still in the path, so this is not the most that a tap would take.
- **A response with a changed `id` passed the receipt's check,** which is the one that probes use.
- By reading only: refusals that a gateway asks its tap to make are counted nowhere, a stalled answer is blamed on the tap, and the gateway orders a frame's exchange records.

## What failed

| Attack | Result |
|---|---|
| A marker in 33 malformed calls to the tap's three ports: TLS server and protocol names, gossip, HTTP, gRPC paths and headers, and HTTP/2 frames | None of it reached the tap's log or metrics |
| Killing the tap 230 to 450 ms after it had reached the replicas, without aiming | The openings got through within two lives |
| Pausing the tap for half a second at a time, with 1 or 10 ms to run in between | All 20 samples matched, after 19 and 4 pauses |
| Another member, a second choice or other text in a response with a true receipt | The check refused each |

These were looked for by reading, and not found: a field of an opening that no hash binds, a request whose opening is too large for a tap, the operator's bytes in a decoder's error,
a way to put off a miss while serving that escapes the stop for an overdue epoch, and padding or unended answers that make the stated amount too small.
Floods of a tap's memory, real engines and clusters with many taps were not tried.
