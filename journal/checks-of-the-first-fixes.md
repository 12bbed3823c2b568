# Independent checks of the first fixes of 0.3.0

Ten independent tests ran on real processes, on a machine that was heavily shared. Three took 0.2.0, for 30 to 50 minutes each. Seven took one group of fixes each, for 20 to 30 minutes, and also read the tests that had been changed. Each mended bug has [its own entry](bugs/README.md). This page keeps what has none.

## What the fixes broke

| Fix | What it broke | Outcome |
|---|---|---|
| Probes ask for every listed model | A made-up name in the list showed the checkers' secret keys | Mended |
| Unserved time goes by the state | Clients that filled the vaults got the operator a finding | Mended without a declared capacity, and open with one |
| One source of cautions | Consoles that did not answer made a site look unread | Mended |
| A withdrawn key convicts nobody | It excused follow-ups of epochs that were sealed at level 1 | Mended |
| Closing in stages | A hang beside a paused download, cuts behind a balancer with a public address, and a frozen tap that filled nginx | Mended |
| Padded openings | They filled the replicas, since the padding was not charged | Mended |
| Sifting | A recipe could be promised a chunk that was going | Mended |
| Amendments in a wait | A replica and a checker could not be replaced in turn | Mended |
| Replicas propose a fetched amendment | One replica could enact a refused one | Undone |

The readings found three tests or ports that had been eased, and one check that the second verifier had lost. Those were tightened. One case is weaker by design: with a `--probes` file, a model that is sold by name now leaves coverage unconfirmed, and is no longer proved. The limit on the tap's lines rose from 34,373 to 35,007.

## Open finds with no entry of their own

| Find | Cause, by reading |
|---|---|
| `accord enact` stops a third vault, and every link, if two others went down after `propose` | Only `propose` asks the vaults, and a proposal never expires |
| A retired tap that a later amendment lists again serves in between, and coverage leaves it out | `retire` and `listedAgain` forget the retirement as soon as that amendment is signed |
| While only retiring taps run, the operator's commands cannot reach the ledger | A command has no saved progress, so `Admits` lets it call none |
| `status` calls running nodes down once all taps or replicas have new keys | `Survey` learns the amendments after its reading has failed, and does not read again |
| A wait for the operator's own vault is blamed on the inspection | Ledger time stands still in any wait |
| Under a schedule, an outage of the replicas leaves channels unconfirmed for "load" | Not traced |
| Gateways that are first started late get a finding in epoch 1 | Unserved time counts from the tap's start |
| While a draw is late, one stopped gateway excuses all training, though the period never passes | That excuse is not limited to the gateway's share |
| `fsck` passes damage to a vault's `.index`, and to a replica's `handover` and `journal.*` | It does not read them |

## Leads

- An amendment during a wait might displace a confirmed one that only a late checker holds. No run ended a wait by a retirement alone.
- A retiring tap that is late after a restore may lose its records when its retirement falls due.
- `keys keep` seems to overwrite retention keys, and not to add them.
- Two emptied vaults that start apart may never report that data may be gone.
- An operator may be able to cause the excuse of a late draw by filling the replicas. Refusals for an alias whose own gateway is dead have no budget.
- Probes that get 503 seem to count as delivered.
- A client that has vanished may hold up a drain for 15 minutes, and httpx with over 16 MiB unread may hang beside a failing tap.
- About 4% of repeated answers of `nano` differed, which was not examined.
- A backup that spans a sift may fail `fsck`, though it is sound.
- SIGTERM to a llama-server stalls its streams for 30 s. A named `tool_choice` takes the other tools out of the prompt, and `Tapseal-Changed` does not say so.
- On starved cores or a saturated disk, the upgrade's test and a dozen others failed because the replicas did not answer for minutes. They pass on a calm machine. Whether 0.2.0 bears the same starvation better was not measured.
