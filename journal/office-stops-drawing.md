# When the office stops drawing

**The problem.** Vaults keep an epoch until its samples are opened, and a draw needs the office's half. So an office that stops drawing fills the vaults, and the links then stop. One party halts the other.

| Option | |
|---|---|
| After a long wait, a slot lets the checkers' half draw alone, and the epoch stays unconfirmed | Worse: see below |
| After a long wait, prune the epoch with no draw | Breaks P6, and destroys evidence that the office could still have used |
| Share the office's draw key among the replicas, to be used after a long wait | It keeps one draw for each root. But it needs a threshold VRF and a key ceremony of our own, and the office's consent |
| **Wait, and name the office** | Kept |

## Why a lone draw is worse

**Two nodes could read a chosen user's text.** A replica can [try seals](two-draw-keys.md), and each checker has the checkers' draw key and decrypts every sample. `experiments/lonedraw` aims 100 samples at one exchange of 20,000. It took 400 tries and 0.1 s, and hit 100 times of 100. With the office's half, the same seals hit 0 times. The pair can see that draws have stopped, so it knows when to try. Calling the epoch unconfirmed protects the claim, but cannot take back what was read. Today that takes the office as well.

**A root would have two draws.** They agreed in none of 10,000 challenges. A reveal and a vote name their challenge only by epoch and index, and one replica's signature makes a draw valid. An office could keep silent, and give its half to one lying replica. That shows the full draw to a tap or to the checkers, while the slot decides for the lone one. An honest opening for one draw is then the wrong record for the other, which accuses the operator. This is from reading the code, and was not run. It can be mended: every draw would go through a slot, and every tap, vault, checker and verifier would check its certificate. That adds to the tap, and a decision to every epoch.

**It gives up the audit to keep the service.** A late draw is as good as a prompt one. On real programs, we killed the office for 57 epochs under load. None of 1,613 requests failed, and a finding named the office. It caught up in 33 s, and all 1,200 challenges matched. With lone draws, such epochs would be unconfirmed for good. An operator that can cut the office off could then serve for ever with no confirmed epoch. Everywhere else, what cannot be audited is not served.

**It does not end the office's veto.** Every amendment needs the office's signature, so an office that wants to stop the service can refuse the next model.

## What is left

An office can stop the service, once the vaults are full or [the policy's patience](serving-while-late.md) is over, and it cannot do so unseen: a finding says that the draw is late, though it [no longer names a party](timesheets.md#blame-and-one-outage). The operator chooses how long that takes by the size of its vaults. [The limits](../docs/limits.md) say so. For an office that is down by accident, any machine with a copy of its key makes the same draws, from an empty disk: `TestTheOfficeKilledOrWipedMakesTheSameSingleDraw`.
