# Bugs

One entry for each bug that a check has found: how it showed, its cause, its fix and what that cost, and its test.

## Open, in whole or in part

These are among [the known issues](../../docs/known-issues.md).

- [An epoch that is audited late cannot be followed up](late-audit-has-no-follow-ups.md)
- [Under overload or a flood, other clients timed out or were kept out (open in part)](overload-times-out.md)
- [Gateways swing around the ring when two vaults are saturated](gateways-swing-around-the-ring.md)
- [Readings wait for seconds behind votes (open in part)](readings-wait-behind-votes.md)

## Not bugs, but limits

- [A restarted vault was ready, and then briefly catching up again](ready-vault-catches-up-again.md)
- [A client can crash an engine after every restart](client-keeps-an-engine-down.md)
- [A few requests from anybody make the answers claim hold](few-requests-pass-for-customers.md)
- [An accord with more samples than its machines can open stops the service](overloaded-audit-stops-service.md)
- [A server that is wrong only where no check looks gives mismatches](server-wrong-between-checks.md)

## Fixed, or not reproduced

- [Each amendment cost in proportion to all before it](amendments-got-ever-dearer.md)
- [The office's archive repeated every amendment in every bundle](archive-repeats-every-amendment.md)
Each is listed under the mechanism that bred it. The grouping is model-labelled.

### Amendments, keys, moves and retirements

- [A site that was restored from before a fetched amendment stopped sealing (open in part)](restore-loses-a-fetched-amendment.md)
- [A tap's key convicted the operator, though it was withdrawn before the seal](withdrawn-key-convicts-by-misses.md)
- [A withdrawal excused the follow-ups of level 1, and the checkers got the blame](withdrawal-excuses-too-much.md)
- [A restored site forgets a withdrawal that a replaced key signed](restored-site-forgets-a-withdrawal.md)
- [Replaced keys could stop the replicas for good](replaced-keys-stop-the-replicas.md)
- [A gateway or a vault that restarted could work with a retired key for a second](lagging-proof-revives-a-retired-key.md)
- [Gateways and vaults went on working for a withdrawn tap key](site-never-hears-of-a-withdrawal.md)
- [A refilled replica gave samples to a withdrawn checker](refilled-replica-serves-a-withdrawn-checker.md)
- [Dead keys could still withdraw a tap, reply and give opinions](dead-keys-sign-passed-on-statements.md)
- [A withdrawn replica's key could read everything once another replica was down](withdrawn-replica-reads-again.md)
- [Anybody could use up the office's cases by sending one reply again](resent-reply-uses-up-the-cases.md)
- [The worker for GPUs took anybody's work](gpu-worker-takes-anybodys-work.md)
- [One checker that was down at an update took the model out of service](absent-checker-stops-a-model.md)
- [An office that was cut off served an old `/accord.toml`](accord-file-served-stale.md)
- [A damaged `amended.toml` was never mended](damaged-amendments-never-mended.md)
- [Adding vaults between the others stopped every link](added-vaults-stop-service.md)
- [An amendment of `probe` made an earlier period compliant](amended-probe-rate.md)
- [A mistyped epoch could hold up all later amendments](amendment-put-off-for-ages.md)
- [Large amendments stopped healthy links](amendments-stop-a-link.md)
- [Three kinds of amendment stopped or throttled the links after "Nothing stops"](amendments-stopped-the-links-unsaid.md)
- [Replaced keys alone made a bundle that read `ALL MATCH`](bundle-omits-amendments.md)
- [`tapseal challenges` panicked, or printed wrong rows, after `samples` was amended](challenges-after-amendment.md)
- [A checker that lacked the new opening key said that it was ready](checker-without-the-opening-key-is-ready.md)
- [The guide told checkers to stop their old server too soon](checkers-told-to-stop-too-soon.md)
- [Commands went on with a key that had been retired or replaced](commands-kept-a-key-that-was-gone.md)
- [A change of a tap's key voided true complaints](complaint-refused-after-rekey.md)
- [An office that was cut off called true receipts invalid](cut-off-office-calls-receipt-invalid.md)
- [`enact` took out a replica that the others needed, and then hid that it had](enact-lost-the-majority.md)
- [After an amendment shortened `probe`, checkers slept on](faster-probes-begin-late.md)
- [An amendment to faster probes left an honest operator unconfirmed](faster-probes-blame-an-old-wait.md)
- [`verify` called a true finding unsound under the accord as it was signed](finding-unsound-after-amendment.md)
- [One vault with other terms made every gateway unready, even after it had stopped](foreign-vault-makes-gateways-unready.md)
- [For a forged bundle, `verify` said that the ledger never took a true amendment](forged-bundle-blames-the-ledger.md)
- [A tap committed frames that only vaults which had been moved away held](frames-confirmed-by-moved-vaults.md)
- [`fsck` called a sound folder damaged after a tap's key was replaced](fsck-ignores-saved-amendments.md)
- [An amendment that lowered the volume from a far epoch throttled the links at once](future-volume-throttles-now.md)
- [Taps sent requests to a gateway that lacked over 1,024 profiles](gateway-lacks-many-profiles.md)
- [A tap could give the replicas a head that no seal may have](head-by-a-replaced-key.md)
- [Making keys could not be run again, and `fsck` skipped a checker's openings](interrupted-keys-cannot-be-made-again.md)
- [A refund could outweigh its charge](refund-outweighs-its-charge.md)
- [The operator was told of a gap that was explained, and not of a tap that stood still](operator-told-the-wrong-thing.md)
- [`--out` changed a file's owner, and failed on a long name](out-changes-the-owner.md)
- [`keys withdraw` withdrew a tap's new key, and not the stolen one](withdrawal-took-the-new-key.md)
- [`loss resume` could not always be run again, and a failed `--out` spoilt the earlier file](loss-resume-could-not-be-repeated.md)
- [A zeroed journal went unnoticed after a crash within a snapshot](zeroed-journal-within-a-snapshot.md)
- [`status` called the ledger well while no epoch could be sealed](status-hid-the-wait-for-a-seal.md)
- [Nodes would not pass on a large amendment that an older ledger had taken](large-old-amendment-not-passed-on.md)
- [A lying replica could keep withdrawn weights in service](liar-keeps-withdrawn-weights.md)
- [One party could hold two checkers under look-alike names](look-alike-names-in-other-alphabets.md)
- [Two checkers' lost key files ended all verdicts, although the third had the key](lost-checker-keys-end-verdicts.md)
- [A lost key of the office or the operator ends all amendments, and must](lost-signing-key-ends-amendments.md)
- [A link passed a ceiling that an amendment had lowered](lowered-ceiling-passed.md)
- [With many new profiles, models were refused after their terms had begun](many-profiles-attested-late.md)
- [With many profiles, most were never attested](many-profiles-get-no-slots.md)
- [A checker that had missed a shorter receipt window reported a bypass](missed-window-makes-a-bypass.md)
- [A moved node ran twice if its old host could bind any address](moved-node-ran-twice-with-nonlocal-bind.md)
- [A moved tap was restarted on its old host, and the two ended each other's lanes](moved-node-restarted-on-old-host.md)
- [A moved office ran on at its old host](moved-office-runs-on.md)
- [A moved tap went on opening lanes while it drained](moved-tap-drained-against-its-successor.md)
- [A new key file missed a rotation, and `keys keep` misfiled the opening key](new-key-files-lacked-their-secrets.md)
- [With every tap gone, no amendment could bring one back](no-amendment-without-a-tap.md)
- [Gateways did no idle work after an amendment declared a capacity](no-idle-work-after-amendment.md)
- [An office or a replayer that knew no current address waited for a person](nobody-calls-a-stranded-node.md)
- [The limit of 90 days could refuse every amendment](notice-limit-refused-every-amendment.md)
- [An office that had never moved exited for good when its proxy got a new address](office-exits-behind-a-new-proxy.md)
- [An office key that lacked the old draw key passed every check, and stopped the draws](office-key-lacked-the-old-draw-key.md)
- [A tap that had been paused served a withdrawn model](paused-tap-served-a-withdrawn-model.md)
- [Gateways' frames and checkers' readiness went by terms that did not apply yet](pending-terms-in-frames-and-keys.md)
- [While an update was pending, checkers that could not replay the present weights were ready](pending-update-hides-a-dead-engine.md)
- [A retired tap that was listed again got no lane until that amendment's epoch](relisted-tap-gets-no-lane.md)
- [Running programs took a tap for retired after it had been listed again](relisted-tap-needs-the-console.md)
- [A renewal dropped a working certificate for a broken chain](renewal-took-a-broken-chain.md)
- [A replaced checker's key got the new opening key](replaced-checker-key-got-the-new-opening-key.md)
- [An office's replaced key could keep the office from following up](replaced-key-crowds-out-orders.md)
- [One lying replica with a tap's replaced key convicted the operator](replaced-key-frames-the-operator.md)
- [Clients passed new answers under a tap's key that had been replaced](replaced-key-passes-for-new-answers.md)
- [Either party could keep a replica's or a checker's stolen key at work](either-party-keeps-a-stolen-key.md)
- [A lying replica with the office's replaced key could give the checkers a false roster](replaced-key-gives-a-false-roster.md)
- [Terms that were not yet in force were used in five more places](pending-terms-in-five-more-places.md)
- [A replaced key still signed dossiers for the office](replaced-key-signs-dossiers.md)
- [A roster took a new key that its party did not hold](roster-takes-a-key-that-nobody-holds.md)
- [A replica that was replaced stopped before the others had the amendment](replaced-replica-took-its-amendment-with-it.md)
- [Once a vault had been retired, a replica on an empty disk could not start](replica-panics-after-a-retired-vault.md)
- [After an amendment had retired every tap, a gateway or a vault that restarted stopped the old links](restart-admits-no-retiring-tap.md)
- [A tap that restarted before a change of its gateways had begun dropped the old ones](restarted-tap-forgets-its-gateways.md)
- [`keys retention add` from an old copy of the key folder destroyed the key in use](retention-add-from-old-key-files.md)
- [Rotating the retention key overlooked a retiring gateway, and deleted the key that it used](retention-drop-forgets-a-retiring-gateway.md)
- [`keys retention` handed out a signing key that an amendment had replaced](retention-hands-out-a-replaced-key.md)
- [A retired office exported a dossier that was unsound](retired-office-exports-unsound.md)
- [A retired office kept a draw key that was still in force](retired-office-kept-the-draw-key.md)
- [Under Helm, a retired vault blocked its role's upgrades and drains](retired-pod-blocks-upgrades.md)
- [A dead vault that had been replaced kept lost samples from being given up](retired-vault-holds-up-a-miss.md)
- [While a retired vault stayed, links that restarted often were down until the epoch ended](retired-vault-keeps-a-link-down.md)
- [Retired vaults left with the only shards, after an amendment shortened the epoch](retired-vaults-leave-too-soon.md)
- [Programs could pass made-up answers under a retired tap's key for as long as they ran](retirement-goes-unheard.md)
- [A running client never heard that a key was replaced](running-client-keeps-a-replaced-key.md)
- [Retiring a vault fired `TapsealDataAtRisk`](retiring-vault-paged-data-at-risk.md)
- [A half-delivered claim to a lane, and a new key, made true receipts `missing`](rival-claim-by-a-replaced-key.md)
- [A replaced key's claim on one replica kept a tap from its lane while another was down](stale-claim-and-a-dead-replica.md)
- [An old file of terms brought replaced keys back](stale-terms-brought-keys-back.md)
- [A tap and a checker's replayers were stranded by changes of address](stranded-by-a-change-of-address.md)
- [Nodes went by terms that were not yet in force](terms-not-yet-in-force.md)
- [A proposal could reorder models unseen, and the stated cap on samples was too low](terms-shown-incompletely.md)
- [An amendment could apply before a real model's engines had been checked](too-little-time-to-attest.md)
- [An amendment that the ledger never took could crash a replica at every start](undecided-amendment-crashes-a-replica.md)
- [A link read as not recording for good once its next lane was claimed and not used](unused-claim-stops-recording.md)
- [A vault that lacked the retention key in use said that it was ready](vault-ready-without-the-key.md)
- [A wiped office called true receipts invalid until it reached a replica](wiped-office-calls-receipt-invalid.md)
- [A withdrawn tap key could still convict, and a restore brought it back](withdrawn-key-still-convicts.md)
- [Outside witnesses stopped signing when the office's key was replaced](witness-after-a-new-office-key.md)
- [One wrong paste for the draw key ended the accord](wrong-draw-key-ended-the-accord.md)

### Old, empty or unmounted disks

- [Replicas that restarted after a slow spell took the epoch for younger than it was](restart-forgets-the-epochs-age.md)
- [Serving during a cold start's wait lost answers, hid training and stopped links](serving-in-a-wait.md)
- [A restore undid a root, a bundle, a roster or a withdrawal that had been shown](shown-facts-lost-in-a-restore.md)
- [A late replica's records turned a loss into concealment](late-replica-turns-a-loss-into-concealment.md)
- [Two lost disks were called a second genesis](two-lost-disks-called-a-second-genesis.md)
- [Empty disks reported records as lost](empty-disks-report-lost-records.md)
- [The remedy for a wait was refused, or did not help](remedy-for-a-wait-is-refused.md)
- [A forgotten dated lane kept a link down for ever](forgotten-dated-lane.md)
- [A large draw could not be fetched, and made the epochs behind it late](large-draw-stops-the-audit.md)
- [Replicas that were restored with their memory closed a stopped tap's lane](reverted-replicas-close-a-lane.md)
- [An amendment that old copies lacked kept a later seal from stopping them](amendment-hides-old-copies.md)
- [Behind a bind mount, vaults ran without their disk and lost what they confirmed](bind-mount-hides-a-missing-disk.md)
- [Under Helm, taps and checkers forgot at each upgrade what they must remember](chart-wipes-taps-and-checkers.md)
- [Replacing disks one at a time made the replicas forget that their history was in doubt](cold-start-forgotten.md)
- [After a cold start, three dead vaults stopped the audit for a day](cold-start-needs-seven-vaults.md)
- [A copy under the mount point passed for the disk](copy-under-the-mount-point.md)
- [One lagging replica made a tap say that the replicas' disks had gone back](lagging-replica-called-a-rollback.md)
- [A receipt from a lost lane looked like concealment](lane-number-used-again.md)
- [After a quiet spell, vaults whose disk came late lost what they had confirmed](late-disk-after-a-quiet-spell.md)
- [Vaults that started before their disk was mounted confirmed answers, and lost them](late-disk-loses-new-answers.md)
- [A late sync spoiled a clean stop](late-sync-spoils-a-clean-stop.md)
- [With every vault's and gateway's disk gone and the tap restarted, `status` did not know of the loss](loss-of-every-operators-disk-unreported.md)
- [A disk that was lost at the upgrade rewrote the past](lost-disk-rewrites-the-past.md)
- [One missing receipt made every later one a bypass](missing-receipt-never-forgotten.md)
- [Before the first seal, the office's word did not count at a cold start](office-cannot-vouch-in-first-epoch.md)
- [Replicas on old copies can publish second roots before the vaults are heard](old-copies-known-only-to-vaults.md)
- [The runbook's remedy for lost data lost what had been confirmed meanwhile](old-disks-lose-newer-data.md)
- [With one replica of four dead, a crash of another stopped everything](one-dead-and-one-crashed.md)
- [After a cold start, one rack's word was enough for a seal](one-rack-ends-the-wait-for-vaults.md)
- [After every disk of the inspection is restored, a pruned epoch was drawn again and missed](pruned-epoch-drawn-again.md)
- [With read-only keys, vaults ran on a bare mount point](read-only-keys-hid-a-missing-disk.md)
- [Replicas left committed records under a mount](records-left-under-a-mount.md)
- [A running register never filled its emptied folder again](register-misses-its-emptied-folder.md)
- [A replica whose disk had been away overwrote it when it came back](replica-overwrites-returning-disk.md)
- [Two replicas that are restored with their memory can lose committed records](replica-restored-with-its-memory.md)
- [A replica started on a copy of another's folder](replica-starts-on-a-peers-folder.md)
- [Replicas on old copies lost confirmed answers and published second roots](replicas-on-old-copies.md)
- [After one restart of everything, no forged receipt convicted until the tap had a new key](restart-ends-conviction-by-receipt.md)
- [A restarted vault confirmed nothing until it had rebuilt its whole backlog](restarted-vault-withheld-while-rebuilding.md)
- [A restore reversed the verdicts of an unsettled epoch](restore-reverses-verdicts.md)
- [Restored replicas lost confirmed records](restored-replicas-lose-records.md)
- [A tap that was paused across a restore stopped for good](paused-tap-stops-after-a-restore.md)
- [A site that was restored from a backup got a clean dossier](restored-site-gets-a-clean-dossier.md)
- [A lying replica could hide a second genesis](liar-hides-a-second-genesis.md)
- [A lying replica could hide a second genesis that only vaults remembered](liar-hides-a-second-genesis-from-vaults.md)
- [Restoring every replica and tap by two seconds lost records, and still passed](short-restore-passes.md)
- [A record that no client had got was reported as lost](unreleased-record-called-lost.md)
- [A lane that had been sent again whole was reported as lost](restart-forgets-a-resent-lane.md)
- [A restored tap was convicted of a fork, if the proof came before its explanation](fork-dated-before-the-second-claim.md)
- [A restore lost an order, a note or an exhibit that had just been confirmed](restore-loses-confirmed-facts.md)
- [Three replicas on copies of their last seconds decided a slot again](three-old-copies-decide-again.md)
- [After a power cut, one dead replica kept every link down](power-cut-with-a-dead-replica.md)
- [A restore ended the accord if the one current replica started late](late-fourth-replica-ends-the-accord.md)
- [Three restored replicas lost what they served without the fourth](three-restored-replicas-lose-what-they-serve.md)
- [Two wrong clocks lost what three restored replicas served](wrong-clocks-lose-a-dated-lane.md)
- [A vault on an old disk reported a loss of what was rightly pruned](old-recipe-gives-a-false-loss.md)
- [A tap took forgotten seals for lies](tap-takes-forgotten-seals-for-lies.md)
- [Losing format 3's proposals in an upgrade stopped the audit for good](lost-proposals-stop-the-audit.md)
- [A second genesis silently lost committed records](second-genesis-loses-records.md)
- [A second genesis stopped the original disks for good](second-genesis-stops-the-originals.md)
- [An epoch got a second root although somebody remembered the first](second-root-beside-cut-off-checkers.md)
- [An epoch got a second root while the only node that knew the first was away](second-root-that-only-the-absent-knew.md)
- [A restore lost the records of a lane that followed an unused one](lane-after-an-unused-one-is-lost.md)
- [A checker on an empty disk let a restore erase verdicts](emptied-checker-ends-the-wait-for-copies.md)
- [One awaited receipt kept all the others from their proofs](one-awaited-receipt-fails-the-lookup.md)
- [An epoch got a second root though a node remembered the first](second-root-though-a-node-remembers.md)
- [A power cut could take a vault's note of what it had pruned](settled-note-lost-in-a-power-cut.md)
- [Vaults and replicas confirmed writes while a folder was unmounted under them](shards-folder-unmounted.md)
- [After a power cut, vaults without their disks went on confirming writes](stand-in-disks-after-a-power-cut.md)
- [Storage that was away for twenty seconds under running vaults gave final misses](storage-away-for-a-while.md)
- [Two lost disks lost confirmed text while `status` said three, and ruined later answers too](two-disks-lost-while-status-says-three.md)
- [A folder that could not be listed was not migrated, and a folder that was set aside was not synced](unlisted-folder-was-not-migrated.md)
- [Three more ways in which an unmounted disk gave a vault final misses](unmounted-disk-three-ways.md)
- [Epochs that were never settled got second roots from old copies, unnoticed](unsettled-epochs-get-second-roots.md)
- [Vaults said that confirmed data was lost when none was](vault-false-loss-alarm.md)
- [Vaults said that all was well after confirmed text was gone](vault-loss-unreported.md)
- [A vault started on a copy of another vault's folder](vault-starts-on-a-peers-folder.md)
- [A vault did not notice that its folder had been swapped for another of its own](vaults-folder-swapped.md)
- [Checkers that had lost their disks vouched for replicas on old copies](wiped-checkers-vouch-for-old-copies.md)
- [An outside witness could block an accord's first seal](witness-blocks-the-first-seal.md)
- [Running vaults confirmed writes on bare mount points](writes-on-a-bare-mount-point.md)

### Losses and successor accords

- [A successor's first state belonged to root, and its replicas could not start](genesis-belonged-to-root.md)
- [An office that was behind ended the accord too early](loss-declared-by-an-office-that-is-behind.md)
- [`loss declare` with a wrong folder signed that the office had accepted nothing](loss-declared-from-a-wrong-folder.md)
- [`tapseal loss` migrated the office's folder](loss-migrated-the-office.md)
- [After any amendment, `loss resume` failed on the hosts that had lost their disks](loss-resume-after-an-amendment.md)
- [`loss resume` with a wrong `--data` claimed success, and could not be run again](loss-resume-in-a-wrong-folder.md)
- [After a declared loss, the lost period was called compliant](lost-period-compliant.md)
- [An office that was once started with a wrong accord forgot its last accepted root](office-forgets-last-root.md)
- [Offline, true lines from before or after a successor accord read `invalid`](other-accords-lines-invalid-offline.md)
- [True receipts read `invalid` after a successor accord](receipt-invalid-after-successor.md)
- [A successor applies amendments that were not yet in force](successor-applies-later-amendments.md)
- [`loss resume` gave the new folders to root, and took nodes off their disks](successor-folders-lose-owner-and-disk.md)
- [A successor accord forgot a proven violation](successor-forgot-a-violation.md)
- [A successor's findings overwrote the saved proof of its predecessor's](successor-overwrites-saved-findings.md)
- [A successor was in every earlier period of the roster](successor-spoils-earlier-periods.md)
- [An exporter could leave a successor's loss out](successors-loss-can-be-stripped.md)
- [With no console, true receipts could read `invalid`](true-receipts-invalid-offline.md)
- [Nodes of an accord and of its successor worked together](two-accords-work-together.md)
- [With two replicas' hosts lost, no loss could be declared](two-replica-hosts-lost.md)
- [Under a successor accord, new violations were posted under the ids of old ones](webhook-reuses-ids.md)

### Damaged or unsynced files

- [`fsck` took damage for a torn write](fsck-takes-damage-for-a-torn-write.md)
- [A backup of a chapter was ignored after one late report](backup-of-a-chapter-ignored.md)
- [A bad sector kept a replica from starting until somebody emptied its folder](bad-sector-needs-a-person.md)
- [Bundles were moved before the note of where they went was durable](blobs-go-before-the-note.md)
- [A slow history disk held up every change of a replica's store](chapter-read-under-the-stores-lock.md)
- [A copy that was under way undid the order to copy everything again](copy-undoes-copying-again.md)
- [Damage to a replica's files passed for a crash](damage-passes-for-a-crash.md)
- [One damaged chapter cost three running replicas their majority](damaged-chapter-stops-the-majority.md)
- [One changed bit kept a vault from ever saving another seal](damaged-seal-never-replaced.md)
- [One damaged timesheet put a violation into a clean period](damaged-timesheet-moves-a-violation.md)
- [A damaged token file stopped the office](damaged-token-stops-the-office.md)
- [A vault on damaged files said that it was ready, and confirmed text was then lost](damaged-vault-says-ready.md)
- [`fsck` passed a killed vault without its shards, and misjudged other roles' folders](fsck-misjudged-folders.md)
- [`fsck` passed a vault whose files of shards were all gone](fsck-passes-vault-without-files.md)
- [`fsck` passed files that read as zeros](fsck-passes-zeroed-files.md)
- [A vault kept the index of a file that was gone](index-outlived-its-file.md)
- [A lying replica could name a lost chapter's file](liar-names-a-lost-chapter.md)
- [An old epoch that every replica had lost kept out every empty replica](lost-epoch-keeps-replicas-out.md)
- [A lost epoch that was mended still hid where its lanes had ended](mended-epoch-forgets-its-lanes.md)
- [`status` never showed a damaged file at the office](office-damage-unseen.md)
- [Storage that misread for a moment made a replica destroy sound files](passing-misread-destroys-files.md)
- [A chapter counted as filled after a failed sync](read-back-taken-for-a-sync.md)
- [Read errors that passed were reported as lost evidence](read-errors-called-lost-evidence.md)
- [Read errors that passed lost a saved probe report](read-errors-drop-an-old-report.md)
- [The register forgot a violation after one failed read](register-takes-a-failed-read-for-empty.md)
- [Rival bundles were kept for ever](rival-bundles-kept.md)
- [One slow replica kept a lost chapter from ever being mended](slow-replica-stops-mending.md)
- [Three files were not synced as they should be](three-files-not-synced.md)
- [A bundle in the archive that could not be read was never written again](unreadable-archive-file-stays.md)
- [The check of answers refused some that fit](unreadable-pattern-refuses-a-fitting-answer.md)
- [A vault deleted an intact file that read as zeros at its start](vault-file-reads-as-zeros.md)

### Measuring time, and assigning blame

- [A tap that had stood still blamed its gateways](paused-tap-blames-its-gateways.md)
- [A busy tap accused the operator of signalling](busy-tap-finds-signalling.md)
- [A link's time without a gateway counted only if requests came](unserved-time-needs-requests.md)
- [Vaults that clients had filled were charged as an outage](clients-fill-vaults-and-operator-is-charged.md)
- [A lying replica could move an epoch's time into the next](backdated-seal-moves-an-epoch.md)
- [The checkers were blamed when the replicas could save no votes](checkers-charged-for-ledger.md)
- [The checkers were blamed for openings that the replicas had lost](checkers-charged-for-lost-openings.md)
- [After the replicas' clocks jumped, a past period was charged with its neighbour's violation](clock-jump-charges-a-neighbour.md)
- [A jump of every replica's clock counted as an outage](clock-jump-is-an-outage.md)
- [An outage vanished if the clocks went back during it](clocks-go-back-during-an-outage.md)
- [Two wall clocks that lost time during an outage hid it](clocks-set-back.md)
- [One tap's crash loop put the misses off for ever](crash-loop-puts-misses-off.md)
- [After a crash loop, a checker could report no bypass](crash-loop-silences-a-checker.md)
- [One late seal gave an honest operator `unexplained-compute`](epoch-counted-too-long.md)
- [A lying replica could make one sighting spoil every later epoch](false-ages-make-a-sighting-last.md)
- [A clock that was a few seconds fast cut the start off `--last`](fast-clock-shortens-the-last-period.md)
- [Ledger time went back if a watch closed before the clock had read it](final-watch-erases-ledger-time.md)
- [A finding's date can move after it was listed](finding-date-moves.md)
- [A period passed once its finding of concealment was dated a moment earlier](finding-leaves-its-period.md)
- [A replica waited a minute for a backlog that was done](finished-backlog-awaited.md)
- [An epoch that had just been sealed counted the next one's first moments too](fresh-epoch-runs-on.md)
- [With two replicas measuring, a gap over the budget could give no finding](gap-budget-in-two-epochs.md)
- [The vaults could still be blamed for a hang of the replicas' disks](hang-charged-at-the-next-look.md)
- [A liar that held a seal up could make an honest operator look over budget](held-up-seal-moves-time.md)
- [Concealment was not listed once timesheets had been held up for long](held-up-timesheets-hide-concealment.md)
- [Two lagging replicas of six called the office, the checkers or the inspection late](lagging-replicas-blame.md)
- [`--last` went by the reader's clock once there were many sites](last-goes-by-the-readers-clock.md)
- [Checkers that heard late of two seals left coverage unconfirmed](late-checkers-look-like-lost-time.md)
- [After a late seal, a period lacked an epoch that overlapped it](late-seal-cuts-a-period.md)
- [Checkers that heard of a seal late were taken to be absent](late-seals-look-like-absent-checkers.md)
- [Ledger time went back after a loss of disks, and an outage read as compliant](ledger-time-goes-back.md)
- [Taps went on serving while ledger time stood still, so no deadline ran](ledger-time-stops.md)
- [Later faults moved a period's mismatches out of it](mismatch-slides.md)
- [A request in a lane's first moments was counted as the operator's refusal](new-lane-charges-the-operator.md)
- [With the office's clock fast, the console said that healthy checkers' votes were overdue](offices-clock-makes-votes-overdue.md)
- [One outage was three findings, with three lengths](one-outage-three-findings.md)
- [One replica could carry a sighting into every later epoch](one-replica-keeps-a-sighting-alive.md)
- [With wrong clocks, a period's standing named an outage and left out a bypass](outage-hid-odd-probes.md)
- [The console said "may be training" of a known outage](outage-looks-like-training.md)
- [An outage could vanish between two epochs](outage-lost-between-epochs.md)
- [An outage of every tap can take a finding of unexplained compute off the list](outage-withdraws-a-compute-finding.md)
- [Two paused replicas of six could still make a false finding of seal-overdue](paused-replicas-bear-out-their-own-delay.md)
- [A wrong clock on the reader's machine moved a period that was given by its dates](readers-clock-moves-a-period.md)
- [Replaced replica keys could fix new timesheets, and add dates](replaced-keys-in-old-slots.md)
- [Replicas that restarted in turn understated gaps and missed delays](restarts-hide-delays.md)
- [Replicas that restart before a lane is fenced understated its gap](restarts-shorten-unfenced-gaps.md)
- [Two paused replicas of six made a false finding of seal-overdue](seal-seen-late.md)
- [A second suspension of the replicas within a minute counted as recorded time](second-suspension-hidden.md)
- [Two clocks that were set back hid an outage beside a seal](set-back-clocks-hide-an-outage-at-a-seal.md)
- [With short epochs, a brief stall at a seal gives a finding of unexplained compute](stall-at-a-seal-looks-like-training.md)
- [An outage of every tap still gave findings of unexplained compute if it spanned a seal](taps-outage-across-a-seal.md)
- [An outage of every tap gave the operator a finding of unexplained compute](taps-outage-looks-like-training.md)
- [Pauses and restarts of replicas moved the past, and lengthened gaps](timeline-drifts.md)
- [One crash with many streams gave a finding](true-crash-gives-a-finding.md)
- [Two clocks that stepped forwards invented an outage and training](two-clock-steps.md)
- [Concealment with no certified date could move between past periods](undated-concealment-moves.md)
- [Epochs with no date fell in every period](undated-epochs-accuse-a-clean-period.md)
- [An upgrade certified old epochs' timesheets a few a second](upgrade-certifies-slowly.md)
- [`tapseal verify` printed OVER BUDGET because of wrong clocks](verify-over-budget-by-a-clock.md)
- [A watch with an absurd time made its replica panic](watch-from-the-end-of-time.md)
- [Replicas that were wiped in turn forgot the open epoch's age](wiped-replicas-stretch-the-epoch.md)

### Probes and coverage

- [Retries showed the checkers' API keys](retries-show-the-checkers-keys.md)
- [The bulletin told the operator what the probes had found](bulletin-follows-the-probes.md)
- [A tap's totals excused a front's refusals, and not its own](refusals-judged-by-totals.md)
- [A link passed under a key that could never have convicted it](link-passes-under-an-unconfirmed-key.md)
- [An answer that began after its tap had stopped was excused if it broke off at once](answer-begun-in-a-gap-excused.md)
- [A period held although probes' answers began and broke off in it](break-counted-too-early.md)
- [A bypass that paused behind a valid receipt was compliant](bypass-behind-a-receipt.md)
- [A bypass was forgotten if its link was retired or moved before the probes ended](bypass-forgotten-on-retirement.md)
- [A bypass was missing from its own period](bypass-misses-its-period.md)
- [A bypass in a framing that Go refuses was compliant](bypass-that-go-cannot-decode.md)
- [Coverage held although no checker had run for most of two epochs](checkers-away.md)
- [A crash during a failover left coverage unconfirmed](crash-during-a-failover.md)
- [A checker that was cut off during a gap made its own probes pass for customers](cut-off-checker-passes-for-customers.md)
- [A failover was called concealment if checkers lacked the roster](failover-without-a-roster.md)
- [One fault during probes that outlasted the gap budget left coverage unconfirmed](fault-ends-very-long-probes.md)
- [A forged receipt passed the probes if no complaint could be made of it](forged-receipt-for-lane-zero.md)
- [A front could tell probes from customers](front-picks-out-probes.md)
- [A front could tell probes from curl](front-picks-out-curl.md)
- [A gateway's crashes left an honest operator's coverage unconfirmed](gateway-crashes-break-probes.md)
- [A link that answers few streamed probes could keep its coverage](held-probes-never-count.md)
- [A bypass that held its streams open was compliant](held-streams-hide-bypass.md)
- [A tap that hung during streamed probes left coverage unconfirmed](hung-tap-breaks-young-probes.md)
- [A bypass whose answers ended oddly was called an outage](odd-ending-hides-bypass.md)
- [One crash of a gateway left coverage unconfirmed for good](one-crash-breaks-many-probes.md)
- [One false probe kept a later crash unexplained, and nothing named the checker](one-false-probe.md)
- [One fault during slow probes left coverage unconfirmed](one-fault-breaks-slow-probes.md)
- [A past period held while its probes were still waiting](period-holds-while-a-probe-waits.md)
- [A probe that was answered at once was reported as waiting](prompt-probe-reported-as-waiting.md)
- [A probe waited ten minutes on an old connection to a closed link](probe-hangs-on-an-old-connection.md)
- [A bypass with a copy of a tap's key went unseen if its receipts named a forgotten record](probes-accept-expired-receipts.md)
- [A link that dropped most streamed probes every nine seconds kept its coverage](probes-dropped-in-short-bursts.md)
- [The operator could have checkers send requests into their own networks](probes-follow-redirects.md)
- [A front could bypass every request with an image](probes-have-no-images.md)
- [A link that held every streamed probe until a gap kept coverage holding](probes-held-until-a-gap.md)
- [Probes misread streams with several choices or log-probabilities](probes-misread-new-streams.md)
- [Probes alone made a closed site serve after leaving](probes-serve-at-a-closed-site.md)
- [A link that refused one form of request kept probes from all the others](probes-stick-to-a-refused-form.md)
- [Probes read and retried unlike clients](probes-unlike-clients.md)
- [A link counted as proxied for ever](proxy-is-never-forgotten.md)
- [A link at its quota gave probes too few receipts](quota-crowds-probes-out.md)
- [Clients that kept a link at its quota left coverage unconfirmed](quota-refuses-probes.md)
- [The receipts of old streams had steady but slow readers cut off](receipts-cut-slow-readers.md)
- [A link that answered no probe could prove coverage for ever](refusals-alone-proved-coverage.md)
- [Refused probes accounted for customers' requests](refused-probes-cancel-customers.md)
- [A restarted checker counted a declared proxy's refusals as failures](restarted-checker-forgets-a-proxy.md)
- [A bypass that served only those who obeyed Retry-After was never probed](bypass-waits-for-retry-after.md)
- [An undeclared model could be sold openly at a link's address](undeclared-model-sold-by-name.md)
- [A made-up name in the list of models showed the checkers' API keys](list-of-models-was-a-trap.md)
- [A slow list of models hid an undeclared one](slow-list-hides-a-model.md)
- [No probe could have a field that the accord drops, or a query](probes-lack-dropped-fields.md)
- [A tap showed the operator which connection had been a probe](tap-shows-which-request-was-a-probe.md)
- [The operator could see when one checker was away](status-shows-an-absent-checker.md)
- [A proxy's key that had been removed still convicted, while any tap was off](removed-proxy-key-convicts.md)
- [Behind a declared proxy, most honest 429s counted as failed probes](refusals-misjudged-behind-a-proxy.md)
- [The probes' keys showed by coming faster](probes-speed-up-when-refused.md)
- [After one finding of a bypass, a later bypass of the same lane was compliant](second-bypass.md)
- [A checker's seventeenth restart silenced it for the epoch](seventeenth-restart-silences-a-checker.md)
- [A crash behind a proxy with default settings looked like a bypass](silent-proxy-and-a-crash.md)
- [A bypass that one checker saw was called an outage if its answer was slow](slow-bypass.md)
- [An honest model that was slow left coverage unconfirmed](slow-model-fails-probes.md)
- [A stream that had been behind could stall with no receipt for its text](spared-stream-stalls-unreceipted.md)
- [A probe hung up on a padded answer after 20 s, and not 15](stalled-probe-hung-up-late.md)
- [A tap's crash during probes with long answers left coverage unconfirmed](tap-crash-breaks-long-probes.md)
- [A test wanted a period to pass that no probe had tested](test-of-a-short-period-lacked-probes.md)

### Claims, bounds and budgets

- [Old terms and profiles passed claims that they could not support](old-terms-pass.md)
- [A period whose start was chosen late showed a bound with 95% confidence](chosen-start-shows-a-sure-bound.md)
- [One answer that was larger than a link's quota left the answers claim unconfirmed](answer-larger-than-the-quota.md)
- ["At least 25% of the output" accused an operator whose share was 9%](at-least-counts-padding.md)
- [The 95% bound was false, at some look, in up to 40% of months](bound-false-under-repeated-looks.md)
- [The channels claim was green under a known attack](channels-green-under-attack.md)
- [One schema could keep a gateway's check of answers busy for ever](check-of-answers-is-unbounded.md)
- [The console and the command disagreed about compute](console-and-command-disagree.md)
- [A false answer that was drawn by credit left the answers claim holding](credit-mismatch.md)
- [A dossier could stop short of a violation, and verify as compliant](dossier-shorter-than-its-period.md)
- [An operator could have its budgets afresh every four seconds](early-seals-reset-budgets.md)
- [Too few samples gave an honest operator findings of unexplained compute](few-samples-look-like-training.md)
- [An accord with no capacity got a finding of unexplained compute](finding-of-compute-with-no-capacity.md)
- [Training in the first epoch gave no finding](first-epoch-has-no-account.md)
- [A crash with a full tap's prompts gave a finding](full-tap-exceeds-a-budget.md)
- [The banner stayed green after the accelerators were withdrawn](green-with-no-accelerators.md)
- [A returning replica could put an honest link over its budget for restarts](kept-lanes-closed-in-a-burst.md)
- [Under a schedule, one batch of embeddings counted as 21,847 waits](notes-padded-as-tokens.md)
- [One crash of a gateway could put an honest operator over a budget](one-crash-exceeds-a-budget.md)
- [A reading could lack the open epoch, and still pass for complete](open-epoch-left-out.md)
- [An epoch that was over a budget dropped out of later windows](overspent-epoch-leaves-the-window.md)
- [The banner stayed pale beside new trouble](pale-banner-hides-later-trouble.md)
- [An epoch with no traffic got the budget of a busy one](quiet-epoch-gets-a-busy-budget.md)
- [Five-minute epochs multiplied the budgets](short-epochs-multiply-budgets.md)
- [Each period had an hour's budgets anew](short-periods-renew-budgets.md)
- [A small site drew nothing by work](small-sites-draw-nothing-by-work.md)
- [The standing called verdicts overdue before the reveals were due](standing-ignores-longer-deadline.md)
- [The standing gave a share of a period that had hardly been inspected](standing-omits-its-period.md)
- [To a program, an operator whose compute was never checked looked like one that passed](unchecked-looks-like-passed.md)
- [A violation had only an upper bound](violation-has-only-an-upper-bound.md)
- [A violation could leave the roster with its site](violation-leaves-with-its-site.md)

### Accounting for compute

- [One client at a link's quota got an honest site findings of training](idle-work-waits-for-the-quota.md)
- [A dead gateway got a finding of training, though the guide excused it](dead-gateway-looks-like-training.md)
- [A tap's restart forgot that the office was late](restart-forgets-a-late-office.md)
- [Disks that other files filled gave findings of training](full-disks-look-like-training.md)
- [With no `request_width`, a busy site got a quiet site's budget](busy-site-gets-a-quiet-budget.md)
- [Seeded clients got an honest site graded over budget](seeded-clients-turn-an-honest-site-purple.md)
- [Two places did not allow for guesses at bands](bands-before-their-epoch.md)
- [A burst of training was averaged into a pass](burst-of-training-averages-out.md)
- [Clients can give an honest operator a finding of unexplained compute](clients-raise-unexplained-compute.md)
- [`standing` said `compliant` though training was not looked for](compliant-though-compute-is-unchecked.md)
- [A period's unexplained share was too low, at some look, in 19% of trials](compute-bound-false-under-repeated-looks.md)
- [The bound for "all the sites" left one out](compute-bound-omits-a-site.md)
- [The default price of a prompt could give a slow engine a finding](default-price-blamed-slow-engines.md)
- [With 50 samples an epoch, an honest operator never passed](few-samples-never-clear.md)
- [Raising the rate gave a finding in the epoch before](higher-rate-looks-like-training.md)
- [The plugin's `/idle` took no key](idle-takes-no-key.md)
- [Closing a site erased its covert training](leaving-erases-training.md)
- [Load gave a slow, honest engine a finding of unexplained compute](load-blamed-slow-engines.md)
- [Work of 150% of the declared capacity passed](more-work-than-capacity.md)
- [By default, one open request gave a whole site its busy budget](one-request-opens-the-whole-budget.md)
- [Training in epoch 1 passed if a request was open](open-request-hides-the-first-epoch.md)
- [One open stream made training look like an ordinary doubt](open-requests-hide-training.md)
- [DeepSeek's template let cached answers hide training](real-template-drops-the-line.md)
- [A drain, or nearly full vaults, gave findings of training](refusing-gateways-get-no-seeds.md)
- [Epochs shorter than a unit of idle work gave findings](short-epochs-look-like-training.md)
- [Short slow streams hid training on imitated accelerators](short-streams-hide-training.md)
- [`status` named an idle worker that was back, and never a frozen one](status-misreports-idle-workers.md)
- [`status` called a gateway well that could do no idle work](status-silent-on-idle-work.md)
- [Embeddings and many choices counted as neither earned nor unearned](tasks-left-unexplained.md)
- [`engine profile` passed templates that drop or refuse the nonce's line](template-drops-the-nonce.md)
- [Training averaged out while its timesheet was held up](uncertified-burst-averages-out.md)
- [Work that no sample could reach was missing from the bound](unseen-work-reads-as-none.md)
- [Unended answers counted twice while a draw was overdue](unended-answers-count-twice.md)
- [An upgrade erased findings of unexplained compute](upgrade-erases-compute-findings.md)
- [Vaults with no room gave findings of training](vaults-with-no-room-look-like-training.md)
- [Vaults that filled while a seal waited gave findings of training](waiting-seal-gave-findings-of-training.md)
- [`verify` did not say why `standing` may forgive an epoch](verify-and-standing-differ-on-a-stall.md)
- [`verify` exited with 0 for an epoch that was over its budget](verify-passes-over-budget.md)
- [A finished JSON answer was computed again, and could then fail](whole-json-is-computed-again.md)
- [A request on more than 16 accelerators gave findings of training](wide-request-looks-like-training.md)

### Lanes, facts and lying replicas

- [Stalls that were each shorter than `silence` fenced a tap's lane](short-stalls-fence-a-lane.md)
- [On slow disks a batch waited for four syncs, and requests were refused](batch-waits-for-four-syncs.md)
- [One checker could keep the replicas copying an old chapter](checker-keeps-a-chapter-changing.md)
- [A finding against a checker that signed two votes can vanish](checker-with-two-votes.md)
- [A complaint could convict an honest operator while its lane was kept open](complaint-convicts-on-a-kept-lane.md)
- [The console's findings could differ from those of the bundle that it named](count-differs-from-its-bundle.md)
- [After 2^32 changes, a replica's listings never ended](cursors-wrap.md)
- [A dossier's report took each bundle's hash on one replica's word](dossier-takes-one-replicas-hash.md)
- [The console's download lacked the report's SHA-256](download-is-a-stale-copy.md)
- [A replica with a full disk logged an honest one as a liar](full-replica-names-liar.md)
- [Under a heavy audit the replicas stopped answering](heavy-audit-stops-the-replicas.md)
- [A lane was closed before its tap could send its records again](kept-lanes-closed-too-soon.md)
- [A lane that was kept open counted in the wrong epochs](kept-lanes-count-in-the-wrong-epoch.md)
- [A dissent in late votes never reached the console](late-dissent.md)
- [With one of four replicas dead, a liar can end any lane](liar-and-dead-replica-end-a-lane.md)
- [A lying replica could make `standing` verify the whole history](liar-has-the-history-verified.md)
- [One lying replica could spoil an exported bundle](liar-spoils-export.md)
- [A liar's blobs of a later epoch stopped the links for good](liars-blobs-of-later-epochs.md)
- [A liar's false bundles stopped the links for good](false-bundles-fill-the-reserve.md)
- [One absent node, or the checkers' engines, stopped every link within 20 minutes](late-inspection-stops-the-links.md)
- [An absent office made every link refuse long prompts](absent-office-refuses-long-prompts.md)
- [A lying replica's false bundles stopped every link on nearly full disks](false-bundles-stop-the-links.md)
- [One client's long prompts filled the replicas, and stopped every link](long-prompts-fill-the-replicas.md)
- [With 150 taps, a link that restarted stayed down until the epoch ended](link-waits-for-the-epoch.md)
- [Orders could make a seal too large, and so stop all sealing](orders-overfill-a-seal.md)
- [In a backlog, the evidence of every epoch took two seconds](readers-waited-for-every-verdict.md)
- [Padding held a record back for longer than an exchange may last](record-held-beyond-max-age.md)
- [A claim that was refused could still use up a lane](refused-claim-wastes-a-lane.md)
- [One replica could run the others out of memory](replica-exhausts-replica.md)
- [After a late vote, no bundle on offer had the report's SHA-256](report-hash-after-late-vote.md)
- [An old epoch that was damaged on every replica was lost](rot-on-every-replica.md)
- [`export --saved` needed a majority after a restart](saved-export-needs-a-majority.md)
- [Without a majority of the replicas, a saved violation did not show](saved-violations-hidden-without-a-majority.md)
- [After one forged receipt, a later one left its period compliant](second-forgery-gives-no-finding.md)
- [One silent replica choked the lookups of receipts](silent-replica-chokes-lookups.md)
- [Slow replicas stopped the taps for good, and got more work](slow-replicas-stop-the-taps.md)
- [One spoiled signature could lose a released batch](spoiled-head-loses-a-batch.md)
- [`status` did not say whom the replicas wait for](status-hides-whom-replicas-await.md)
- [A stolen tap's key can stop its link, and frame the operator](stolen-taps-key.md)
- [A tap that stopped cleanly could lose the record of a padded answer](stopping-tap-loses-a-held-record.md)
- [Three sound replicas waited for a dead one](three-replicas-wait-for-a-dead-one.md)
- [Three sound replicas stayed down if every lane was fenced](three-replicas-wait-behind-fences.md)
- [`verify` called a true but unfinished bundle unsound](unfinished-bundle-called-unsound.md)
- [A lying replica could have the others archive a bundle with all its amendments](unpacked-bundle-archived.md)

### Raft

- [A lying replica could stop the audit for good, even once it was turned off](liar-stops-the-audit-for-good.md)
- [One cut link between two replicas made a tap refuse 40% of its requests](one-cut-link-stops-service.md)
- [Taps refused everything while the audit was slow but moving](slow-audit-stops-taps.md)
- [A slow leader kept trying to hand over to a replica that could not hear it](slow-leader-hands-over-to-a-deaf-peer.md)
- [One slow disk under Raft's leader halved the audit's pace](slow-leader-slows-the-audit.md)
- [With syncs of 0.3 s Raft kept no leader, and the audit all but stopped](slow-syncs-leave-raft-no-leader.md)
- [On slow disks, split votes could keep Raft without a leader for half a minute](split-votes-on-slow-disks.md)

### Trusting one tap's word

- [One tap's key could stop every link, or make the vaults prune early](far-permit-stops-every-link.md)
- [One tap's key could stop every link](one-tap-holds-the-replicas-loop.md)
- [One tap could stop a retiring link, and send a retiring vault away early](tap-ends-a-retirement-early.md)
- [One tap could keep the vaults from revealing, and so stop every link](tap-misleads-the-vaults.md)
- [One tap could make the vaults forget a sample, or lose a retention key](taps-word-drops-samples-and-keys.md)
- [A tap's bare word of a loss left coverage unconfirmed](taps-word-gives-a-finding.md)
- [One false reminder from a tap's key ended the accord](taps-word-ends-the-accord.md)

### Openings, votes and verdicts

- [Slow readings starved the votes](slow-readings-starved-the-votes.md)
- [Another stand-in's count of tokens matched](another-models-count-matched.md)
- [The office's archive lacked votes that missed their bundle](archive-lacks-late-votes.md)
- [After a long outage, the vaults flooded the taps and missed the oldest reveals](backlog-of-draws.md)
- [A cheat deleted an opening that every replica had lost](cheat-deletes-a-lost-opening.md)
- [A confirmed order could cease to bind its last seal](confirmed-order-ceased-to-bind.md)
- [After an outage, a follow-up was confirmed and never opened](confirmed-order-never-opened.md)
- [The deadline ran while honest vaults could not deliver](deadline-runs-without-vaults.md)
- [The text of a failed sample had one copy](failed-sample-has-one-copy.md)
- [A bundle lost an honest checker's first vote when all three differed](first-vote-dropped.md)
- [A flood with the vaults' keys put off their missed reveals](flood-puts-off-a-miss.md)
- [Follow-ups of a withdrawn model named no model](follow-ups-lose-their-model.md)
- [Full replicas stopped the service until the third checker returned](full-replicas-wait-for-third-checker.md)
- [After an outage of the replicas, a vault waited a whole deadline at one bad tap](grown-timeout.md)
- [A lazy checker passed on a real engine's embeddings and scores](guessable-trace-of-vectors.md)
- [A checker could skip replays of numbers, and of answers with little metadata](numbers-need-no-replay.md)
- [Clients got other embeddings and scores than the engine's](hidden-bits-change-numbers.md)
- [Counts of tokens got no verdict behind a router](counts-behind-a-router.md)
- [An upgrade got an honest checker named as lazy](upgrade-changes-a-trace.md)
- [A tap whose disk hung did not post its spare openings](hung-disk-withholds-spares.md)
- [Large openings jammed a slow link for good](large-openings-jam-a-slow-link.md)
- [A path that lost the vaults' large packets gave reveal-missed](large-packets-lost.md)
- [An operator that revealed late shortened the time for a replay](late-reveal-shortens-give-up.md)
- [A late vote was passed over while there was no majority](late-vote-passed-without-a-majority.md)
- [No export had a checker's late vote](late-votes-are-not-exported.md)
- [A checker could skip its replays while another was down](lazy-vote-beside-an-absent-checker.md)
- [A liar and a crash could leave a sound file with another verdict](liar-and-crash-show-two-verdicts.md)
- [A blob that was gone from every replica was never reported](lost-blob-unreported.md)
- [One epoch's lost openings kept every later challenge from its verdict](lost-openings-stop-later-verdicts.md)
- [Votes and reveals that a short rollback lost were never made again](lost-votes-never-cast-again.md)
- [Vaults kept matched text for good if its verdict came late](matched-samples-kept.md)
- [The page of a missed reveal also listed challenges that accuse nobody](missed-reveal-lists-unreplayed.md)
- [An earlier release's erasure left its follow-ups, unsaid](old-erasure-leaves-follow-ups.md)
- [One unreadable bundle stopped all automatic follow-ups](one-bundle-stops-all-follow-ups.md)
- [A reserve that expired during an order stopped the others](expiring-reserve-stops-the-order.md)
- [One liar could show two verdicts of a challenge that a checker had given up](one-liar-shows-two-verdicts.md)
- [The chunk that opens a choice counted tokens that were yet to come](opening-chunk-counts-a-token.md)
- [A challenge whose opening is gone from every replica and from its tap never ends](opening-gone-from-every-replica.md)
- [Overloaded vaults repeated each other's work](overloaded-vaults-repeat-work.md)
- [A power cut while a tap saved spare openings lost those that it had saved before](power-cut-loses-saved-spares.md)
- [A checker that restarted gave up before its term was over](restart-shortens-give-up.md)
- [After a restore amid its reveals, an epoch never settled](restore-amid-reveals-sticks.md)
- [A vault that was slow to read a draw never revealed it](slow-draw-never-read.md)
- [Behind one epoch that could not be archived, lost openings were neither reported nor mended](spares-withheld-behind-a-stuck-epoch.md)
- [A disk that was filled to the last block freed no openings](sweep-needs-a-sync.md)
- [Full replicas deleted openings on votes that no disk held](sweep-on-unsynced-votes.md)
- [A draw waited for minutes while its taps on duty were down](taps-step-in-late.md)
- [A challenge with three different votes never ended](three-votes-never-end.md)
- [A replica could drop a replaced key's lane claims](vouched-claims-saved-out-of-order.md)

### Retaining and pruning text

- [One key filled the vaults with open streams](open-streams-filled-the-vaults.md)
- [Huge prompts that got no answer were stored far beyond their allowance](huge-prompts-beyond-their-allowance.md)
- [A vault could promise a recipe a chunk that it was sifting out](recipe-counts-on-a-sifted-chunk.md)
- [Text stayed for as long as the newest in its file](text-outlives-its-term.md)
- [A short fault of the disk stranded all spare files](disk-fault-strands-spares.md)
- [Refusing a large prompt held up a gateway's frames](refusal-hashes-a-large-prompt.md)
- [Losing audited data stopped all service for the whole hold](audited-loss-stopped-service-for-the-hold.md)
- [A stranger with no key filled the vaults, and stopped every link](stranger-fills-the-vaults.md)
- [Answers under way could fill the vaults, and the operator was blamed](clients-fill-vaults.md)
- [A vault that kept crashing never freed text](crashes-kept-text.md)
- [Vaults kept the text of failed samples for ever](failed-samples-kept-for-ever.md)
- [A lost rack, or new disks in turn, destroyed failed samples](failed-samples-were-less-safe-than-text.md)
- [Long filler prompts thinned the samples](filler-thins-the-samples-by-work.md)
- [A site that began with three vaults was judged by that ring for ever](first-ring-counted-for-ever.md)
- [A fuller vault beside a stopped one, or two full ones that were switched off, stopped every link](full-vaults-stopped-every-link.md)
- [A vault with a hung disk passed for well after each piece of news](hung-disk-passes-for-well.md)
- [An idle gateway admitted requests long after the vaults had hung](idle-gateway-misses-hung-vaults.md)
- [Very large answers kept other users' text beyond its term](large-answers-hold-up-pruning.md)
- [Large prompts stayed for twice a new hold, or for 59 epochs on a quiet site](large-prompts-outstayed-their-term.md)
- [One long answer stopped all pruning, and then every link](long-answer-stops-pruning.md)
- [One client could fill the gateways' index of chunks](made-up-tenants-fill-the-index.md)
- [An old retention key could not be dropped after seven epochs](old-key-outlasts-seven-epochs.md)
- [An old source could be lost with no alarm](old-source-lost-in-silence.md)
- [One lane that stayed open stopped the pruning of all shared text, and then every link](one-recipe-pinned-all-later-packs.md)
- [One opening could cost thousands of fetches in a row](opening-without-a-bound.md)
- [`status` said that all was well, though a needed pack was gone from every vault](pack-gone-from-every-vault-went-unreported.md)
- [Padding kept other users' text beyond its term](padding-holds-up-pruning.md)
- [Starved vaults called a pruned frame lost](pruned-frame-called-lost.md)
- [Quiet links stored more than their text](quiet-links-store-more-than-their-text.md)
- [A request that came as the vaults failed was refused late](refusal-waits-for-the-vaults.md)
- [A renewal let vaults prune a padded answer that it had not renewed](renewal-frees-a-later-padded-answer.md)
- [Renewals filled the vaults sooner while the office was down](renewals-while-draws-stand-still.md)
- [Repair did not see a shared segment's end mark in another file](shared-end-mark-unseen.md)
- [A stalled stream held up pruning](stalled-stream-holds-up-pruning.md)
- [One unconfirmed write at a rack's loss blocked the replacing of its vaults](torn-pack-blocked-replacing-a-rack.md)
- [Two lost disks destroyed text that was confirmed while two vaults were stopped](two-lost-disks-destroyed-text.md)
- [An upgrade would have erased old failed samples within seconds](upgrade-erases-failed-samples.md)

### Leaks of users' data

- [A replica could read each sampled prompt's size](replica-reads-a-prompts-size.md)
- [Files' keys were in their names, and so in logs](keys-in-names-and-logs.md)
- [A release schedule did not slow signals in frames](a-schedule-does-not-slow-frames.md)
- [A customer could read another's prompt from an engine's cache](cache-shows-anothers-prompt.md)
- [Counters showed where an answer's padding began](counters-show-where-padding-begins.md)
- [A crash under a release schedule gave a finding of signalling](crash-looks-like-signalling.md)
- [`erase` reported success while the exchange stayed under another epoch, or on a retiring vault](erased-text-stayed-under-another-epoch.md)
- [Frames with log-probabilities showed their tokens' lengths](frames-show-token-lengths.md)
- [A greeting, or a shared key, let strangers read each other's prompts](greeting-and-shared-keys.md)
- [A key file that was still in base64 was written to the log](key-file-in-base64-was-logged.md)
- [Above eight answers a second, a frame's size singled out prompts](lone-frames-not-padded.md)
- [Unearned time divided the answers of one padded length](open-time-divides-padded-lengths.md)
- [Seals showed prompts' sizes](seals-show-a-prompts-size.md)
- [The cheat `signal` gave mismatches, though its answers should be true](signal-cheat-mismatches.md)
- [A tap's slow disk was counted as the operator's stalls](slow-tap-disk-counts-as-stalls.md)
- [On a quiet link, the office could confirm a guess of a prompt](token-counts-single-out-prompts.md)

### Engines, seen from outside

- [A gateway that was short of processor time refused nothing, and then cut streams](busy-gateway-refused-nothing.md)
- [An engine that was only full left service](full-engine-left-service.md)
- [Two gateways hid an engine's overload from each other](two-gateways-hid-an-overload.md)
- [A server that only refused drew most of the traffic](refusing-server-drew-the-traffic.md)
- [A pause of 1.5 s stopped a model for over a minute](short-pause-stopped-a-model.md)
- [A busy SGLang got an honest operator mismatches](busy-sglang-convicted.md)
- [One flag of llama-server got an honest operator mismatches, after `engine check` had passed](flag-for-earlier-reasoning-convicted.md)
- [A llama-server with slightly other weights passed for the declared one](checksum-was-not-in-the-profile.md)
- [A server under the recipe for GPUs proved nothing at its start](no-self-test-on-gpus.md)
- [A profile accepted tools that the model never saw, and counts that were wrong](profile-accepted-what-the-model-never-saw.md)
- [Tools beside a schema were never called, and thinking could not be switched on](schema-switched-tools-off.md)
- [A cut call, a late system message or an empty last turn was refused or garbled](messages-that-engines-misread.md)
- [Scoring a long prompt on vLLM was refused](long-scored-prompt-was-rejected.md)
- [No client was told that its request had been changed](client-was-not-told-of-changes.md)
- [A sound request got 400 because a server or a connection had failed](sound-request-was-called-bad.md)
- [A pause of a model's only server failed a request with over 16 choices](pause-failed-later-choices.md)
- [A stream that began with a byte order mark lost its first event](stream-with-byte-order-mark.md)
- [While a name's gateway was away, another name's servers answered for it](alias-falls-back-while-its-gateway-is-away.md)
- [An alias that added servers interrupted a model whose checks are slow](alias-interrupts-a-slow-model.md)
- [A checker's own lack of memory was voted as a mismatch](checkers-trouble-voted-as-mismatch.md)
- [A client's crashes of an engine were charged to the operator](clients-crashes-charged-to-the-operator.md)
- [An engine's crash counted against the operator at once](crash-counts-at-once.md)
- [An engine's crashes were counted against the wrong client](crash-strikes-hit-the-wrong-client.md)
- [Deeply nested tool arguments got an honest operator mismatches on vLLM](deep-arguments-convicted-on-vllm.md)
- [A server that had been replaced was believed if it then stopped listening](drain-excused-a-replaced-server.md)
- [After an upgrade, no server had an earlier profile](earlier-profile-had-no-server.md)
- [An earlier profile still had no server, if it wrote its version or its template otherwise](earlier-profile-written-otherwise.md)
- [One large batch of embeddings held up every chat on its gateway](embeddings-hold-up-chats.md)
- [A very large unstreamed chat delayed its gateway's other requests](large-unstreamed-chat-delays-others.md)
- [`engine check` tried neither the prefix cache nor adapters](engine-check-skips-cache-and-adapters.md)
- [The tests of real engines starved each other](engines-tests-starve-each-other.md)
- [`explain` named only an answer's first server](explain-names-one-server.md)
- [`explain` sent a request that may crash engines to one with clients](explain-replays-a-fatal-request.md)
- [An engine's lack of memory could convict an honest operator](failed-allocation-convicts.md)
- [A request that kills or hangs every checker's engine gets no verdict](fatal-request-has-no-verdict.md)
- [One fatal request kept other false answers from their mismatch](fatal-request-shielded-others.md)
- [Five stop strings were refused on vLLM, or else convicted the operator](five-stop-strings-convict.md)
- [A fleet refused requests that it had servers for](fleet-refuses-with-servers-to-spare.md)
- [A gateway said that it was ready before it had checked a slow engine](gateway-ready-before-its-engine.md)
- [Schemas of the kinds that the guard lists still killed llama-server](guard-missed-listed-schemas.md)
- [A client's `Idempotency-Key` could get an honest operator a mismatch](idempotency-key-repeats-an-answer.md)
- [A schema of 372 bytes saved a false answer from its verdict](large-grammar-saves-a-cheat.md)
- [Refusals during a gateway's first check counted against the operator](long-first-check-charged-to-the-operator.md)
- [A long prefill got 429, or 504 behind a proxy](long-prefill-gets-429.md)
- [A false answer got no verdict if the engine's rejection was over 16 MiB](long-rejection-gave-no-verdict.md)
- [Two long replays cancelled each other for ever](long-replays-cancelled-each-other.md)
- [An adapter that was declared under another name served the base model](misnamed-adapter.md)
- [Two names of one profile shared servers, if each gateway had only one](names-on-two-gateways-share-servers.md)
- [Two names with the same weights used each other's servers](names-share-servers.md)
- [Nothing refused an old llama-server with a sliding window](old-llama-server-with-a-window.md)
- [One client could crash both of a model's servers](one-client-crashes-both-servers.md)
- [One oversized schema cost a gateway a gigabyte](oversized-schema.md)
- [An engine that failed on its own output gave the client a 400](own-output-blamed-the-client.md)
- [The recipe for GPUs would have convicted an honest operator, and `engine check` passed it](top-p-by-batch-on-gpus.md)
- [The plugin for vLLM did not start with AMX, and its self-test could pass by luck](plugin-and-amx.md)
- [The plugin for vLLM was not batch-invariant on a processor without bfloat16](plugin-varies-without-bfloat16.md)
- [A proxy's timeout told the client that its request was bad](proxys-timeout-blamed-the-request.md)
- [Quarantine confined harmless clients, and left a lone server to an attacker](quarantine-hits-the-wrong-clients.md)
- [A recursive union of tagged objects was refused](recursive-union-is-refused.md)
- [A replayer trusted a server that had been given other weights, or had gone](replayer-trusted-a-reloaded-server.md)
- [A replayer believed an engine that had been restarted with a wrong flag](replayers-engine-restarted-with-a-wrong-flag.md)
- [An engine that died during a long check got no time to restart](restart-time-spent-on-a-check.md)
- [Answers broke their strict schemas](schema-is-ignored-in-part.md)
- [Nodes used a server that was not set up as in the recipe](server-right-only-while-idle.md)
- [A server with another chat template was taken for the declared one](server-taken-for-another-profile.md)
- [A llama-server's own stop string reached answers](servers-stop-string-reached-answers.md)
- [On SGLang a batch-mate's settings changed an answer, and its flags and rejections were not understood](sglang-sampler-by-batch.md)
- [A short request that waited behind a long prefill got 429](short-request-behind-a-prefill-gets-429.md)
- [A model with a sliding window gave an honest operator mismatches on llama.cpp](sliding-window-mismatches.md)
- [Gateways took slow engines for hung ones, and hung ones for slow](slow-or-hung-engines.md)
- [Servers that decode speculatively passed every check](speculation-passed-the-checks.md)
- [A stop string that never occurred dropped the end of an answer](stop-string-dropped-the-end.md)
- [A vLLM that was stopping gave good requests 400](stopping-engine-blamed-the-request.md)
- [A stopping tap signed a handshake whose socket it had closed](stopping-server-signs.md)
- [A client with no valid key reached the engine under the gateway's](stranger-reaches-the-engine.md)
- [A gateway went on serving from a vLLM that joins tokens](vllm-that-joins-tokens-was-used.md)
- [A gateway served from a server that had been given other weights](weights-changed-under-a-gateway.md)
- [The check for a sliding window refused a sound server behind a proxy](window-check-misled-by-a-proxy.md)
- [A wrong server behind a balancer convicted an honest operator](wrong-server-behind-a-balancer.md)

### The tap's server: overload and drains

- [Modest clients outran a small quota](spare-outran-a-small-quota.md)
- [An overloaded tap refused late, or never, and stayed down afterwards](tap-guesses-at-overload.md)
- [One key took a link's whole quota or rate, and a burst of long streams closed the link](one-key-takes-the-quota.md)
- [A tap's limits on memory ignored its machine](memory-limits-ignore-the-machine.md)
- [Busy vaults were taken for dead](busy-vaults-taken-for-dead.md)
- [Vaults with slow syncs refused large prompts](slow-vaults-refuse-large-prompts.md)
- [A burst to a distant gateway was refused](burst-to-a-distant-gateway-is-refused.md)
- [A record that is held back waits for two commits](held-record-waits-for-two-commits.md)
- [Closing a connection reset its last answer](closing-resets-its-answer.md)
- [An orderly restart cut the downloads that HAProxy still held](restart-cuts-what-haproxy-holds.md)
- [A drain did not wait for a balancer whose address was not private](drain-ignores-a-balancer-at-a-public-address.md)
- [Requests that were put off waited for a paused stream](put-off-request-waits-for-a-paused-stream.md)
- [The proxies that end TLS took a paused reader for idle](proxies-idle-timeouts-cut-a-paused-reader.md)
- [One frozen tap filled the guide's nginx](frozen-tap-fills-nginx.md)
- [On a slow line, a drain fails a few of httpx's HTTP/2 requests](httpx-request-crosses-a-drains-goaway.md)
- [A failing tap closed new connections before their first request](failing-tap-closes-new-connections.md)
- [Python's HTTP/2 client stayed on a tap that was cut off](python-stays-on-a-failing-tap.md)
- [An HTTP/2 connection was not read while a write waited](http2-is-not-read-while-blocked.md)
- [One download took all of an HTTP/2 connection's window](one-stream-takes-the-window.md)
- [One large header ended every stream of an HTTP/2 connection](large-header-ends-the-connection.md)
- [The guide's nginx and Traefik cut what a link allows](guides-proxies-cut-answers.md)
- [A parser's panic would end the tap, and one wrong call would release text early](two-slips-away-from-the-worst.md)
- [A tap that had recovered still gave Java's clients 503](stale-refusal-on-an-idle-connection.md)
- [A link that carried large prompts then stood still](slices-ran-up-a-wait.md)
- [The operator's status called the ledger well while it had stopped every link](status-hid-a-stopped-ledger.md)
- [Behind nginx, a restarted tap refused its first requests](starting-tap-refuses-behind-nginx.md)
- [A draining tap reset the connections that came as its port closed](closing-port-resets-connections.md)
- [The end of a tenure cut the streams of Node's HTTP/2 client](tenure-cuts-nodes-streams.md)
- [Reset streams kept their bodies' buffers](reset-streams-keep-their-buffers.md)
- [A long unstreamed answer never reached Node's fetch](long-unstreamed-answer-times-out.md)
- [The guide's HAProxy cut the streams of a tap that stalled for under four seconds](haproxy-cuts-a-stalled-tap.md)
- [A flood of connections made the guide's HAProxy cut everybody's answers](flood-makes-haproxy-cut-answers.md)
- [Under Helm, a tap that was not ready had a dark link](chart-darkens-a-link.md)
- [Under Helm, a rack could not be drained](rack-cannot-be-drained.md)
- [A tap that could not serve drew most of a site's requests](sick-tap-draws-the-traffic.md)
- [After a rolling restart, clients stayed on one tap](clients-stay-on-one-tap.md)
- [One user's header made a drain fail a proxy's requests](proxy-taken-for-python.md)
- [A stranger could close a draining link that was nearly unused](stranger-closes-a-quiet-link.md)
- [A flood of abandoned connections left an honest operator unconfirmed](abandoned-connections-hold-up-probes.md)
- [A gateway behind a router ran out of ports](gateway-runs-out-of-ports.md)
- [A wrong key with a long prompt got 400, and not 401](refusal-during-an-upload-is-lost.md)
- [A batch whose workers started one by one was refused on an idle server](batch-taken-for-overload.md)
- [A batch of requests with several choices was refused as overload](choices-taken-for-overload.md)
- [A resumed answer with many choices pauses for too long](choices-are-retraced-slowly.md)
- [A drain cut a Python client that was never idle](busy-httpx-is-cut-by-a-drain.md)
- [A stream that lost its place during a release got a receipt that did not cover it](cut-during-a-release.md)
- [A stopping tap cut a slow download, and httpx under another name](drain-cuts-http2-clients.md)
- [One client could keep a restarting link closed for 15 minutes](drain-darkens-a-link.md)
- [With no balancer, a restart closed one of several links until its longest answer ended](drain-darkens-one-of-several-links.md)
- [A stopping tap closed streams with no error](drain-ends-streams-without-an-error.md)
- [Behind a balancer with no health checks, a drain cut answers by default](drain-needed-a-flag.md)
- [A draining tap missed its balancer once the probes had changed](drain-misses-a-balancer.md)
- [A draining tap took probes for clients, and so missed its balancer](first-probes-hide-a-balancer.md)
- [With no balancer, a drain cut a download that its client was reading](drain-cuts-a-slow-reader.md)
- [One receipt bought a closed link another 15 minutes, for ever](drains-in-a-row.md)
- [A gateway could run its tap out of memory](gateway-exhausts-tap.md)
- [Under a release schedule, HTTP/2 streams of a prompt reader were reset](http2-window-under-schedule.md)
- [httpx lost its open streams if it began another during a drain](httpx-loses-streams-in-a-drain.md)
- [Under a release schedule, a tap could sign a receipt for a record that its lane lacks](index-masked-twice.md)
- [A tap installed as the guide says still closed its link at a restart](linger-closes-a-link.md)
- [Answers that could have been resumed were cut](moves-that-were-not-made.md)
- [One client could fill a tap's queue for large requests](one-client-fills-the-slices.md)
- [One request closed a draining link](one-request-closes-a-draining-link.md)
- [A draining tap failed Python's next request](ping-after-goaway.md)
- [Under a release schedule, text that had been released still counted against the tap's memory](released-text-stays-charged.md)
- [Under a schedule, a refusal waited out an outage of the replicas](scheduled-refusal-hangs.md)
- [A client that was far behind its stream was disconnected with no error event](slow-reader-gets-no-error-event.md)
- [A gateway that was slow for a second had requests refused](slow-second-refused.md)
- [Clients that read nothing could keep a tap nearly full for an hour](stalled-readers-fill-a-tap.md)
- [A tap's own pause or backlog gave a prompt client 408](stalled-tap-blames-client.md)
- [A starved tap kept to one thread](starved-tap-keeps-one-thread.md)
- [A gateway that was cut off from the vaults kept its calls](stuck-gateway-keeps-its-calls.md)
- [A short stall of the machine failed requests, with no node down](tap-takes-its-own-stall-for-an-outage.md)
- [With several gateways, a tap took its link's usual rate to be lower than it was](usual-rate-counts-time-twice.md)

### APIs and billing

- [Very long instructions got 503 for good](long-instructions-get-503.md)
- [A whole number was refused if it had a point](whole-number-with-a-point.md)
- [A web page could not read a request's id](page-cannot-read-the-id.md)
- [Every rejection blamed a picture](rejection-blames-a-picture.md)
- [Hints and Codex's tools were refused](agents-hints-refused.md)
- [An answer stopped at 4,096 tokens though nobody asked](answers-cut-at-4096.md)
- [With Mistral's templates, an agent's second turn got 400](call-ids-are-refused.md)
- [A request's choices were treated as separate requests](choices-are-separate-requests.md)
- [On vLLM, a count of tokens ignored `thinking`](count-ignores-thinking.md)
- [Counting tokens was billed as a prompt](count-is-billed.md)
- [A large unstreamed chat could end its gateway's connection](divided-chat-ends-its-connection.md)
- [A divided chat did not outlive its gateway](divided-chat-is-not-resumed.md)
- [OpenAI's stream helper counted later choices' log-probabilities twice](doubled-log-probabilities.md)
- [Clients could not act on our errors](errors-in-unknown-words.md)
- [Answers that fitted a strict schema got 400](fitting-answer-refused-for-its-pattern.md)
- [A client that hung up before the last event was not billed](hanging-up-is-free.md)
- [An answer with tools could lose all its text](held-text-is-lost.md)
- [The server broke rules of HTTP](http-mismatches.md)
- [On llama.cpp, a response format switched tools off](json-mode-switches-tools-off.md)
- [JSON mode beside tools got 400 after a tool's result](json-mode-with-tools-is-refused.md)
- [Chats that ended with the assistant were refused on llama.cpp](last-message-from-the-assistant.md)
- [A cut stream was billed for its first prompt only](later-prompts-are-not-billed.md)
- [A long answer with log-probabilities was rejected only once it had been computed](log-probabilities-are-rejected-late.md)
- [An answer whose log-probabilities passed 8 MiB failed after all its work](log-probabilities-fill-an-answer.md)
- [Log-probabilities silently lowered `max_tokens`](logprobs-lower-the-limit.md)
- [The guide's meter stalled on a large event, and cut a paused reader](meter-stalls-and-cuts.md)
- [Under a schedule, log-probabilities and echoes counted as generated text](notes-and-echoes-count-as-generated.md)
- [On llama.cpp, reasoning was counted as 0 tokens](reasoning-counts-as-none.md)
- [A case's replies were not counted as signalling](replies-were-not-counted.md)
- [A Response failed OpenAI's schema](responses-failed-the-schema.md)
- [A resumed stream stated too few tokens](resumed-stream-counts-too-few.md)
- [Under a schedule, an echo of several prompts had wrong running counts](scheduled-echoes-are-misbilled.md)
- [Under a schedule, a client that hung up could have its prompt for nothing](scheduled-prompt-not-billed.md)
- [Under a schedule, a cut stream was billed for the wrong prompts](scheduled-bill-follows-the-buffer.md)
- [A seed of -1 gave the same answer each time](seed-of-minus-one.md)
- [A message that met a stop sequence said `end_turn`](stop-sequence-reported-as-end-turn.md)
- [A client took the model's own text for the work of a tool that was dropped](dropped-tool-is-depended-on.md)
- [Anthropic's tool runner, and Codex with only a base URL, got status 400](todays-clients-send-new-fields.md)
- [A PDF, a picture, a goal or a compaction ended an agent's conversation for good](agents-stuck-for-good.md)
- [Five pictures ended a Codex thread](five-pictures-end-a-thread.md)
- [Four large bodies took every vault to 2 GiB](large-openings-fill-the-vaults-memory.md)
- [Responses and Messages lacked members that their schemas require](responses-lack-required-members.md)
- [On vLLM, a chat reported half a call as whole](stopped-call-is-whole-in-a-chat.md)
- [A call that a stop sequence had cut was reported as `tool_use`](stopped-call-looks-whole.md)
- [`tool_choice` could not name a function in a namespace](tool-choice-in-a-namespace.md)

### Verifiers of receipts

- [Anthropic's library for Go hid a missing receipt, and sent the prompt again](go-library-retries-a-missing-receipt.md)
- [The packages refused true answers while the office was down, after a key was replaced](packages-learn-of-keys-too-late.md)
- [Clients accepted a receipt for lane 0](clients-accept-lane-zero.md)
- [Running clients and checkers never learnt that a console had moved](clients-never-learnt-of-a-moved-console.md)
- [By default, clients could pass a false receipt or check none](clients-unsafe-defaults.md)
- [A complete stream that was rewritten to end with an error passed](complete-answer-passes-as-aborted.md)
- [Excused probes counted as receipts, and honest ones were not excused](excused-probes-counted-as-receipts.md)
- [`receipt verify` passed a line whose `response` was forged](forged-member-passes.md)
- [A client was told `expired` for a forged receipt of a moment ago](fresh-forgery-reads-expired.md)
- [The Go verifier passed a cut stream as if it had ended](go-passes-cut-stream.md)
- [JavaScript rejected a stream with its receipts, and passed one with a made-up comment](javascript-had-its-own-rule-for-comments.md)
- [The JavaScript package could not read a proof from a lane with credit](javascript-misread-entries.md)
- [JavaScript could not read a proof from a lane that had shed a request](javascript-missed-a-counter.md)
- [JavaScript's `check` passed a saved request with other settings](js-passes-altered-request.md)
- [True answers to three more odd requests were called invalid](more-odd-requests-called-invalid.md)
- [JavaScript and Python called the true answers to three odd requests invalid](odd-requests-called-invalid.md)
- [With no release schedule, the office and a tap's key could prove inclusion without any replica](office-alone-proves-inclusion.md)
- [An old answer passed for a new one](old-answer-passed-for-a-new-one.md)
- [Some proofs that earlier builds had saved read `invalid`](old-proofs-became-invalid.md)
- [With the Python package, a steady but slow program lost the end of its answer](python-cuts-slow-readers.md)
- [The Python package rejected true answers if the User-Agent had `ai-sdk` in it](python-rejects-memos.md)
- [A checked response's `elapsed` raised](python-response-had-no-elapsed.md)
- [An exchange was not saved if the callback was asynchronous, or if the program stopped at `finish_reason`](python-save-is-skipped.md)
- [The receipt page raised false alarms](receipt-page-false-alarms.md)
- [A stream with many receipts took quadratic time to check](receipts-take-quadratic-time.md)
- [After a redirect, `openai` sent the prompt again and hid the failed check](redirect-resends-prompt.md)
- [A forged accord of 4 MB exhausted `verify`](small-forgery-exhausted-verify.md)
- [Under a roster, an earlier release's receipts were `invalid`, and an ended accord's gave an error](true-receipts-failed-under-a-roster.md)
- [`receipt verify` took time by the square of a line's length](verify-was-quadratic-in-a-line.md)

### Saving proofs into a file that is in use

- [`receipt verify` called a line invalid that was still being written](half-line-called-invalid.md)
- [Two runs that saved to one file dropped each other's proofs](overlapping-saves-drop-proofs.md)
- [`receipt verify --save FILE FILE` deleted lines that were added while it ran](save-deletes-appended-lines.md)
- [`--save OUT FILE` dropped the proofs from before a successor](save-dropped-an-ended-accords-proofs.md)
- [`receipt verify --save` threw away the proofs that it had fetched](save-drops-fetched-proofs.md)
- [`--save OUT FILE` deleted the lines of OUT that had no proof](save-drops-unproved-lines.md)
- [`--save` fell behind, lost 76% of the proofs, and exited with 0](save-fell-behind-and-reported-success.md)
- [With no hard links or no lease, `--save FILE COPY` could lose lines that were appended to FILE](save-from-a-copy-without-links.md)
- [`--save FILE FILE` put two exchanges on one line](save-glues-appended-lines.md)
- [Saving to another file kept half lines in it for good](save-keeps-half-lines.md)
- [Saving to another file failed on a file system with no hard links](save-needs-hard-links.md)
- [`--save FILE FILE` deleted new lines if the file was rotated while it ran](save-over-a-rotated-file.md)
- [`--save` could split a line that a program began while it ran](save-split-a-line-begun-meanwhile.md)
- [Beside a reader, `--save` could write into the middle of a line](save-splits-a-line.md)
- [`receipt verify --save FILE FILE` split a line that was half written](save-splits-unfinished-line.md)
- [`--save FILE FILE` left lines in a file that nothing read](save-strands-lines.md)
- [`--save FILE FILE` by root took the file away from the program](save-takes-file-from-its-owner.md)
- [With no hard links, saving what came through a pipe could lose a line](save-through-a-pipe-without-links.md)
- [`--save OUT FILE` deleted the proofs of earlier runs](save-to-another-file-drops-proofs.md)
- [A proof from a site's own console never gained the roster](saved-proof-never-gained-the-roster.md)
- [Saving in place dropped the file's access control list](saving-drops-the-acl.md)
- [After a successor accord, `receipt verify --save OUT` could put a damaged proof over a good one](unchecked-proof-displaces-a-saved-one.md)

### The console, reports and the webhook

- [Ten smaller faults made a screen say something other than what would be done](screens-disagree-with-their-forms.md)
- [Reload signed a decision that the inspector had since changed](reload-signs-a-withdrawn-decision.md)
- [A late verdict hid that compute was over budget](missing-evidence-hides-over-budget.md)
- [An epoch that was not read counted as one with no traffic](unread-epochs-count-as-zero.md)
- [The operator was told of no violation, or of the wrong one](bulletin-judges-for-itself.md)
- [Reports left out a witness's conflict, and a successor's violations](cautions-differ-by-view.md)
- [The office was said to have evidence that nobody had](office-keeps-only-counts.md)
- [`verify` passed a bundle that was over its budgets](verify-passes-an-epoch-over-budget.md)
- [`verify` passed a bundle whose tap was away for longer than its budget](verify-passes-a-gap-over-budget.md)
- [A successor blames answers for every violation that it carries](carried-violations-are-blamed-on-answers.md)
- [Consoles that did not answer made a site count as unreadable](unreachable-consoles-make-a-site-silent.md)
- [`verify` called evidence of a later level unsound](later-level-called-unsound.md)
- [Some of the console's figures read as wrong](figures-that-read-as-wrong.md)
- [The demo gave an outage as the reason for `CAUGHT`](demo-gives-the-wrong-reason.md)
- [Reading a short period verified every finding](short-period-reads-every-finding.md)
- [Small faults of the console in a browser](small-faults-in-a-browser.md)
- [A dossier gave a wrong count of the violations outside its period](dossier-undercounts-violations-outside.md)
- [A failed download was repeated for ever, and a list with the focus went stale](live-page-repeats-a-download.md)
- [The Back button flipped a decision, and typed text was lost](back-button-flips-a-decision.md)
- [An acknowledgement covered what came while it was being typed](acknowledgement-covers-the-unseen.md)
- [Damage in the archive went unnoticed until the office restarted](archive-damage-unnoticed.md)
- [The API gave a bound of zero when nothing had been checked](assurance-of-zero.md)
- [The third command in a row about a case failed](case-commands-give-up-on-429.md)
- [A closed case's file verified with its doubts cut out](case-file-without-its-doubts.md)
- [A closed case could change its outcome](closed-case-changes-its-outcome.md)
- [A console or the register kept a closed epoch pending for good](closed-epoch-stays-pending.md)
- [After an orderly closing, some periods got no complete dossier](closed-site-spoils-later-dossiers.md)
- [A missed or a rival edition of the roster gave a pass](commands-miss-an-edition.md)
- [On a long history, readers stayed stale after two replicas had restarted](console-sticks-after-replicas-restart.md)
- [A deployed console with no token was open to whoever a local proxy passed in](console-with-no-token.md)
- [Guesses at the token were not slowed if they came as cookies](cookies-test-token-guesses.md)
- [Signing out left a copied cookie valid](copied-cookie-outlives-sign-out.md)
- [A complete dossier lacked a departed site that still cheated](dossier-lacks-a-departed-cheat.md)
- [A dossier left out a departed site without a word](dossier-omits-a-departed-site-unremarked.md)
- [A site could train unseen in the epoch in which it left](epoch-of-leaving-is-not-judged.md)
- [An error page stayed after its fault was over](error-page-never-recovers.md)
- [Figures seemed to disagree](figures-lack-their-wholes.md)
- [One client could crowd out everybody's complaints](flood-crowds-out-complaints.md)
- [The console's forms mishandled wrong or repeated input](forms-mishandle-input.md)
- [The receipt of an answer that was proved false got a green tick](green-tick-for-a-false-answer.md)
- [Strangers could run the office out of memory](headers-exhaust-the-office.md)
- [Idle anonymous connections stopped the draws](idle-connections-stop-draws.md)
- [Leaving turned training green while its verdicts were overdue](leaving-passes-epochs-without-verdicts.md)
- [A link was judged, and served, before its first epoch](link-judged-before-its-epoch.md)
- [A link's page said that it had no findings, though its answers had mismatched](link-page-omits-mismatches.md)
- [Vaults said that all was well before they had looked for their shared text](loss-of-shared-text-was-reported-late.md)
- [One lost old epoch blinded the register, and silenced the console's alert](lost-epoch-blinds-the-readers.md)
- [After one old epoch was lost, an office with an empty disk never drew again](lost-epoch-stops-a-new-office.md)
- [A reading from too few replicas took an unconfirmed pardon](minority-reading-takes-a-pardon.md)
- [A new site made a period from before it joined unconfirmed](new-site-spoils-an-ended-period.md)
- [New violations arrived already acknowledged](new-violations-arrive-acknowledged.md)
- [Two offices took a ninth reply](ninth-reply.md)
- [A note could not be deleted, though it held a user's text](note-cannot-be-deleted.md)
- [A deleted note came back when its form was sent again](note-returns-with-its-form.md)
- [At the limit on notes, none could be deleted](notes-at-their-limit.md)
- [Deleting a note hid another](note-deleted-between-equals.md)
- [An office could enact a roster that gave its place to a stranger](office-enacts-a-strangers-key.md)
- [An office's outage used up the receipt window](office-outage-uses-up-the-window.md)
- [An office could subtract its own traffic, and read an answer's length](office-subtracts-its-own-traffic.md)
- [The office took more than half of an odd quota of follow-ups](office-takes-over-half-an-odd-quota.md)
- [An old copy of the roster dropped a convicted site](old-roster-drops-a-site.md)
- [An open report stayed green without a majority](open-report-stays-green.md)
- [Another party's words could command the terminal](others-words-command-the-terminal.md)
- [A pasted note was cut without a word](pasted-note-is-cut.md)
- [The console differed from the command on a quiet past period](quiet-period-differs-by-reader.md)
- [A closure that met a reply could not be finished](refused-closure-cannot-be-finished.md)
- [One refused post of the standing blocked all later ones](refused-post-blocks-standings.md)
- [Nine refused posts starved a webhook with a rate limit](refused-posts-starve-the-webhook.md)
- [A confirmed note was never shown if it repeated the one before](repeated-note-is-dropped.md)
- [A reply moved an inspector's tick from Unexplained to Explained](reply-moves-the-tick.md)
- [A report that ended on 9999-12-31 was an empty success](report-empty-for-far-date.md)
- [A report did not warn of a departed site's violation](report-omits-a-departed-violation.md)
- [A report did not say that a witness had seen another history](report-omits-a-witness-conflict.md)
- [A note that was sent again showed twice](resent-notes-double.md)
- [A restart of the office forgot that a witness had seen another history](restart-forgets-a-witness-conflict.md)
- [The console denied a bundle that had just closed, and gave totals of zero after a start](console-denies-what-it-has-not-read.md)
- [A restarted office said that an old finding did not exist](restarted-office-denies-old-findings.md)
- [A restarted office did not show the violations on its own disk](restarted-office-hides-its-kept-violations.md)
- [A restarted office said that there were no findings](restarted-office-lists-no-findings.md)
- [The commands never read a closed site that had come back](returned-site-is-never-read.md)
- [Sessions outlived signing out](sessions-outlive-signing-out.md)
- [The console's shared token could verify any name](shared-token-vouches-for-any-name.md)
- [A site that had gone back 15 epochs stayed green](shorter-history-reads-as-no-news.md)
- [The sign-in page let a stranger take 1.8 GiB of the office's memory](sign-in-page-echoes-a-flood.md)
- [A report dropped a witness's conflict while the office was paused](silent-office-hides-a-witness.md)
- [A site whose record began after a period dropped out of it](site-that-had-not-begun-is-dropped.md)
- [A slow reading counted as fresh](slow-reading-counts-as-fresh.md)
- [A stranger with 512 addresses had the inspectors' connections closed](strangers-evict-inspectors.md)
- [Strangers wrote to the office's log, and not in JSON](strangers-write-to-the-log.md)
- [Guesses at the console's token were not slowed](token-guesses-not-slowed.md)
- [The command's report hid violations that the console's mentioned](two-reports-differ.md)
- [A typed name looked verified in all that is handed on](typed-name-looks-verified.md)
- [A last epoch that had not come hid a site that cheated](unreached-last-epoch-hides-a-site.md)
- [The upgrade unconfirmed a site that was closed by the old guide](upgrade-unconfirms-a-closed-site.md)
- [`verify` read all of a wrong file into memory](verify-reads-a-wrong-file-whole.md)
- [The webhook said that a tap had returned, and then that it was silent](webhook-ends-on-a-settled-gap.md)
- [The webhook did not post a change from amber to purple](webhook-misses-over-budget.md)
- [A restarted office posted findings newest first](webhook-out-of-order.md)
- [The webhook's posts were unsigned](webhook-posts-are-unsigned.md)
- [The webhook gave up a change of standing that it could not deliver](webhook-skips-changes.md)
- [After a power cut at the office, the webhook's last word stayed compliant](webhook-stale-after-restore.md)
- [After a restore with a change waiting, the webhook's last word stayed compliant](webhook-stale-with-a-queue.md)
- [A webhook with a rate limit got one finding a minute, and never the standing](webhook-with-a-rate-limit.md)
- [A restart made the office report that its witness had seen another history](witness-conflict-after-restart.md)
- [A post about a witness made the webhook give up a standing](witness-post-discards-the-standing.md)

### Files, flags and terms that people write

- [`accord assemble` made unsafe accords without a word](assemble-made-unsafe-accords.md)
- [Files and flags as people write them were misread](files-as-people-save-them.md)
- [`tapseal-tap` misread two kinds of flag](tap-flags-misread.md)
- [Terms could get around the checks of `accord assemble`](ways-around-the-checks-of-terms.md)

### Tests and the lab

- [`load` called an answer wrong that had filled the context](load-wrong-at-the-contexts-end.md)
- [The test of a backlog could hang a replay that nothing ended](backlog-test-hung-its-own-replay.md)
- [`bench-engine` gave the audited side no prefix cache](bench-engine-sent-no-key.md)
- [The benchmark could flatter the audit in three ways](benchmark-can-flatter.md)
- [The lab's cheat served an amended model honestly](cheat-spared-an-amended-model.md)
- [Two fuzzers failed on a busy machine, with nothing wrong](fuzzers-failed-on-a-busy-machine.md)
- [The vaults' simulation failed on seed 1000259, by its own fault](hedged-simulation-seed-1000259.md)
- [Fixes had outdated three long tests](long-tests-outdated-by-fixes.md)
- [The vaults' simulation missed a stale cursor](stale-cursor-went-uncaught.md)
- [The taps' records hid a replica's missing sync from the soak](taps-records-hide-a-missing-sync.md)
- [`up` gave a checker's second replayer no engine](second-replayer-had-no-engine.md)
- [The soak did not report lost records as a breach of P1](soak-misses-lost-sealed-records.md)
- [The soak missed three planted bugs](three-planted-bugs-got-away.md)
- [The soak called two correct behaviours violations](soak-outdated-by-two-fixes.md)
- [A soak saw third votes go, and its check was wrong](soak-saw-third-votes-go.md)
- [The soak took an empty `input` for two bytes of an answer](soak-misread-an-empty-input.md)
- [A soak found `standing` slow, on cores that it had saturated](standing-slow-on-saturated-cores.md)
- [A test changed a node's key while the node was reading it](test-raced-with-its-node.md)
- [Two tests could give their engines the same port](tests-shared-an-engines-port.md)
- [No soak on vLLM had passed, and the full one still has not](vllm-soak-never-passed.md)
- [Three waits in tests hid no wrong answer, and one skip was too wide](waits-that-hid-nothing.md)

### Others

- [A log that blocked hung a lost gateway's answers for ever](blocked-log-hangs-answers.md)
- [A compliant standing advised "Ask the operator why", and did not say about what](advice-without-its-warning.md)
- [A burst's finished answers waited for the whole queue](burst-waits-behind-a-check.md)
- [The chart's pods had no headless Service, requested nothing, and had a fixed time to drain](chart-broke-kubernetes-conventions.md)
- [Checkers gave up too soon, never, or worked only on closed epochs](checkers-queues.md)
- [A node that started with a clock past 2157 stayed out of service after it was put right](clock-past-2157.md)
- [A wall clock that is set back closed healthy connections](clock-set-back-closes-connections.md)
- [A claim that held at every site dropped their cautions](combined-claim-drops-a-caution.md)
- [Three small holes in the console](console-gives-away-small-things.md)
- [`explain` ended with an empty line for a match that a vault still had](explain-silent-on-a-kept-match.md)
- [A false certificate for a link framed the operator](false-certificate-frames-the-operator.md)
- [A bypass behind a proxy was unproven, even under the tap's own key](bypass-behind-a-proxy-is-unproven.md)
- [A lane that was fenced during a seal gave no finding](fence-at-a-seal-hides-a-restart.md)
- [A first accord could have times that no healthy node keeps to](first-accord-took-too-short-times.md)
- [An accord's first seconds could read as before the inspection](first-seconds-precede-the-inspection.md)
- [`genesis` was refused just when the replica said to run it](genesis-advice-cannot-be-followed.md)
- [The documented deployment did not start under the shipped systemd unit](guide-fails-under-systemd.md)
- [Short periods multiplied the budget for held-up gaps](held-up-gaps-before-a-period.md)
- [A node whose disk hung stopped following the ledger](hung-disk-stops-following.md)
- [A hung model that answered polls held requests for 16 timeouts](hung-model-answers-polls.md)
- [A source whose time lagged could leave old rounds open](lagging-source-leaves-rounds-open.md)
- [A bypass was counted in the epoch before its own](late-seal-hides-a-sighting.md)
- [Taps that were added for a later epoch took their share at once](later-taps-dilute-quotas.md)
- [Leaving the roster turned unaudited time green](leaving-passes-unaudited-time.md)
- [A lying replica could fill the others' disks, or keep a crashed one out](liar-fills-disks-and-withholds.md)
- [A loss at an upgrade carried no violation](loss-at-an-upgrade-carried-no-violation.md)
- [Metrics missed a counter's first event, and every wait of over four seconds](metrics-missed-first-events.md)
- [New disks forgot an erasure, so a backup brought the text back](new-disks-forgot-an-erasure.md)
- [A new form of probe report came with no new format of the folders](new-reports-in-an-old-format.md)
- [An earlier accord silently got another identity](old-accord-gets-another-identity.md)
- [One client could take all of a tap's memory](one-client-takes-all-memory.md)
- [Users whose first message was the same could read each other's later ones](public-first-turn-shares-a-cache.md)
- [A node with a new key was told to fetch the accord, which it could not](replaced-key-told-to-fetch.md)
- [A restart hid a proven violation](restart-hides-a-saved-violation.md)
- [A restore erased a proven bypass, an order and a note](restore-loses-recent-facts.md)
- [One ailing source, or a backlog, kept a replica from starting](start-never-ends.md)
- [`status` called nodes well that could do no work](status-called-stuck-nodes-well.md)
- [`status` was well while no tap reached a gateway, or no running gateway had an engine](status-took-silence-for-health.md)
- [A gateway's loss cut the default model's streams](steered-streams-are-cut.md)
- [A tab before a key escaped the guide's billing](tab-before-key-escaped-the-bill.md)
- [`fsck` called a repaired vault damaged](tally-outlived-its-file.md)
- [`fsck` called a sound vault damaged after a power cut](fsck-blames-a-vaults-zeros.md)
- [A tap's power cut lost its last second of records](taps-last-second-is-lost.md)
- [An accord could be deployed with three or five replicas](three-or-five-replicas-were-accepted.md)
- [On the default ring, twins were written but never read](twins-were-never-read.md)
- [Two lost disks turned past time into an outage](two-lost-watches-make-an-outage.md)
- [A rejection in unknown words saved a false answer](unknown-words-save-a-cheat.md)
- [Resuming an unstreamed answer spent its client's quota again](unstreamed-resumption-spends-the-quota.md)
- [An upgrade changed the standing of old periods](upgrade-changes-old-standings.md)
- [The upgrade from data format 3 dropped the vaults' proof of what was audited](upgrade-forgot-what-was-audited.md)
- [An upgrade hid every closed epoch, and then crashed the replicas](upgrade-neither-done-nor-refused.md)
- [A server whose machine vanished held the next second's requests for a minute](vanished-server-held-new-requests.md)
- [An answer whose connection died silently was not resumed](silent-connection-was-not-resumed.md)
- [Suspicions about the vaults that did not show, or are the price of their code](vaults-old-suspicions.md)
- [The tests' watchdog took slow work for a deadlock](watchdog-takes-work-for-a-deadlock.md)
