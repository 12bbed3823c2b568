# When a majority of the replicas' disks is lost

**The problem.** A review cut one replica of three off, wiped the other two, and started all three. The empty replicas copied from the stale one,
and the cluster served again, with a second root for an epoch and 565 receipts gone. The guard refused only if every disk was empty,
and the runbook told people to start a replica with an empty folder. `TestAClusterThatLostAMajorityOfDisksStopsUntilThePartiesAcceptIt` repeats this
on running processes. Before the fix, its taps answered with 200 as soon as the wiped replicas had started.

## Seeing the loss

A confirmed write is on a majority. So if a majority of disks are empty or damaged, any write may be gone, and no survivor can show otherwise.
A starting replica now counts such disks, in the ledger and in the lanes, and refuses to catch up if they are a majority.

A replica stops counting as lost only when it has caught up in full. In the ledger that is one rename. In the lanes it is a flag that is written
after the last copy, and cleared on disk when a start finds the snapshot or the journal damaged. So replicas that come back one after another, or restart halfway
through a copy, cannot make each other into witnesses. The refusal itself is not stored: if the real disks turn up, the cluster resumes.

A damaged tile does not clear that flag, since another replica nearly always has a copy. At first, a starting replica dropped a damaged tile that no other replica listed,
taking it for unconfirmed. With one tile damaged and the tile's other holder wiped, that silently lost confirmed records (`TestADamagedTileCountsTowardsALostMajority`).
The replica now counts its own disk as lost before it drops a tile, and refuses if that makes a majority.

The refusal has two costs. A new cluster needs a genesis on a majority, where one used to be enough, because one genesis beside two empty disks looks exactly like
the review's case. And damage must be told from a power loss, which can strike all replicas at once. Some file systems leave zeros where an unsynced record
was, so a ledger record that touches a blank sector counts as torn and not as damaged. etcd's write-ahead log uses the same rule.

## Going on afterwards

| Option | Why not |
|---|---|
| Continue from the survivor, and skip the epochs that the office has seen | The office may be behind. Nobody knows how many epochs were published, or which lanes were opened |
| The same, but skip a large number | Seals form a chain with no holes, in the bundles, both verifiers, the vaults' pruning and the amendments. A lane that the survivor has forgotten would also make a true receipt into evidence of concealment |
| Deploy a new accord by hand | It is safe, but nothing records that there was a loss, or that both parties accepted it |
| **A successor accord that both parties sign** | |

The successor has the same terms and keys, and a new nonce, so its identity is new. That identity is in everything that is signed. No root, lane or receipt of the
old accord can therefore be contradicted or reused, and that needs no knowledge of what was lost. An old receipt does not verify under the successor, so it cannot become a finding.

The office and the operator each sign both identities, with the last epoch and root that the office accepted. The result is stored in the successor's `accord.toml`,
and its replicas record a `history-lost` finding. It cannot be used for a second loss, since it names the accord that it ends. The office's command signs
only while a replica reports the loss, and its host refuses the result if the office has accepted a later epoch in the meantime.

The price is that epochs of the old accord that had no verdict never get one, and that its bundles can no longer be exported.

## Old copies

A majority restored from backups looks sound. Only somebody else's memory can show otherwise, and the office already keeps the last seal that it accepted.
It used to refuse to draw for a second history, but the replicas published that history and went on serving.

Now the office shows that seal to every replica four times a second. A replica whose ledger lacks it writes one key, which stops all the replicas for good.
The seal must have a replica's signature, so the office cannot do this on its own word. A replica that has just started cosigns nothing until the office has reminded it,
or for two seconds. We considered waiting without a limit. That would make every restart depend on the office, and an office that is down would then stop service.

## Limits

- Old copies are caught only if the office is running, has its own disk, and accepted an epoch that the copies lack. If it is away, the replicas can publish a second root,
  and stop when it returns. Until the office is heard, which takes a fraction of a second, restored replicas answer from their old state, and taps may serve.
- A file that is cut short, or has a blank sector, or damage in the lanes' very last frame, counts as an old copy. So does a second genesis.
- A damaged blob does not make a disk count as lost. If its other copies are lost too, reading it fails, but the replicas go on.
- A receipt of the old accord reads as `invalid` under the successor.
