# Bugs

One entry for each bug that a check has found: how it showed, its cause, its fix and what that cost, and its test.

## Open, in whole or in part

These are among [the known issues](../../README.md#known-issues).

- [A request that kills or hangs every checker's engine gets no verdict (open)](fatal-request-has-no-verdict.md)
- [A client is told `expired` for a forged receipt of a moment ago (open)](fresh-forgery-reads-expired.md)
- [A gateway's crashes can leave an honest operator's coverage unconfirmed](gateway-crashes-break-probes.md)
- [A gateway can run its tap out of memory (open)](gateway-exhausts-tap.md)
- [Under a release schedule, HTTP/2 streams of a prompt reader are reset (open)](http2-window-under-schedule.md)
- [A receipt from a lost lane looks like concealment](lane-number-used-again.md)
- [Still open: with every vault's and gateway's disk gone and the tap restarted, `status` does not know of the loss](loss-of-every-operators-disk-unreported.md)
- [One crash of a gateway can leave coverage unconfirmed for good](one-crash-breaks-many-probes.md)
- [With one replica of four dead, a crash of another stopped everything](one-dead-and-one-crashed.md)
- [A challenge whose opening is gone from every replica never ends](opening-gone-from-every-replica.md)
- [An accord with more samples than its machines can open stops the service](overloaded-audit-stops-service.md)
- [A vault confirms writes while its folder of shards alone is unmounted](shards-folder-unmounted.md)
- [With syncs of 0.3 s Raft kept no leader, and the audit all but stopped](slow-syncs-leave-raft-no-leader.md)
- [A stalled stream holds up pruning](stalled-stream-holds-up-pruning.md)
- [Checkers that have lost their disks vouch for replicas on old copies](wiped-checkers-vouch-for-old-copies.md)

## Fixed

- [An amendment of `probe` made an earlier period compliant](amended-probe-rate.md)
- [Damage in the archive went unnoticed until the office restarted](archive-damage-unnoticed.md)
- [The API gave a bound of zero when nothing had been checked](assurance-of-zero.md)
- [After a long outage, the vaults flooded the taps and missed the oldest reveals](backlog-of-draws.md)
- [A bad sector kept a replica from starting until somebody emptied its folder](bad-sector-needs-a-person.md)
- [Replaced keys alone made a bundle that read `ALL MATCH`](bundle-omits-amendments.md)
- [`tapseal challenges` panicked, or printed wrong rows, after `samples` was amended](challenges-after-amendment.md)
- [The channels claim was green under a known attack](channels-green-under-attack.md)
- [Coverage held although no checker had run for most of two epochs](checkers-away.md)
- [The checkers were blamed when the replicas could save no votes](checkers-charged-for-ledger.md)
- [The guide told checkers to stop their old server too soon](checkers-told-to-stop-too-soon.md)
- [A checker's own lack of memory was voted as a mismatch](checkers-trouble-voted-as-mismatch.md)
- [Clients accepted a receipt for lane 0](clients-accept-lane-zero.md)
- [Answers under way could fill the vaults, and the operator was blamed](clients-fill-vaults.md)
- [Two wall clocks that lost time during an outage hid it](clocks-set-back.md)
- [Replacing disks one at a time made the replicas forget that their history was in doubt](cold-start-forgotten.md)
- [A change of a tap's key voided true complaints](complaint-refused-after-rekey.md)
- [A complete stream that was rewritten to end with an error passed](complete-answer-passes-as-aborted.md)
- [The console and the command disagreed about compute](console-and-command-disagree.md)
- [Guesses at the token were not slowed if they came as cookies](cookies-test-token-guesses.md)
- [Signing out left a copied cookie valid](copied-cookie-outlives-sign-out.md)
- [A false answer that was drawn by credit left the answers claim holding](credit-mismatch.md)
- [After 2^32 changes, a replica's listings never ended](cursors-wrap.md)
- [A checker that was cut off during a gap made its own probes pass for customers](cut-off-checker-passes-for-customers.md)
- [Damage to a replica's files passed for a crash](damage-passes-for-a-crash.md)
- [A vault on damaged files said that it was ready, and confirmed text was then lost](damaged-vault-says-ready.md)
- [The deadline ran while honest vaults could not deliver](deadline-runs-without-vaults.md)
- [Deeply nested tool arguments got an honest operator mismatches on vLLM](deep-arguments-convicted-on-vllm.md)
- [The console's download lacked the report's SHA-256](download-is-a-stale-copy.md)
- [`enact` took out a replica that the others needed, and then hid that it had](enact-lost-the-majority.md)
- [One late seal gave an honest operator `unexplained-compute`](epoch-counted-too-long.md)
- [The text of a failed sample had one copy](failed-sample-has-one-copy.md)
- [After an amendment shortened `probe`, checkers slept on](faster-probes-begin-late.md)
- [One fatal request kept other false answers from their mismatch](fatal-request-shielded-others.md)
- [`verify` called a true finding unsound under the accord as it was signed](finding-unsound-after-amendment.md)
- [A first accord could have times that no healthy node keeps to](first-accord-took-too-short-times.md)
- [One vault with other terms made every gateway unready, even after it had stopped](foreign-vault-makes-gateways-unready.md)
- [`receipt verify` passed a line whose `response` was forged](forged-member-passes.md)
- [A forged receipt passed the probes if no complaint could be made of it](forged-receipt-for-lane-zero.md)
- [A tap committed frames that only vaults which had been moved away held](frames-confirmed-by-moved-vaults.md)
- [`fsck` called a sound folder damaged after a tap's key was replaced](fsck-ignores-saved-amendments.md)
- [A replica with a full disk logged an honest one as a liar](full-replica-names-liar.md)
- [Full replicas stopped the service until the third checker returned](full-replicas-wait-for-third-checker.md)
- [Two fuzzers failed on a busy machine, with nothing wrong](fuzzers-failed-on-a-busy-machine.md)
- [With two replicas measuring, a gap over the budget could give no finding](gap-budget-in-two-epochs.md)
- [`genesis` was refused just when the replica said to run it](genesis-advice-cannot-be-followed.md)
- [The Go verifier passed a cut stream as if it had ended](go-passes-cut-stream.md)
- [The banner stayed green after the accelerators were withdrawn](green-with-no-accelerators.md)
- [After an outage of the replicas, a vault waited a whole deadline at one bad tap](grown-timeout.md)
- [Schemas of the kinds that the guard lists still killed llama-server](guard-missed-listed-schemas.md)
- [The documented deployment did not start under the shipped systemd unit](guide-fails-under-systemd.md)
- [Strangers could run the office out of memory](headers-exhaust-the-office.md)
- [The vaults' simulation failed on seed 1000259, by its own fault](hedged-simulation-seed-1000259.md)
- [A bypass that held its streams open was compliant](held-streams-hide-bypass.md)
- [Idle anonymous connections stopped the draws](idle-connections-stop-draws.md)
- [JavaScript's `check` passed a saved request with other settings](js-passes-altered-request.md)
- [Two lagging replicas of six called the office, the checkers or the inspection late](lagging-replicas-blame.md)
- [A path that lost the vaults' large packets gave reveal-missed](large-packets-lost.md)
- [A dissent in late votes never reached the console](late-dissent.md)
- [After a late seal, a period lacked an epoch that overlapped it](late-seal-cuts-a-period.md)
- [A late sync spoiled a clean stop](late-sync-spoils-a-clean-stop.md)
- [Ledger time went back after a loss of disks, and an outage read as compliant](ledger-time-goes-back.md)
- [Taps went on serving while ledger time stood still, so no deadline ran](ledger-time-stops.md)
- [One lying replica could spoil an exported bundle](liar-spoils-export.md)
- [With 150 taps, a link that restarted stayed down until the epoch ended](link-waits-for-the-epoch.md)
- [One long answer stopped all pruning, and then every link](long-answer-stops-pruning.md)
- [A false answer got no verdict if the engine's rejection was over 16 MiB](long-rejection-gave-no-verdict.md)
- [Two long replays cancelled each other for ever](long-replays-cancelled-each-other.md)
- [`loss declare` with a wrong folder signed that the office had accepted nothing](loss-declared-from-a-wrong-folder.md)
- [After any amendment, `loss resume` failed on the hosts that had lost their disks](loss-resume-after-an-amendment.md)
- [A blob that was gone from every replica was never reported](lost-blob-unreported.md)
- [Two checkers' lost key files ended all verdicts, although the third had the key](lost-checker-keys-end-verdicts.md)
- [After a declared loss, the lost period was called compliant](lost-period-compliant.md)
- [Vaults kept matched text for good if its verdict came late](matched-samples-kept.md)
- [Later faults moved a period's mismatches out of it](mismatch-slides.md)
- [A moved tap was restarted on its old host, and the two ended each other's lanes](moved-node-restarted-on-old-host.md)
- [A moved tap went on opening lanes while it drained](moved-tap-drained-against-its-successor.md)
- [With every tap gone, no amendment could bring one back](no-amendment-without-a-tap.md)
- [Gateways did no idle work after an amendment declared a capacity](no-idle-work-after-amendment.md)
- [A bypass whose answers ended oddly was called an outage](odd-ending-hides-bypass.md)
- [JavaScript and Python called the true answers to three odd requests invalid](odd-requests-called-invalid.md)
- [With no release schedule, the office and a tap's key could prove inclusion without any replica](office-alone-proves-inclusion.md)
- [An office that was once started with a wrong accord forgot its last accepted root](office-forgets-last-root.md)
- [An office key that lacked the old draw key passed every check, and stopped the draws](office-key-lacked-the-old-draw-key.md)
- [An earlier accord silently got another identity](old-accord-gets-another-identity.md)
- [The runbook's remedy for lost data lost what had been confirmed meanwhile](old-disks-lose-newer-data.md)
- [Some proofs that earlier builds had saved read `invalid`](old-proofs-became-invalid.md)
- [One cut link between two replicas made a tap refuse 40% of its requests](one-cut-link-stops-service.md)
- [One false probe kept a later crash unexplained, and nothing named the checker](one-false-probe.md)
- [One opening could cost thousands of fetches in a row](opening-without-a-bound.md)
- [The console said "may be training" of a known outage](outage-looks-like-training.md)
- [Two runs that saved to one file dropped each other's proofs](overlapping-saves-drop-proofs.md)
- [Storage that misread for a moment made a replica destroy sound files](passing-misread-destroys-files.md)
- [A tap that had been paused served a withdrawn model](paused-tap-served-a-withdrawn-model.md)
- [A bypass with a copy of a tap's key went unseen if its receipts named a forgotten record](probes-accept-expired-receipts.md)
- [The operator could have checkers send requests into their own networks](probes-follow-redirects.md)
- [A link that refused one form of request kept probes from all the others](probes-stick-to-a-refused-form.md)
- [A proxy's timeout told the client that its request was bad](proxys-timeout-blamed-the-request.md)
- [The Python package rejected true answers if the User-Agent had `ai-sdk` in it](python-rejects-memos.md)
- [An exchange was not saved if the callback was asynchronous, or if the program stopped at `finish_reason`](python-save-is-skipped.md)
- [True receipts read `invalid` after a successor accord](receipt-invalid-after-successor.md)
- [After a redirect, `openai` sent the prompt again and hid the failed check](redirect-resends-prompt.md)
- [A claim that was refused could still use up a lane](refused-claim-wastes-a-lane.md)
- [One refused post of the standing blocked all later ones](refused-post-blocks-standings.md)
- [A retired tap that was listed again got no lane until that amendment's epoch](relisted-tap-gets-no-lane.md)
- [A confirmed note was never shown if it repeated the one before](repeated-note-is-dropped.md)
- [One lying replica with a tap's replaced key convicted the operator](replaced-key-frames-the-operator.md)
- [A replayer trusted a server that had been given other weights, or had gone](replayer-trusted-a-reloaded-server.md)
- [One replica could run the others out of memory](replica-exhausts-replica.md)
- [A replica started on a copy of another's folder](replica-starts-on-a-peers-folder.md)
- [Replicas on old copies lost confirmed answers and published second roots](replicas-on-old-copies.md)
- [A report that ended on 9999-12-31 was an empty success](report-empty-for-far-date.md)
- [After a late vote, no bundle on offer had the report's SHA-256](report-hash-after-late-vote.md)
- [After an amendment had retired every tap, a gateway or a vault that restarted stopped the old links](restart-admits-no-retiring-tap.md)
- [A restarted office said that an old finding did not exist](restarted-office-denies-old-findings.md)
- [A restarted office said that there were no findings](restarted-office-lists-no-findings.md)
- [`keys retention add` from an old copy of the key folder destroyed the key in use](retention-add-from-old-key-files.md)
- [Rotating the retention key overlooked a retiring gateway, and deleted the key that it used](retention-drop-forgets-a-retiring-gateway.md)
- [`keys retention` handed out a signing key that an amendment had replaced](retention-hands-out-a-replaced-key.md)
- [A dead vault that had been replaced kept lost samples from being given up](retired-vault-holds-up-a-miss.md)
- [While a retired vault stayed, links that restarted often were down until the epoch ended](retired-vault-keeps-a-link-down.md)
- [Retired vaults left with the only shards, after an amendment shortened the epoch](retired-vaults-leave-too-soon.md)
- [`receipt verify --save FILE FILE` deleted lines that were added while it ran](save-deletes-appended-lines.md)
- [`receipt verify --save` threw away the proofs that it had fetched](save-drops-fetched-proofs.md)
- [`--save FILE FILE` put two exchanges on one line](save-glues-appended-lines.md)
- [`--save FILE FILE` by root took the file away from the program](save-takes-file-from-its-owner.md)
- [`--save OUT FILE` deleted the proofs of earlier runs](save-to-another-file-drops-proofs.md)
- [`export --saved` needed a majority after a restart](saved-export-needs-a-majority.md)
- [Without a majority of the replicas, a saved violation did not show](saved-violations-hidden-without-a-majority.md)
- [Saving in place dropped the file's access control list](saving-drops-the-acl.md)
- [Two paused replicas of six made a false finding of seal-overdue](seal-seen-late.md)
- [After one finding of a bypass, a later bypass of the same lane was compliant](second-bypass.md)
- [A second suspension of the replicas within a minute counted as recorded time](second-suspension-hidden.md)
- [A server with another chat template was taken for the declared one](server-taken-for-another-profile.md)
- [A llama-server's own stop string reached answers](servers-stop-string-reached-answers.md)
- [Taps refused everything while the audit was slow but moving](slow-audit-stops-taps.md)
- [A bypass that one checker saw was called an outage if its answer was slow](slow-bypass.md)
- [An old file of terms brought replaced keys back](stale-terms-brought-keys-back.md)
- [A tap's own pause or backlog gave a prompt client 408](stalled-tap-blames-client.md)
- [After a power cut, vaults without their disks went on confirming writes](stand-in-disks-after-a-power-cut.md)
- [The standing called verdicts overdue before the reveals were due](standing-ignores-longer-deadline.md)
- [`status` called nodes well that could do no work](status-called-stuck-nodes-well.md)
- [A stop string that never occurred dropped the end of an answer](stop-string-dropped-the-end.md)
- [A vLLM that was stopping gave good requests 400](stopping-engine-blamed-the-request.md)
- [Storage that was away for twenty seconds under running vaults gave final misses](storage-away-for-a-while.md)
- [A stranger with 512 addresses had the inspectors' connections closed](strangers-evict-inspectors.md)
- [A tab before a key escaped the guide's billing](tab-before-key-escaped-the-bill.md)
- [An accord could be deployed with three or five replicas](three-or-five-replicas-were-accepted.md)
- [Guesses at the console's token were not slowed](token-guesses-not-slowed.md)
- [Nodes of an accord and of its successor worked together](two-accords-work-together.md)
- [Two clocks that stepped forwards invented an outage and training](two-clock-steps.md)
- [Two lost disks lost confirmed text while `status` said three, and ruined later answers too](two-disks-lost-while-status-says-three.md)
- [With two replicas' hosts lost, no loss could be declared](two-replica-hosts-lost.md)
- [`verify` called a true but unfinished bundle unsound](unfinished-bundle-called-unsound.md)
- [An upgrade hid every closed epoch, and then crashed the replicas](upgrade-neither-done-nor-refused.md)
- [Vaults said that confirmed data was lost when none was](vault-false-loss-alarm.md)
- [A vault deleted an intact file that read as zeros at its start](vault-file-reads-as-zeros.md)
- [Vaults said that all was well after confirmed text was gone](vault-loss-unreported.md)
- [A vault that lacked the retention key in use said that it was ready](vault-ready-without-the-key.md)
- [A vault started on a copy of another vault's folder](vault-starts-on-a-peers-folder.md)
- [A vault did not notice that its folder had been swapped for another of its own](vaults-folder-swapped.md)
- [A gateway went on serving from a vLLM that joins tokens](vllm-that-joins-tokens-was-used.md)
- [The webhook gave up a change of standing that it could not deliver](webhook-skips-changes.md)
- [A wiped office called true receipts invalid until it reached a replica](wiped-office-calls-receipt-invalid.md)
- [Replicas that were wiped in turn forgot the open epoch's age](wiped-replicas-stretch-the-epoch.md)
- [A restart made the office report that its witness had seen another history](witness-conflict-after-restart.md)
- [Running vaults confirmed writes on bare mount points](writes-on-a-bare-mount-point.md)
- [One wrong paste for the draw key ended the accord](wrong-draw-key-ended-the-accord.md)
