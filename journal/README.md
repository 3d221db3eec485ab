# Journal

Each design decision and each bug, with what was tried and what failed. An entry describes the code of its
time; [the manual](../README.md#documentation) describes the present. `scripts/index-journal` writes this index.

## Decisions

- [Rate and time limits apply to an actor, on its server](decisions/actor-limits.md)
- [Keeping addresses current](decisions/addresses.md)
- [Gateway affinity, and packet loss on client sockets](decisions/affinity.md)
- [The archive](decisions/archive.md)
- [Balancing shards and replicas](decisions/balancing.md)
- [Bans, a limit on players, and rate limits of actions](decisions/bans.md)
- [The baseline: v0.1.0](decisions/baseline.md)
- [The benchmark and its checker](decisions/benchmark.md)
- [One budget for bulk work](decisions/bulk-budget.md)
- [Bursts on a few hot objects](decisions/bursts.md)
- [Planning replicas against capacity](decisions/capacity-planning.md)
- [Capture without stalls](decisions/capture.md)
- [Stores keep a checkpoint of the whole catalog](decisions/catalog-checkpoint.md)
- [The checker against the deliberate defects](decisions/checker-defects.md)
- [Code structure after the redesign](decisions/code-structure.md)
- [A cold start completes the newest stored epoch](decisions/cold-start.md)
- [Columns for gold and positions](decisions/columns.md)
- [Consensus and the restart rule](decisions/consensus.md)
- [Continents](decisions/continents.md)
- [A continuous backup is segments on top of ordinary copies](decisions/continuous-backup.md)
- [Correlated storage faults in the simulator](decisions/correlated-storage-faults.md)
- [What the fixes of the fourth to sixth releases cost together](decisions/cost-of-the-fixes.md)
- [What the ninth release's fixes cost](decisions/cost-of-the-ninth-release.md)
- [The core is four crates](decisions/crates.md)
- [Credentials by machine and role](decisions/credentials.md)
- [The C# SDK's JSON library and threads](decisions/csharp-sdk.md)
- [The cut protocol](decisions/cut-protocol.md)
- [One decaying score for each disk](decisions/disk-scores.md)
- [Disks that fill, and the snapshot that undoes a restore](decisions/disk-space.md)
- [Figures of earlier versions](decisions/earlier-figures.md)
- [Tick gaps during a full snapshot](decisions/full-snapshots.md)
- [The CPU time of gateways and routers](decisions/gateway-cost.md)
- [Histories](decisions/histories.md)
- [Ids that a busy zone cannot use up](decisions/ids.md)
- [The independent check](decisions/independent-check.md)
- [Mirrors while a full set is due](decisions/interim-mirror-deltas.md)
- [Jobs, wall-clock timers and pushed events](decisions/jobs.md)
- [Keyed objects](decisions/keyed-objects.md)
- [Operations on large objects](decisions/large-objects.md)
- [Running a shard before its cold rows have loaded](decisions/lazy-loading.md)
- [Leaving a slow host within a second](decisions/leaving-slow-hosts.md)
- [Live patches](decisions/live-patches.md)
- [Links inside a host](decisions/local-links.md)
- [A reconnect displaces no later login](decisions/login-order.md)
- [Only the leader declares a chain lost](decisions/lost-chains.md)
- [Two lost disks](decisions/lost-disks.md)
- [Metrics from the leader](decisions/monitoring.md)
- [Paths that drop only large packets](decisions/mtu-black-holes.md)
- [Failures in the later step of an exchange or a creation](decisions/multi-step-failures.md)
- [Off-site copies](decisions/offsite.md)
- [Earlier timings of operations](decisions/operation-times.md)
- [Ordered indexes](decisions/ordered-indexes.md)
- [The outbox](decisions/outbox.md)
- [Each SDK delivers outcomes through one ordered stream](decisions/outcome-stream.md)
- [Overload, and the burst after a long rollback](decisions/overload.md)
- [Paged layers: reading one object, or only the hot rows](decisions/paged-layers.md)
- [Checking a patch against the stored world](decisions/patches.md)
- [One sync for each frame](decisions/prewritten-logs.md)
- [Knowing which nodes run, and stopping them](decisions/process-supervision.md)
- [Public ports and DNS](decisions/public-ports.md)
- [Quarantining a handler before the rollback](decisions/quarantine.md)
- [Real machines](decisions/real-machines.md)
- [Deciding to roll back](decisions/recovery.md)
- [The reference game's world and simulation](decisions/reference-game.md)
- [Repair plans](decisions/repair-plans.md)
- [Stores report facts, and one module counts replicas](decisions/replica-counting.md)
- [Many targets for a lost store's repair](decisions/replica-layout.md)
- [Resources](decisions/resources.md)
- [Resuming after a lost machine](decisions/restore.md)
- [The actions that follow a rollback](decisions/resubmission.md)
- [Flow control for results](decisions/result-flow-control.md)
- [A client carries the record of its lost actions](decisions/revived-actions.md)
- [The latency of a round](decisions/round-latency.md)
- [Routers on a grid](decisions/routers.md)
- [Evicting cold rows](decisions/row-eviction.md)
- [Scaling](decisions/scaling.md)
- [The tick thread is scheduled by time](decisions/scheduler.md)
- [A second game, and a page to play on](decisions/second-game.md)
- [The CPU time of servers and of the leader](decisions/server-cost.md)
- [Player sessions](decisions/sessions.md)
- [Shard placement: memory limits and concurrent handoffs](decisions/shard-placement.md)
- [Histories in the simulator](decisions/simulated-histories.md)
- [Routers in the simulator](decisions/simulated-routers.md)
- [The simulator](decisions/simulator.md)
- [Rounds on hosts that lose CPU time](decisions/slow-host-rounds.md)
- [Leaving a slow machine](decisions/slow-machines.md)
- [Tick gaps on a host that loses CPU time](decisions/slow-ticks.md)
- [What grows in a long run](decisions/soak.md)
- [Spaces](decisions/spaces.md)
- [The spatial index, walkers and the cost of a transfer](decisions/spatial-index.md)
- [Speed on one machine](decisions/speed.md)
- [The CPU time of stores, and what is left of the others'](decisions/store-cost.md)
- [One damage state, and deletion only with a proof](decisions/store-damage.md)
- [Inputs, topics and subscriptions](decisions/subscriptions.md)
- [The supervisor owns the processes, and SIGTERM drains](decisions/supervisor.md)
- [Identifying systems across patches](decisions/system-identity.md)
- [Metadata is stored with its names](decisions/tagged-metadata.md)
- [Deltas store only the changes to their tails](decisions/tail-changes.md)
- [Client tokens have Ed25519 signatures, and their public keys are part of the trust](decisions/token-keys.md)
- [The transfer log](decisions/transfer-log.md)
- [Transport](decisions/transport.md)
- [Which tuning mechanisms stay](decisions/tuning.md)
- [Recording the layouts of stored types](decisions/type-layouts.md)
- [A budget for the searches of a view refresh](decisions/view-budget.md)
- [Views and replicas across borders](decisions/views.md)
- [Where the time goes at full size](decisions/where-the-time-goes.md)
- [The customer's whole world on separate machines](decisions/whole-world-runs.md)
- [A world's identity](decisions/world-identity.md)
- [Splitting a crowded zone](decisions/zone-splitting.md)

## Bugs: backup

- [Each push reset the age of a stalled backup after a backward step of the clock](bugs/backup/backup-age-after-clock-step.md)
- [A busy world's backup had an age near 0](bugs/backup/backup-age-of-busy-world.md)
- [A clone that pushed first took over the backup location (partly fixed)](bugs/backup/backup-clone.md)
- [A typo in the configuration made backups unrestorable](bugs/backup/backup-config-typo.md)
- [`backup restore` ended an operator's quarantine](bugs/backup/backup-drops-quarantine.md)
- [A prune deleted the copy of `before-restore-of-ID`](bugs/backup/backup-late-name.md)
- [A certificate of role `machine` could push a backup](bugs/backup/backup-machine-role.md)
- [A lost snapshot stopped every push, and a push during a restore omitted snapshots](bugs/backup/backup-omitted-snapshots.md)
- [A push exited with 0 over silent corruption in a large copy](bugs/backup/backup-partial-scrub.md)
- [A prune during a paused push could leave a listed copy damaged](bugs/backup/backup-prune-race.md)
- [One failed `stat` or `open` destroyed a copy, or chose the wrong one](bugs/backup/backup-read-errors.md)
- [`backup push --take-over` could fail for good](bugs/backup/backup-take-over-refused.md)
- [A drill's clone advertised production's gateways](bugs/backup/clone-advertises-production.md)
- [A push made the backup go back in time](bugs/backup/copy-hides-later-segments.md)
- [A backup could stay damaged until the daily verification (partly fixed)](bugs/backup/corruption-between-verifications.md)
- [With a damaged segment, `push` and `follow` called a healthy cluster stale](bugs/backup/damaged-segment-blocks-push.md)
- [At a long snapshot interval, `down --push` still stopped the world with a stale backup](bugs/backup/down-push-ignores-unsaved-changes.md)
- [`down --push` stopped the world with a stale backup](bugs/backup/down-push-leaves-stale-backup.md)
- [Drills used up a backup's generations](bugs/backup/drills-use-up-generations.md)
- [A fence stopped the backups of the cluster to which a location was returned](bugs/backup/fence-blocks-returned-location.md)
- [The follower stopped copying for good after a rotation of credentials](bugs/backup/follower-keeps-old-credentials.md)
- [The memory of `backup follow` kept growing](bugs/backup/follower-memory-grows.md)
- [A follower stopped at a lost snapshot, and segments outlived their copies](bugs/backup/follower-stops-at-lost-snapshot.md)
- [After an unmount, the follower wrote to the local disk and reported success](bugs/backup/follower-writes-below-mount-point.md)
- [`backup follow` uploaded a full snapshot twice (partly fixed)](bugs/backup/full-snapshot-uploaded-twice.md)
- [A missing segment or a damaged pack went unnoticed](bugs/backup/missing-segment-passes-verify.md)
- [A push of the original cluster was refused as a clone's](bugs/backup/original-refused-as-clone.md)
- [One of two concurrent prunes reported damage in an intact backup](bugs/backup/overlapping-prunes-report-damage.md)
- [A paused `backup push` undid another cluster's take-over](bugs/backup/paused-push-undoes-take-over.md)
- [A prune that overlapped a take-over deleted the new cluster's layers](bugs/backup/prune-beside-take-over.md)
- [A prune deleted a copy that had been named during its scrub](bugs/backup/prune-deletes-named-copy.md)
- [A push against an outdated catalog recorded a fork that did not exist](bugs/backup/push-during-recovery-records-fork.md)
- [A push judged the newest copy, and a restore took the end of its segments](bugs/backup/push-ignores-segments.md)
- [A `recovered-ID` copy used up a day of `backup prune --keep-daily`](bugs/backup/recovered-copy-counts-as-day.md)
- [Backups took generation 0 of a `recovered-ID` snapshot for its real one](bugs/backup/recovered-copy-has-generation-zero.md)
- [`backup follow` took its own cluster for a clone](bugs/backup/replaced-machines-taken-for-clone.md)
- [A restore of the old cluster's copy told clients the opposite of the truth](bugs/backup/restore-after-take-over.md)
- [A restored backup had shards of a new world](bugs/backup/restore-creates-shards.md)
- [`backup restore` depended on the newest manifest and on every recent claim](bugs/backup/restore-reads-only-newest.md)
- [S3: no checksums, encoded prefixes, and a copy missing from a report](bugs/backup/s3-checksums-and-prefixes.md)
- [One truncated S3 response failed a push or a prune](bugs/backup/s3-truncated-response.md)
- [A push against an outdated catalog erased quarantines from the backup](bugs/backup/stale-push-erases-quarantine.md)
- [A copied cluster's take-over did not refuse the original](bugs/backup/take-over-accepts-original.md)
- [`up` created a new world after an unfinished `backup restore`](bugs/backup/up-after-unfinished-backup-restore.md)

## Bugs: catalog reconstruction

- [`--accept-data-loss` refused although retained snapshots were intact](bugs/catalog-reconstruction/accept-data-loss-refused.md)
- [`--accept-data-loss` passed over whole snapshots](bugs/catalog-reconstruction/accept-data-loss-skips-snapshots.md)
- [The catalog gained operations without a new version](bugs/catalog-reconstruction/catalog-version-not-raised.md)
- [A cold start from old disks does not wait for a late current one (partly open)](bugs/catalog-reconstruction/cold-start-from-old-disks.md)
- [A `manager recover` that had failed took effect later](bugs/catalog-reconstruction/failed-recover-takes-effect.md)
- [A store that returned after a recovery blocked the world again](bugs/catalog-reconstruction/fork-found-again.md)
- [A data directory of format 1 joined any world (partly open)](bugs/catalog-reconstruction/format-1-joins-any-world.md)
- [Ids can repeat across histories, and can run out (open)](bugs/catalog-reconstruction/ids-across-histories.md)
- [The loss of a forced leader blocked the world although the old quorum returned](bugs/catalog-reconstruction/lost-forced-leader.md)
- [Three SDKs dropped the notice of a lost history before a refusal](bugs/catalog-reconstruction/lost-history-before-refusal.md)
- [A stale catalog blocked the world although a manager with the newer one had returned](bugs/catalog-reconstruction/newer-catalog-ignored.md)
- [Nodes took a sibling history's numbers for their own](bugs/catalog-reconstruction/numbers-of-sibling-history.md)
- [After a fork, an abandoned branch could supply the chosen one's epochs](bugs/catalog-reconstruction/overlapping-branches.md)
- [The leader's own recovery blocked a running world](bugs/catalog-reconstruction/own-recovery-blocks-world.md)
- [`manager recover` asked for a store that had just been removed](bugs/catalog-reconstruction/recover-awaits-removed-store.md)
- [`manager recover` deposed a working leader, and lost what it completed meanwhile](bugs/catalog-reconstruction/recover-beside-leader.md)
- [A store with unread files counted as a witness in `manager recover`](bugs/catalog-reconstruction/recover-damaged-witness.md)
- [`manager recover` dropped a snapshot that was created just before](bugs/catalog-reconstruction/recover-drops-new-named-snapshot.md)
- [`manager recover` from an outdated catalog deleted `before-restore-of-ID`](bugs/catalog-reconstruction/recover-drops-replaced-world.md)
- [A recovery dropped retained snapshots, or their names](bugs/catalog-reconstruction/recover-drops-retained-snapshots.md)
- [`manager recover` forgot drains that only the lost catalogs had](bugs/catalog-reconstruction/recover-forgets-drains.md)
- [After a recovery, a retained snapshot named other servers](bugs/catalog-reconstruction/recover-forgets-owners.md)
- [`manager recover` did not wait for unread `recovery` files](bugs/catalog-reconstruction/recover-ignores-unread-record.md)
- [`manager recover` lost an idle world's time (partly open)](bugs/catalog-reconstruction/recover-loses-idle-time.md)
- [`manager recover` trusted outdated replica groups](bugs/catalog-reconstruction/recover-outdated-groups.md)
- [`manager recover` refused stores long after their misreads had ended](bugs/catalog-reconstruction/recover-refused-after-misreads.md)
- [`manager recover` took running stores for down](bugs/catalog-reconstruction/recover-refuses-added-stores.md)
- [`manager recover` released a quarantine](bugs/catalog-reconstruction/recover-releases-quarantine.md)
- [`manager recover` gave a snapshot's name to a second one](bugs/catalog-reconstruction/recover-repeats-named-order.md)
- [`manager recover` removed machines that were added after an old removal](bugs/catalog-reconstruction/recover-resumes-old-removal.md)
- [`manager recover` from an outdated catalog retained a deleted snapshot again](bugs/catalog-reconstruction/recover-retains-deleted-snapshot.md)
- [`manager recover` failed on a slow disk, although the recovery finished](bugs/catalog-reconstruction/recover-times-out-on-slow-disk.md)
- [A recovery after machine losses failed the simulator's check for a lost snapshot](bugs/catalog-reconstruction/recovery-after-machine-losses.md)
- [`manager recover` refused because of a store's error that was about to end](bugs/catalog-reconstruction/recovery-keeps-transient-read-error.md)
- [During a recovery, commands said that the world had not been created](bugs/catalog-reconstruction/recovery-reported-as-no-world.md)
- [Directories that were issued again created a new world](bugs/catalog-reconstruction/reissued-directory-creates-world.md)
- [A restored cluster told clients of an unknown history that their lost actions had survived](bugs/catalog-reconstruction/restore-misplaces-unknown-history.md)
- [The survivor of an interrupted `manager recover` deposed a working leader](bugs/catalog-reconstruction/returned-forced-leader.md)
- [A leader with a reverted catalog heard from no store](bugs/catalog-reconstruction/reverted-leader-hears-no-store.md)
- [A cold start ignored a later generation that a store had saved](bugs/catalog-reconstruction/saved-generation-without-watermark.md)
- [A store could serve a sibling history's snapshot of the same number](bugs/catalog-reconstruction/store-serves-sibling-history.md)
- [The supervisor could start an ordinary manager in place of the forced one](bugs/catalog-reconstruction/supervisor-preempts-recovery.md)
- [An interrupted recovery could not be repeated if its survivor led the old quorum](bugs/catalog-reconstruction/survivor-leads-old-quorum.md)
- [A read error in a manager's log blocked a cold start](bugs/catalog-reconstruction/unreadable-catalog.md)
- [An unreadable `world-id` kept a store or manager from starting](bugs/catalog-reconstruction/unreadable-world-id.md)

## Bugs: commands

- [The benchmark understated the resume after an outside fault](bugs/commands/bench-understates-resume.md)
- [A failed verification exited with 0 on a closed pipe](bugs/commands/closed-output.md)
- [Commands could wait for good](bugs/commands/commands-without-deadline.md)
- [Concurrent additions all succeeded, and added one machine](bugs/commands/concurrent-additions.md)
- [Two concurrent removals of machines stopped all saving](bugs/commands/concurrent-removals.md)
- [Nothing excluded an undrain, or another machine's restart, during `machine restart`](bugs/commands/concurrent-restarts.md)
- [`machine safe-to-destroy` approved the only copies of the transfer log](bugs/commands/destruction-ignores-stopped-stores.md)
- [Errors in the cluster directory counted as absent files](bugs/commands/directory-errors-as-absence.md)
- [`down` stopped almost nothing if its own directory could not create a file](bugs/commands/down-in-full-directory.md)
- [`down` and `machine replace` left nodes running](bugs/commands/down-leaves-nodes.md)
- [`down` exited with 0 although it had lost accepted actions](bugs/commands/down-loses-actions.md)
- [`down` exited with 0 while a manager that had just been added kept running](bugs/commands/down-misses-added-node.md)
- [`down` took a machine between two restarts for stopped](bugs/commands/down-misses-restarting-machine.md)
- [`down` exited with 0 while a machine with a full disk kept running](bugs/commands/down-on-full-disk.md)
- [A drain ended before the new owner had the cold rows](bugs/commands/drain-ends-before-cold-rows.md)
- [The drain of a machine without servers moved nothing](bugs/commands/drain-of-machine-without-servers.md)
- [The dry run of a patch kept crashed servers from restarting](bugs/commands/dry-run-valid-config.md)
- [A fourth member counted as a missing replica](bugs/commands/extra-member-counts-as-missing.md)
- [A copy of the transfer log kept records that the world had lost](bugs/commands/follower-kept-lost-records.md)
- [A follower skipped the records of disks that were only absent](bugs/commands/follower-skipped-records-of-absent-disks.md)
- [A foreground `up` stopped the world after an error of its own](bugs/commands/foreground-up-stops-world.md)
- [A gateway that restarted after the final snapshot accepted actions](bugs/commands/gateway-restarts-after-final-snapshot.md)
- [A host kept a wrong `transport.mode` after its file was corrected](bugs/commands/host-keeps-wrong-transport-mode.md)
- [Hosts start with different transport modes](bugs/commands/hosts-start-with-different-transport-modes.md)
- [An interrupted drain or split undid a later `undrain` or `merge`](bugs/commands/interrupted-command-undoes-later.md)
- [`resource set` misread some files, and JSON files with a byte order mark were refused](bugs/commands/json-files-misread.md)
- [A machine that crashed during `down` or its removal was started again](bugs/commands/machine-crashes-during-its-stop.md)
- [A mistyped `machine readdress` on a follower took effect at a later election](bugs/commands/mistyped-readdress.md)
- [A host that started between an edit of `transport.mode` and `down` was cut off](bugs/commands/new-host-uses-edited-transport-mode.md)
- [A `machine restart` that overlapped another, or an undrain, rolled the world back](bugs/commands/overlapping-restarts-roll-back.md)
- [The machines of a quorum stopped 2 s before their timeout](bugs/commands/quorum-stops-before-timeout.md)
- [`machine ready` succeeded before the machine had the transfer log](bugs/commands/ready-before-transfer-log.md)
- [A removal dropped a misreading store that had a snapshot's last copy](bugs/commands/removal-drops-misread-last-copy.md)
- [`machine remove` never ended if every other server was drained](bugs/commands/removal-leaves-drained-servers.md)
- [`machine remove` did not report the nodes that a hung disk kept running](bugs/commands/removal-misses-hung-machine.md)
- [`machine remove` panicked after a live patch](bugs/commands/removal-panics-after-patch.md)
- [A removal waited for a failed store without saying so](bugs/commands/removal-waits-without-message.md)
- [`repair apply` failed with "the leader does not answer" while the leader answered](bugs/commands/repair-plan-starves-its-status-requests.md)
- [Repeats of one action grew a gateway by 2 GB](bugs/commands/repeated-action-output.md)
- [The repeat of an interrupted `machine restart` started a stopped machine without a supervisor](bugs/commands/repeated-restart-leaves-no-supervisor.md)
- [With two of three disks full, the replacement of a running machine never finished](bugs/commands/replace-of-full-store-hangs.md)
- [`machine replace` removed the healthy successor of an interrupted one](bugs/commands/replace-removes-healthy-machine.md)
- [With one of three machines dead and another's disk full, the replacement never finished](bugs/commands/replace-waits-for-failing-disk.md)
- [With two of three machines dead, the replacement of one never finished](bugs/commands/replace-waits-for-other-dead-machine.md)
- [A request that met its supervisor's exit waited for 130 s](bugs/commands/request-at-supervisor-exit.md)
- [`resource show` failed for a large value, and `resource` hung without an operator's certificate](bugs/commands/resource-show-fails.md)
- [`machine restart` killed a drained server that had shards again](bugs/commands/restart-kills-reloaded-server.md)
- [`machine restart` killed a second voter](bugs/commands/restart-kills-second-voter.md)
- [`machine restart` started nodes after `down` had succeeded](bugs/commands/restart-undoes-down.md)
- [`machine restart` ended a drain that an operator had requested](bugs/commands/restart-undrains-from-stale-record.md)
- [A rolling change of `transport.mode` rolled the world back](bugs/commands/rolling-transport-change.md)
- [`--set` deleted comments](bugs/commands/set-deletes-comments.md)
- [The first `up` of an unoptimized game failed](bugs/commands/slow-start-unoptimized.md)
- [A machine that got SIGTERM after the final snapshot exited with 1](bugs/commands/stop-after-final-snapshot.md)
- [A stop beside one broken link paused saving](bugs/commands/stop-beside-broken-link.md)
- [A machine that had just started got the release of its earlier stop](bugs/commands/stop-gets-earlier-release.md)
- [SIGTERM released the only copies of retained snapshots](bugs/commands/stop-releases-last-copies.md)
- [A machine without shards exited with "the world may roll back"](bugs/commands/stop-reports-rollback-without-shards.md)
- [A reverted patch ran with the configuration of a stopped node](bugs/commands/stopped-node-revives-configuration.md)
- [A raised drain timeout had no effect after `machine restart`](bugs/commands/supervisor-keeps-drain-timeout.md)
- [One failed `open` ended a supervisor, and a damaged lock file kept a node down](bugs/commands/supervisor-read-errors.md)
- [A suspended command failed with "no manager is reachable"](bugs/commands/suspended-command-times-out.md)
- [One outdated host made every `up` stop its own nodes](bugs/commands/up-stops-healthy-machines.md)
- [`up --detach --machine` exited with 0 although the cluster stayed blocked](bugs/commands/up-succeeds-while-blocked.md)

## Bugs: consensus

- [A busy leader resigned, and so did each successor](bugs/consensus/busy-leader-resigns.md)
- [A cold start waited for a lost voter (partly open)](bugs/consensus/cold-start-blocked-by-voters.md)
- [Voters gathered on one machine or in one rack](bugs/consensus/concentrated-voters.md)
- [After one disk stall, the loss of one machine blocked the world](bugs/consensus/disk-stall-concentrates-voters.md)
- [Two disks that were lost in turn could elect two leaders](bugs/consensus/election-two-lost-disks.md)
- [Each change of the leader restarted every probation](bugs/consensus/leader-change-restarts-probation.md)
- [Plans and probes held the leader's thread for seconds in large worlds](bugs/consensus/long-steps-of-the-leader.md)
- [Managers kept the wall clock of their start](bugs/consensus/manager-wall-clock.md)
- [A removal waited for a successor of its voter, which the leader never added](bugs/consensus/removal-waits-for-voter.md)
- [A departing leader chose a successor with a slow disk](bugs/consensus/removed-leader-chooses-slow-voter.md)
- [`machine restart` could not install a higher `manager.voter_count`](bugs/consensus/restart-refuses-more-voters.md)
- [`machine restart` waited for a voter that no leader would promote](bugs/consensus/restart-waits-for-impossible-voter.md)
- [A voter with a slow disk blocked the next election](bugs/consensus/slow-voter-blocks-election.md)
- [A starved leader detected a lost zone after 9.7 s](bugs/consensus/starved-leader-delays-rollback.md)
- [Requests from many machines held the leader's thread for over a second](bugs/consensus/waiting-requests-hold-leader.md)

## Bugs: credentials

- [A manager that was down during a revocation kept an older admin token](bugs/credentials/absent-manager-keeps-admin-token.md)
- [An authority that no manager has seen survives `revoke` and `retire`](bugs/credentials/authority-unknown-to-managers.md)
- [One broken link to the leader kept revoked rights alive](bugs/credentials/broken-leader-link-keeps-rights.md)
- [An isolated gateway ran a banned player's actions when it returned](bugs/credentials/isolated-gateway-runs-banned-actions.md)
- [`credentials issue` failed for a restored cluster while the old one ran](bugs/credentials/issue-refused-beside-old-cluster.md)
- [A removed machine could sign an operator's token](bugs/credentials/machine-signs-operator-token.md)
- [A new host accepts a `token.secret` that was replaced before it was issued](bugs/credentials/new-host-accepts-replaced-secret.md)
- [A gateway that could not send ran a banned player's actions when it could again](bugs/credentials/one-way-partition-runs-banned-actions.md)
- [An operator's certificate expired without a warning](bugs/credentials/operator-certificate-expiry.md)
- [A renewal from an outdated directory made a replaced admin token valid again](bugs/credentials/outdated-directory-reinstalls-admin-token.md)
- [A compromised server can replace its shards in recent snapshots (open)](bugs/credentials/owner-replaces-recent-snapshot.md)
- [A paused server ran a banned player's actions](bugs/credentials/paused-server-runs-banned-actions.md)
- [A PEM file with a byte order mark was refused with the wrong cause](bugs/credentials/pem-byte-order-mark.md)
- [A removed machine kept its certificate, and its names were used again](bugs/credentials/removed-machine-keeps-rights.md)
- [No renewal repaired a damaged `trust.json`](bugs/credentials/renewal-copies-damaged-trust.md)
- [A renewal without a leader could take the role `manager` away](bugs/credentials/renewal-drops-manager-role.md)
- [A renewal from a retired authority stops the world at the next restart](bugs/credentials/renewal-from-retired-authority.md)
- [A renewal made a revoked operator's admin token valid again](bugs/credentials/renewal-reinstalls-admin-token.md)
- [A renewal reinstalled a replaced `token.secret`](bugs/credentials/renewal-reinstalls-token-secret.md)
- [A renewal made a leaked admin token valid, and revoked its replacement](bugs/credentials/renewal-revokes-new-admin-token.md)
- [`up --restore` always failed with a machine's certificate](bugs/credentials/restore-flag-machine-certificate.md)
- [`token-key add` could report a retired key as added](bugs/credentials/retired-key-reported-as-added.md)
- [An excluded manager confirmed a revocation](bugs/credentials/revocation-confirmed-by-excluded-manager.md)
- [A revoked operator could restore the world](bugs/credentials/revocation-undone.md)
- [`revoke operator` succeeded although that holder had the key of the authority in use](bugs/credentials/revoke-first-operator.md)
- [`revoke` missed an operator who had rotated before the upgrade](bugs/credentials/revoke-misses-earlier-rotation.md)
- [A revoked operator could restore the world with the admin token](bugs/credentials/revoked-operator-keeps-admin-token.md)
- [The trace log had whole tokens](bugs/credentials/token-in-trace-log.md)

## Bugs: gateway and sessions

- [One broken link kept some players waiting for 12 s](bugs/gateway-and-sessions/broken-link-holds-players.md)
- [The queued actions of a banned player kept starting](bugs/gateway-and-sessions/closed-connection-keeps-acting.md)
- [A client never learned that the action which destroyed its actor was durable](bugs/gateway-and-sessions/destroyed-actor-outcome.md)
- [An eviction hid the actions that old disks had lost](bugs/gateway-and-sessions/eviction-hides-lost-actions.md)
- [A full gateway answered no health check](bugs/gateway-and-sessions/full-gateway-answers-no-health-check.md)
- [A gateway was ready while the world was blocked](bugs/gateway-and-sessions/gateway-ready-while-blocked.md)
- [A client got `history_lost` after it had already resumed on a fork's chosen branch](bugs/gateway-and-sessions/history-lost-after-forks-choice.md)
- [The idle client of a destroyed actor was told after up to 25 s](bugs/gateway-and-sessions/idle-client-of-destroyed-actor.md)
- [An invented `resume` passed `gateway.max_players`](bugs/gateway-and-sessions/invented-resume-passes-limit.md)
- [A kicked client that lagged missed its error](bugs/gateway-and-sessions/kicked-client-misses-error.md)
- [A bulk submission of large actions ended in `lost`](bugs/gateway-and-sessions/large-pipelined-actions-lost.md)
- [Large replies exhausted a server](bugs/gateway-and-sessions/large-replies.md)
- [A session that old disks had lost was reported as evicted](bugs/gateway-and-sessions/lost-session-reported-as-evicted.md)
- [A player that disconnected while it migrated stayed online](bugs/gateway-and-sessions/migrating-player-stays-online.md)
- [A client that follows an affinity hint can escape a kick (open)](bugs/gateway-and-sessions/move-escapes-kick.md)
- [An older connection displaced a move, and a second move displaced a login](bugs/gateway-and-sessions/move-order.md)
- [A result of an earlier release claimed to have started in its last epoch](bugs/gateway-and-sessions/old-result-claims-start-epoch.md)
- [An abandoned session made each later action ask for a snapshot](bugs/gateway-and-sessions/old-session-requests-snapshots.md)
- [Another session's results blocked an actor for ever](bugs/gateway-and-sessions/other-session-blocks-actor.md)
- [A player that crossed borders stalled until the next periodic snapshot](bugs/gateway-and-sessions/packed-results-ask-for-no-snapshot.md)
- [The players of a gateway that never returned stayed online](bugs/gateway-and-sessions/players-of-lost-gateway.md)
- [A migration swapped `ClientConnected` and `ClientDisconnected`](bugs/gateway-and-sessions/presence-order.md)
- [Players stayed online in a game without a disconnect handler](bugs/gateway-and-sessions/presence-without-disconnect-handler.md)
- [Unacknowledged results could fill a gateway's memory](bugs/gateway-and-sessions/results-fill-gateway.md)
- [The limit on a gateway's results caused reconnects without end](bugs/gateway-and-sessions/results-limit-reconnects.md)
- [A second rollback to one snapshot disconnected players early](bugs/gateway-and-sessions/second-rollback-disconnects.md)
- [A server that skipped ticks omitted its checks of connections](bugs/gateway-and-sessions/skipped-connection-checks.md)
- [Stalled readers made a gateway close a client that reads](bugs/gateway-and-sessions/stalled-readers-fill-gateway.md)
- [Clients that stopped reading kept the others from acting](bugs/gateway-and-sessions/stalled-readers.md)
- [A throttled client took its gateway for silent](bugs/gateway-and-sessions/throttled-client-hears-nothing.md)
- [A destroying action that finished after a cold start had an unknown outcome](bugs/gateway-and-sessions/tombstone-refused-after-cold-start.md)
- [Unread updates made a gateway close a client that reads](bugs/gateway-and-sessions/unread-updates-close-reader.md)

## Bugs: monitoring

- [The admin API's errors were not always JSON](bugs/monitoring/api-errors-not-json.md)
- [`POST /api/snapshots` answered 409 while the cluster was blocked](bugs/monitoring/blocked-cluster-answers-409.md)
- [The dashboard named a zone's old server, and a follower said "not saving"](bugs/monitoring/dashboard-stale.md)
- [Dead nodes kept their last values](bugs/monitoring/dead-node-metrics.md)
- [A hung disk rolled the world back through a server's log](bugs/monitoring/hung-disk-blocks-logging.md)
- [The dashboard and an alert called a patch or a clean restart a rollback](bugs/monitoring/patches-count-as-rollbacks.md)
- [The play page showed undone actions as saved, and old gold as current](bugs/monitoring/play-page-stale.md)
- [A player's text forged log lines](bugs/monitoring/player-text-forges-log-lines.md)
- [The quorum metric ignored full disks](bugs/monitoring/quorum-metric-full-disks.md)
- [A saved offer turned provisional again on the play page](bugs/monitoring/saved-offer-turns-provisional.md)
- [The dashboard missed the rollback after a failed `down`, and counted one after a long `down --push`](bugs/monitoring/shutdown-result-was-inferred.md)
- [`status` calls a running world blocked in a directory that lacks the new authority](bugs/monitoring/status-for-refused-directory.md)
- [`status` listed a voter whose demotion was under way](bugs/monitoring/status-lists-demoted-voter.md)
- [`status` printed `-0% busy`, and called retired servers down](bugs/monitoring/status-of-empty-and-retired-servers.md)
- [A leader without a quorum answered tools from its catalog](bugs/monitoring/unconfirmed-status.md)

## Bugs: pages

- [The page of a busy object said that the cluster does not answer](bugs/pages/busy-object-blames-cluster.md)
- [The object page showed revoked transfers as valid, and escrow as holdings](bugs/pages/object-page-shows-revoked-transfers.md)
- [The play page paid a stranger, paid twice, and guessed how an offer had ended](bugs/pages/play-page-pays-stranger.md)

## Bugs: patches

- [Standbys were never all ready, and an activation waited for a minute](bugs/patches/activation-waits-for-moves.md)
- [After a rolling patch, an added server ran the old binary](bugs/patches/added-server-old-binary.md)
- [A system that a patch added never ran in occupied spaces, and a continent could not be paused](bugs/patches/added-system-skips-spaces.md)
- [New engine messages changed the stored type hash](bugs/patches/engine-types-change-type-hash.md)
- [The first write of a value could stall its server until a rollback](bugs/patches/first-write-traces-slowly.md)
- [Frequent evacuations held a patch's preload and a zone's refill](bugs/patches/frequent-evacuations-starve-operations.md)
- [A hung patch was not reversed while the machines for the peak were off](bugs/patches/hung-patch-is-not-reversed.md)
- [In an idle world, an outdated store's pin still skipped the check before an upgrade](bugs/patches/idle-outdated-pin-skips-upgrade-check.md)
- [A build that was only prepared, or had been replaced, got shards](bugs/patches/inactive-build-gets-shards.md)
- [A server that could not read an arriving shard held up drains](bugs/patches/incompatible-owner-blocks-drain.md)
- [The check of a patch missed keys, and values after a validated one](bugs/patches/layout-gaps.md)
- [Servers with different stored types ran one world](bugs/patches/mixed-binaries.md)
- [An outdated store's pin skipped the check before an upgrade](bugs/patches/outdated-pin-skips-upgrade-check.md)
- [An outdated store refused an upgrade that the world allowed](bugs/patches/outdated-store-refuses-upgrade.md)
- [The check of a patch missed a change after a field with `deserialize_with`](bugs/patches/patch-check-misses-validated-field.md)
- [A patch ran the world with a configuration that had been replaced long ago](bugs/patches/patch-revives-old-configuration.md)
- [A patch made systems run twice in a tick, or not at all](bugs/patches/patch-shifts-unfinished-systems.md)
- [A patch could add a handler or change a reply unnoticed](bugs/patches/patch-signatures.md)
- [A patch showed connected players as offline](bugs/patches/players-offline-after-patch.md)
- [`patch prepare` on every machine delayed `durable`, and took minutes](bugs/patches/prepare-everywhere-stalls-durable.md)
- [`patch prepare` on every machine saturated the leader](bugs/patches/prepare-saturates-leader.md)
- [A patch moved a system's quarantine, and its undo kept one](bugs/patches/quarantine-across-patches.md)
- [A quarantine outlasted the rolling patch that corrected its handler](bugs/patches/quarantine-after-rolling-patch.md)
- [After `manager recover`, a replaced build ran the world](bugs/patches/recover-runs-replaced-build.md)
- [A refused upgrade converts the world's files (partly fixed)](bugs/patches/refused-upgrade-converts-files.md)
- [`repair component` and `snapshot history` misread a row of another layout](bugs/patches/repair-ignores-layouts.md)
- [`repair component` recorded no layout sample](bugs/patches/repair-records-no-sample.md)
- [A server that missed a patch of code rejoined with the old code](bugs/patches/replaced-build-rejoins.md)
- [A component with a version could not be retired](bugs/patches/retired-versioned-component.md)
- [Trying a build on one machine, and reverting it, ended a quarantine](bugs/patches/reverted-patch-releases-quarantine.md)
- [A prepared patch changes the transport's mode (open)](bugs/patches/standbys-change-transport.md)
- [A patch made a restart's drain permanent, and a replacement copied standbys](bugs/patches/standbys-in-restarts-and-replacements.md)
- [Three starts went wrong around a live patch](bugs/patches/starts-after-patch-and-power-failure.md)
- [A machine that missed a stopped patch of code joins with the old build](bugs/patches/stopped-patch-replaces-no-build.md)
- [An index that could not be built passed the patch check](bugs/patches/unbuildable-index.md)
- [Values committed that could not be read back, or read back as others](bugs/patches/unreadable-values.md)
- [Three ways around the check before an engine's upgrade](bugs/patches/upgrade-check-skipped.md)
- [Two new checks refused games that had worked](bugs/patches/write-check-refuses-working-games.md)

## Bugs: replica groups

- [A durable action does not outlive both its disks and its server (open)](bugs/replica-groups/both-copies-destroyed.md)
- [A disk error on every store moved all replicas to the first three that recovered](bugs/replica-groups/common-disk-error-moves-replicas.md)
- [Each cut copied the whole inbox](bugs/replica-groups/cut-copies-inbox.md)
- [An early `retire` revoked the newest authority](bugs/replica-groups/early-retire.md)
- [Frequent changes of groups stopped compaction on every store](bugs/replica-groups/group-changes-stop-compaction.md)
- [After a rack's outage, a replica group kept two stores in one rack](bugs/replica-groups/group-stays-in-one-rack.md)
- [After a handoff from a lossy machine, snapshots waited for that machine's store](bugs/replica-groups/handoff-leaves-replica-gap.md)
- [`status` advised deleting snapshots that running stores held](bugs/replica-groups/intact-snapshots-reported-lost.md)
- [A store whose syncs fail intermittently is not replaced](bugs/replica-groups/intermittent-errors-keep-store.md)
- [A store that was cut off only from the other stores was not replaced](bugs/replica-groups/isolated-store-never-replaced.md)
- [A store that stayed over 500 ms behind was not replaced](bugs/replica-groups/lagging-store-never-replaced.md)
- [A slow store was never replaced if some of its writes exceeded the failure timeout](bugs/replica-groups/latency-spike-keeps-slow-store.md)
- [Two lost disks during a handoff stopped saving for good](bugs/replica-groups/lost-disks-during-handoff.md)
- [Probations caused needless copies, which kept a returned zone out of its groups](bugs/replica-groups/probations-move-replicas.md)
- [Saving stopped once the cuts for a rewrite were used up](bugs/replica-groups/repair-cuts-used-up.md)
- [Lost shards were not rewritten before the next periodic cut](bugs/replica-groups/rewrite-waits-for-periodic-cut.md)
- [A server that had been silent freed the only copy of its shards](bugs/replica-groups/silent-server-frees-only-copy.md)
- [`machine remove` never finished while another store's syncs took 25 ms longer](bugs/replica-groups/slower-disk-hangs-removal.md)
- [A store with little space rejoined without end](bugs/replica-groups/small-store-rejoins-without-end.md)
- [A spare copy kept its journal while it loaded a handoff's layers](bugs/replica-groups/spare-copy-journals-its-load.md)
- [Two slow stores of one group were never replaced](bugs/replica-groups/two-lagging-stores.md)
- [`machine remove` never finished beside two slow stores](bugs/replica-groups/two-slow-disks-hang-removal.md)
- [A store that could read nothing still counted for a quorum](bugs/replica-groups/unreadable-store-counts-for-quorum.md)
- [A store whose reads all failed was never replaced](bugs/replica-groups/unreadable-store-never-replaced.md)

## Bugs: restores and admin

- [A cold start was reported as a restore to the client of a destroyed actor](bugs/restores-and-admin/cold-start-reports-restore.md)
- [Repeated `snapshot create` delayed a restore](bugs/restores-and-admin/created-snapshots-delay-restore.md)
- [Each election restarted a restore's wait](bugs/restores-and-admin/elections-postpone-restore.md)
- [A passed-on error hid that its sender had committed](bugs/restores-and-admin/error-hides-commit.md)
- [An action was reported as failed although its transfer happened](bugs/restores-and-admin/failure-after-commit.md)
- [`snapshot history` omitted a component with the name of another](bugs/restores-and-admin/history-same-name.md)
- [`snapshot history` showed a restore as a refund, and took item ids](bugs/restores-and-admin/history-shows-restore-as-refund.md)
- [`repair` failed after it was applied, and `repair` and `migrate` disturbed services](bugs/restores-and-admin/operator-actions.md)
- [Queued full snapshots ran one by one](bugs/restores-and-admin/queued-full-snapshots.md)
- [A plan's `recreate` was decided before its earlier `destroy` had run](bugs/restores-and-admin/recreation-precedes-destruction.md)
- [A failed `repair move --escrow` released the escrow](bugs/restores-and-admin/repair-move-checks-old-snapshot.md)
- [A client could put any operator's name on a repair](bugs/restores-and-admin/repair-records-any-name.md)
- [A second `object restore` destroyed an item for good](bugs/restores-and-admin/repeated-restore-destroys-item.md)
- [Frequent requested snapshots shortened the retained day](bugs/restores-and-admin/requested-cuts-shorten-retention.md)
- [A plan that reset an item could leave it destroyed](bugs/restores-and-admin/reset-leaves-item-destroyed.md)
- [`object restore` mints gold that another object holds, and omitted item data (partly fixed)](bugs/restores-and-admin/restoration-mints-currency.md)
- [A restore during the rewrite of lost shards destroyed the only copy of the world](bugs/restores-and-admin/restore-during-rewrite.md)
- [A restore could free shards that only the servers had](bugs/restores-and-admin/restore-frees-only-copy.md)
- [The restore of a lost snapshot blocked a healthy world](bugs/restores-and-admin/restore-of-lost-snapshot.md)
- [A restore gave no notice if it removed the actor](bugs/restores-and-admin/restore-of-missing-actor.md)
- [A restore that overlapped a rollback was refused](bugs/restores-and-admin/restore-refused-after-rollback.md)
- [One `snapshot restore` restored twice](bugs/restores-and-admin/restore-runs-twice.md)
- [A restore left no `before-restore-of-ID` if a snapshot was created at the same time](bugs/restores-and-admin/restore-shares-created-snapshot.md)
- [A restore took a store that lagged for proof of the newest snapshot](bugs/restores-and-admin/restore-trusts-lagging-store.md)
- [Undoing a restore lost the play since the last periodic snapshot](bugs/restores-and-admin/restore-undo-loses-play.md)
- [`snapshot restore` waited 20 ms for each named snapshot](bugs/restores-and-admin/restore-waits-for-record-repeat.md)
- [`snapshot restore` did not ask when its output was redirected](bugs/restores-and-admin/restore-without-question.md)
- [Retention skipped periods when the interval equalled the period](bugs/restores-and-admin/retention-skips-periods.md)
- [A second restore told a client that revoked actions had survived](bugs/restores-and-admin/second-restore-picks-ended-session.md)
- [A gateway sent a second `sync` in one generation, which reported durable actions as lost](bugs/restores-and-admin/second-sync-before-restore.md)
- [A superseded restore reported success, or disabled `up --restore`](bugs/restores-and-admin/superseded-restore.md)
- [A time selected a snapshot from after it](bugs/restores-and-admin/time-selects-later-snapshot.md)
- [`--at` read a world that a restore had already revoked](bugs/restores-and-admin/time-selects-revoked-snapshot.md)
- [`snapshot verify` rejected every snapshot that could still be restored](bugs/restores-and-admin/verify-blocked-cluster.md)

## Bugs: sdks

- [The C library blocked on DNS, and aborted in an exit handler](bugs/sdks/c-library-threads.md)
- [The C and C# SDKs could drop a subscription's changes behind a gap](bugs/sdks/changes-behind-a-gap-dropped.md)
- [One exception in a callback ended a C# session](bugs/sdks/csharp-callback-ends-session.md)
- [The C# SDK paid 64 for `0100`](bugs/sdks/csharp-sdk-accepts-javascript.md)
- [The SDKs reported a revoked action as durable after the notice of the restore](bugs/sdks/durable-after-revocation.md)
- [A keyframe in parts never arrived on a link with periodic stalls](bugs/sdks/fragments-reset-silence-timeout.md)
- [An infinite timeout expired at once in TypeScript and C#](bugs/sdks/infinite-timeout-expires-at-once.md)
- [Clients tried each gateway of a lost zone in turn](bugs/sdks/lost-zone-delays-reconnect.md)
- [A deeply nested reply stopped the Python client](bugs/sdks/nested-reply-stops-python.md)
- [A Node.js program does not exit after `close` if a gateway is silent](bugs/sdks/node-close-hangs.md)
- [The notice of a restore overtook an outcome on another thread](bugs/sdks/notice-overtakes-thread.md)
- [The C# SDK counted its own wait for a notice as the gateway's silence](bugs/sdks/notice-wait-counts-as-silence.md)
- [An outcome from after a restore overtook its notice](bugs/sdks/outcome-overtakes-notice.md)
- [A client that was suspended before a `pong` discarded `replaced`](bugs/sdks/pending-ping-hides-replaced.md)
- [A suspended Rust or C# client missed `replaced` behind a ping](bugs/sdks/ping-hides-replaced.md)
- [The Python SDK read one update in each iteration of the event loop](bugs/sdks/python-reads-one-update-per-iteration.md)
- [The Python SDK stopped after `overloaded`, and on Cyrillic text](bugs/sdks/python-sdk-stops.md)
- [A revoked action took effect](bugs/sdks/revoked-action-takes-effect.md)
- [The SDKs called an action revoked after its restore was undone](bugs/sdks/revoked-after-undo.md)
- [The SDKs passed on a revoked result after the notice of the restore](bugs/sdks/revoked-result-follows-notice.md)
- [Four faults of the Rust SDK's connection](bugs/sdks/rust-sdk-connections.md)
- [The Rust SDK dropped the notice of a restore](bugs/sdks/rust-sdk-drops-restore.md)
- [The SDKs' handshake timeout never grew](bugs/sdks/sdk-handshake-timeout.md)
- [A view in parts never arrived on a link below 8 kB/s](bugs/sdks/slow-fragments.md)
- [The TypeScript SDK dropped a component named `constructor`](bugs/sdks/typescript-component-names.md)
- [A stored `outcome` stayed durable after the notice in TypeScript](bugs/sdks/typescript-stored-outcome.md)

## Bugs: servers and transport

- [A cluster was `blocked` while it replaced a server](bugs/servers-and-transport/blocked-during-ban.md)
- [A broken link between two routers stalled the machines that share them](bugs/servers-and-transport/broken-link-between-two-routers.md)
- [A broken link between racks cost several rollbacks](bugs/servers-and-transport/broken-rack-link.md)
- [Budgets waited for the periodic snapshot](bugs/servers-and-transport/budgets-wait-for-periodic-cut.md)
- [Large replies could keep deferred messages waiting without bound](bugs/servers-and-transport/deferred-messages-starve.md)
- [A stop overloaded three machines, which then could not be emptied](bugs/servers-and-transport/evacuation-waits-for-cold-rows.md)
- [Evacuations kept the balancer from finishing any move](bugs/servers-and-transport/evacuations-starve-balancer.md)
- [A load of cold rows does not finish on a saturated link](bugs/servers-and-transport/fetch-restarts-on-slow-link.md)
- [A replaced client missed its error, and displaced the newer login](bugs/servers-and-transport/fragment-pings-hide-replaced.md)
- [A disk that another program filled stopped the manager on it](bugs/servers-and-transport/full-disk-stops-manager.md)
- [A full snapshot kept up to another `server.max_resident_bytes` in memory](bugs/servers-and-transport/full-snapshot-exceeds-resident-limit.md)
- [250 servers on one host have tick gaps when a machine crashes](bugs/servers-and-transport/gaps-at-a-crash-of-250-servers.md)
- [One broken link between two machines cost several rollbacks](bugs/servers-and-transport/idle-links-roll-back-again.md)
- ["Idle, all saved" was shown with an action unsaved](bugs/servers-and-transport/idle-while-unsaved.md)
- [A server that was cut off scanned every unacknowledged batch](bugs/servers-and-transport/isolated-server-scans-every-batch.md)
- [Loading a 12 MB world took 2.7 GB](bugs/servers-and-transport/load-decodes-every-backlog.md)
- [Each read of a local socket zeroed the rest of its frame's buffer](bugs/servers-and-transport/local-read-zeroes-frame.md)
- [Over 1 GiB of messages in flight to one shard stopped saving](bugs/servers-and-transport/messages-in-flight-exceed-frame.md)
- [Misses and standbys exceeded the memory limit](bugs/servers-and-transport/misses-exceed-memory-limits.md)
- [Compressible rows beside random ones streamed in large chunks](bugs/servers-and-transport/mixed-rows-stream-in-large-chunks.md)
- [A gateway listened on only one address of its name](bugs/servers-and-transport/name-with-two-addresses.md)
- [A new leader admitted a partitioned server, which cost another rollback](bugs/servers-and-transport/new-leader-admits-partitioned-server.md)
- [Faults of gateways alone caused a rollback](bugs/servers-and-transport/one-way-route-to-leader.md)
- [Retransmissions to an unreachable peer put healthy machines on probation](bugs/servers-and-transport/outage-counts-as-loss.md)
- [A handler's panic waited for a blocked log](bugs/servers-and-transport/panic-blocks-on-log.md)
- [The other members of a parent control group did not count toward its memory limit](bugs/servers-and-transport/parent-control-group-memory.md)
- [A paused or isolated survivor continued an unfinished `manager recover`](bugs/servers-and-transport/paused-survivor.md)
- [Probation could exhaust the other machines' memory](bugs/servers-and-transport/probation-ignores-memory.md)
- [Probations churn at the limit](bugs/servers-and-transport/probations-churn-at-the-limit.md)
- [Servers stayed overfull after a zone's return](bugs/servers-and-transport/refill-leaves-servers-overfull.md)
- [`server.max_resident_bytes` turned off the memory check of moves and failovers](bugs/servers-and-transport/resident-limit-disables-memory-check.md)
- [A healthy machine stayed slow until its gateway restarted](bugs/servers-and-transport/retransmission-sample-never-expires.md)
- [Lost durable actions looked like an eviction](bugs/servers-and-transport/revocation-reported-as-eviction.md)
- [A rollback gave a shard to a server that could not reach its stores](bugs/servers-and-transport/rollback-ignores-store-links.md)
- [No snapshot completed while a server was cut off from its host's only router](bugs/servers-and-transport/server-cut-from-only-router.md)
- [A handoff, or a rollback's second choice, gave shards to a server that could not write to their stores](bugs/servers-and-transport/shards-move-to-server-without-stores.md)
- [Two servers that dialed each other at once could deadlock their link](bugs/servers-and-transport/simultaneous-dials-deadlock.md)
- [Two slow disks of one group got healthy servers banned](bugs/servers-and-transport/slow-disks-ban-servers.md)
- [A rollback stays with a store whose reads are slow](bugs/servers-and-transport/slow-reads-stall-rollback.md)
- [Actions behind a small queue limit took minutes](bugs/servers-and-transport/small-queue-limit.md)
- [Snapshots lag while the world changes faster than the disks write (reduced, open)](bugs/servers-and-transport/snapshots-lag-behind-disks.md)
- [Machines kept using a shared router that stalled](bugs/servers-and-transport/stalling-shared-router.md)
- [A starved server cost a rollback after each probation (partly open)](bugs/servers-and-transport/starved-server-rollbacks.md)
- [An evicted object returned without its cold rows](bugs/servers-and-transport/stream-installs-evicted-object-empty.md)
- [A gateway discarded `replaced` behind unread output](bugs/servers-and-transport/unsent-replaced-is-discarded.md)

## Bugs: store

- [A base replaced deltas that no store had, and their transfer records were lost](bugs/store/base-replaces-unsent-deltas.md)
- [A full store with one busy shard never compacted again](bugs/store/busy-shard-stops-compaction.md)
- [After a fork, a store served cold rows of the other branch](bugs/store/cached-view-of-abandoned-epoch.md)
- [A store that is low on space deletes intact layers after long misreads at its start](bugs/store/cold-start-misread-deletes-layers.md)
- [Past corruption of every first frame stopped saving until the log rotated](bugs/store/corrupt-first-frames-stop-saving.md)
- [A corrupt last write counted as a torn one](bugs/store/corrupt-last-write.md)
- [A damaged segment of the transfer log stayed unrepaired](bugs/store/damaged-segment-is-not-repaired.md)
- [Stores that started on each other's volumes erased the world](bugs/store/exchanged-volumes-are-erased.md)
- [One fast clock expired the whole transfer log](bugs/store/fast-clock-expired-transfer-log.md)
- [An export never finished while one store's reads failed](bugs/store/fetch-stays-with-unreadable-store.md)
- [Failing fetches bypassed the backoff of a verification](bugs/store/fetches-bypass-verification-backoff.md)
- [A full store stayed full after every snapshot was deleted](bugs/store/full-store-stays-full.md)
- [One hung disk stopped rollbacks, restores, rebuilds and backups](bugs/store/hung-disk-blocks-fetches.md)
- [A hung read probe was no disk error](bugs/store/hung-read-probe.md)
- [Damaged files that a store kept made its disk count as failing](bugs/store/kept-damage-counts-as-failing-reads.md)
- [A store removed the files of a volume that was mounted after its start](bugs/store/late-mount-loses-files.md)
- [A server kept asking the stores that a group had when its load began](bugs/store/load-ignores-new-store.md)
- [One retained snapshot without a quorum kept every damaged file (partly open)](bugs/store/lost-pin-keeps-damaged-files.md)
- [A store took the loss of an acknowledged write for a torn one](bugs/store/lost-write-taken-for-torn.md)
- [A store that was low on space deleted the layers after a misread one](bugs/store/low-space-misread-deletes-layers.md)
- [A store took a misread for a torn write, and deleted an intact file](bugs/store/misread-deletes-intact-file.md)
- [A misread at a start deleted transfer records](bugs/store/misread-deletes-transfer-segment.md)
- [A misread frame was taken for a torn one, and deleted without a proof](bugs/store/misread-frame-counts-as-torn.md)
- [A misread record file counted as damaged, and was overwritten](bugs/store/misread-record-files.md)
- [Misses competed with play after a large loss or a patch](bugs/store/misses-saturate-hosts.md)
- [`manager recover` lost a durable payment although a sync marker proved that a file was missing](bugs/store/missing-file-despite-marker.md)
- [A store reused the name of a file that was missing for a while](bugs/store/missing-file-name-reused.md)
- [Two stores without space to move the blocks behind a damaged frame stop saving (open)](bugs/store/no-space-behind-damaged-frame.md)
- [Drains, removals and new disks lost transfer records](bugs/store/planned-operations-lose-transfers.md)
- [An empty frame hid that every delta failed](bugs/store/probe-hides-failing-writes.md)
- [Transient read errors in an oversized file fill a store](bugs/store/read-errors-fill-low-store.md)
- [A store with slow reads never removed its eight newest files](bugs/store/read-probe-keeps-files.md)
- [A store's refill was quadratic in the retained snapshots](bugs/store/refill-quadratic-in-snapshots.md)
- [Rows from an old disk ended every fallback query](bugs/store/refused-rows-end-every-fallback.md)
- [The renewal of `file-id` wrote into another directory](bugs/store/renewal-writes-into-other-directory.md)
- [A slow store held a new world's bases twice](bugs/store/repair-duplicates-first-bases.md)
- [Repair ignored its rate limit between infrequent snapshots](bugs/store/repair-ignores-rate-limit.md)
- [A full snapshot or a drain that did not fit waited for good](bugs/store/request-that-does-not-fit-hangs.md)
- [Returned disks deleted a named snapshot's last copies](bugs/store/returned-disk-deletes-snapshot.md)
- [A second loss during a repair stops saving (open)](bugs/store/second-loss-during-repair.md)
- [A slow store never collected garbage](bugs/store/slow-store-keeps-garbage.md)
- [A store that stayed behind never fetched retained snapshots](bugs/store/slow-store-repairs-no-pins.md)
- [A snapshot in three or more pieces counted as lost](bugs/store/snapshot-in-three-pieces.md)
- [`--accept-data-loss` passed over a snapshot that no survivor had seen complete](bugs/store/snapshot-not-known-complete.md)
- [A stop from another host made a store that was low on space free its live blocks](bugs/store/stop-punches-live-blocks.md)
- [A store deleted files that it could not read](bugs/store/store-deletes-unread-files.md)
- [A store did not report that it had unread or lost files](bugs/store/store-hides-read-errors.md)
- [A store never closed a file that it had written](bugs/store/store-leaks-descriptors.md)
- [A store that could not read at its start never tried again](bugs/store/store-never-reads-again.md)
- [One read of wrong bytes made a store give up an intact file](bugs/store/store-trusts-one-bad-read.md)
- [A store that missed two rollbacks dropped the records of complete epochs](bugs/store/transfers-of-missed-generations.md)
- [Two lost disks lost cold rows that the third store had](bugs/store/two-lost-disks-lose-cold-rows.md)
- [Shards that no store supplied starved the repair of others](bugs/store/unavailable-shards-starve-repair.md)
- [A store kept writing behind a frame that it knew to be damaged](bugs/store/writes-follow-damaged-frame.md)
- [A file that lacked its sync marker and read as zeros gave no `read_error`](bugs/store/zeroed-file-without-marker.md)

## Bugs: subscriptions

- [A gateway that could not reach a server froze its subscriptions, and gave new subscribers old rows](bugs/subscriptions/broken-link-freezes-subscriptions.md)
- [A bulk change to many subscribed objects was encoded in one step](bugs/subscriptions/bulk-change-stalls-tick.md)
- [A row that clients could not receive was reported as removed](bugs/subscriptions/existing-row-reported-as-removed.md)
- [An input ran twice after another session of its actor had sent one](bugs/subscriptions/input-runs-twice-after-other-login.md)
- [Each retry made the queued keyframe obsolete, so subscriptions stayed stale for good](bugs/subscriptions/keyframe-retries-freeze-subscriptions.md)
- [On a slow link keyframes repeated without end, and later subscriptions got nothing](bugs/subscriptions/large-subscription-starves-others.md)
- [A destroyed publisher's last messages were lost without a gap](bugs/subscriptions/last-topic-message-lost.md)
- [One player's subscriptions exhausted a server, stopped the world's chat, or filled a link](bugs/subscriptions/one-player-exhausts-feeds.md)
- [One large change took a gateway to 2 GB](bugs/subscriptions/popular-subscription-overloads-gateway.md)

## Bugs: tests

- [Short fault scenarios missed their background rates](bugs/tests/background-rates-missed.md)
- [The benchmark took a complete snapshot for incomplete](bugs/tests/bench-base-before-restore.md)
- [A bot of the demo sometimes never accepted an offer](bugs/tests/bot-misses-offer.md)
- [The checker waited for the end of a correct warning](bugs/tests/checker-awaits-end-of-memory-warning.md)
- [The simulator required a cut that a second recovery had abandoned](bugs/tests/checker-keeps-abandoned-recovered-cut.md)
- [The checker could not upgrade a killed cluster of the previous release](bugs/tests/checker-upgrade-blocks-after-kill.md)
- [Two checks excused more than their cause explains](bugs/tests/checks-excuse-too-much.md)
- [Several tests had lost strictness in a fix](bugs/tests/checks-lost-strictness.md)
- [Disk stalls outranked the paused server in a test of the dashboard](bugs/tests/dashboard-test-disk-stalls.md)
- [The product defined the simulator's excuse for disputed epochs](bugs/tests/disputed-epochs-excuse-themselves.md)
- [A test ran `down` during a rollback](bugs/tests/down-test-during-rollback.md)
- [Several excuses outlasted the faults that explain them](bugs/tests/excuses-outlast-their-faults.md)
- [Injected faults had no proof of their effect, and four had little or none](bugs/tests/faults-without-proof-of-effect.md)
- [Three stored formats had no committed archive](bugs/tests/formats-without-archive.md)
- [A patch test could not remove its cluster directory](bugs/tests/patch-test-cannot-remove-directory.md)
- [A test of `up` stopped the world before its types were fixed](bugs/tests/patch-test-precedes-first-snapshot.md)
- [A browser test pressed beside a button that was scrolled out of sight](bugs/tests/press-misses-scrolled-button.md)
- [A release build takes far longer than the README said](bugs/tests/release-build-uses-one-core.md)
- [An old client's move to another gateway displaced a newer login](bugs/tests/replaced-client-test-race.md)
- [Three replaced tests no longer covered their symptoms](bugs/tests/replaced-tests-missed-symptoms.md)
- [A test of `backup push` assumed that the leader stays](bugs/tests/resume-test-assumes-one-leader.md)
- [The simulator excused any number of rollbacks after one fault](bugs/tests/rollbacks-excused-without-limit.md)
- [A test of token keys stopped its own player's gateway](bugs/tests/rotation-test-stops-its-gateway.md)
- [The simulated operator chose a history that was not offered](bugs/tests/simulator-chooses-unlisted-history.md)
- [The simulator demanded snapshots that its own disaster had destroyed](bugs/tests/simulator-destroyed-pins.md)
- [The simulator waited for a snapshot that the leader had refused](bugs/tests/simulator-early-snapshot-request.md)
- [The simulator's exceptions were wider than their causes](bugs/tests/simulator-exceptions-too-wide.md)
- [The simulator accepted one copy of a recovery's base without an end](bugs/tests/simulator-excuses-single-copy.md)
- [The simulator missed a repair by a store with a flipped bit](bugs/tests/simulator-misses-repair-of-corrupt-store.md)
- [The simulator took a complete snapshot for one that never had a quorum](bugs/tests/simulator-misses-unannounced-pin.md)
- [The simulator took a snapshot in pieces for lost](bugs/tests/simulator-reads-one-replica.md)
- [The simulator rejected a documented rollback](bugs/tests/simulator-rejects-rewrite-after-stopped-group.md)
- [The simulator forgot a fault that still explained a rollback](bugs/tests/simulator-stale-cut-ends-excuse.md)
- [A test of `status` assumed that the leader stays](bugs/tests/status-test-assumes-one-leader.md)
- [A test took an exiting node for a restarted one](bugs/tests/test-takes-exit-for-restart.md)
- [Tests fail on an overloaded host (partly open)](bugs/tests/tests-fail-on-overloaded-host.md)
- [The simulator excused a gap of the transfer log for every shard](bugs/tests/transfer-gaps-excused-for-all-shards.md)
- [Three checks had become weaker than their claims](bugs/tests/weakened-checks.md)
- [The simulator excused more than it needed to](bugs/tests/weakened-simulator-checks.md)

## Bugs: ticks and game api

- [Two action types could share a tag](bugs/ticks-and-game-api/actions-share-a-tag.md)
- [Background threads took the cores of tick threads](bugs/ticks-and-game-api/background-threads-delay-ticks.md)
- [A handler's first panic stopped the ticks while its backtrace was resolved](bugs/ticks-and-game-api/backtrace-stops-ticks.md)
- [An object that migrated in every tick never caught up](bugs/ticks-and-game-api/constant-migration-never-catches-up.md)
- [A cut ran a second long system before the heartbeat](bugs/ticks-and-game-api/cut-runs-second-long-system.md)
- [A rollback lost the rest of the tick that its snapshot had interrupted](bugs/ticks-and-game-api/cut-truncates-tick.md)
- [A load that resumed only deferred handlers dropped the count of skipped ticks](bugs/ticks-and-game-api/deferred-handlers-drop-skipped-count.md)
- [A continuation was dropped although its handler had written after the call](bugs/ticks-and-game-api/effects-after-call-are-missed.md)
- [Effects vanished without an error](bugs/ticks-and-game-api/effects-vanish-without-error.md)
- [Events of two types could not be told apart](bugs/ticks-and-game-api/events-share-a-name.md)
- [Eviction walked the whole journal at each step](bugs/ticks-and-game-api/eviction-walks-journal.md)
- [Timers that kept failing used up ids](bugs/ticks-and-game-api/failing-timers-use-up-ids.md)
- [A faulty handler cost repeated rollbacks](bugs/ticks-and-game-api/faulty-handler-rollbacks.md)
- [The first tick after a rollback had no priority](bugs/ticks-and-game-api/first-tick-priority.md)
- [Unclaimed assets made `repair` fail at random](bugs/ticks-and-game-api/full-zone-object-blocks-calls.md)
- [Generic event types shared a name](bugs/ticks-and-game-api/generic-event-names.md)
- [A row that grew within an epoch did not count toward the journal's size](bugs/ticks-and-game-api/grown-rows-escape-journal-size.md)
- [Two long handlers rolled the world back](bugs/ticks-and-game-api/heartbeat-after-long-handler.md)
- [A hot handler grew a nonresident object beyond its size limit (partly open)](bugs/ticks-and-game-api/hot-handler-passes-size-limit.md)
- [The id of a failed handler was generated again](bugs/ticks-and-game-api/id-of-failed-handler.md)
- [A server that a gateway started before the directive lost an idle world's time](bugs/ticks-and-game-api/idle-tick-before-directive.md)
- [Commits of the idle tick starved every snapshot](bugs/ticks-and-game-api/idle-ticks-starve-snapshots.md)
- [A new leader did not know that the world was idle](bugs/ticks-and-game-api/idle-world-after-leader-change.md)
- [An idle world lost its time](bugs/ticks-and-game-api/idle-world-loses-time.md)
- [A job that ended its process without notice was not quarantined](bugs/ticks-and-game-api/job-ends-its-process.md)
- [The results of jobs exhausted a server's memory](bugs/ticks-and-game-api/job-results-exhaust-memory.md)
- [A job that crashes on a thread that it has started costs several rollbacks (open)](bugs/ticks-and-game-api/job-thread-ends-process.md)
- [A keyed initializer could not migrate its object for a hot request](bugs/ticks-and-game-api/keyed-initializer-of-hot-request.md)
- [The migration of a large object stalls the tick thread](bugs/ticks-and-game-api/large-migration-stalls-ticks.md)
- [Splits did not relieve a cell whose ticks were late (partly open)](bugs/ticks-and-game-api/late-cell-migrates-slowly.md)
- [A new space repeated ticks for a member that had arrived first, and an empty one could tick](bugs/ticks-and-game-api/late-space-repeats-ticks.md)
- [A large ledger stalled ticks at each snapshot](bugs/ticks-and-game-api/ledger-stalls-ticks.md)
- [An object whose cold rows took over 200 ticks made up for none of them](bugs/ticks-and-game-api/long-miss-skips-all-ticks.md)
- [A rate limit with the longest period limited nothing](bugs/ticks-and-game-api/longest-rate-period-overflows.md)
- [A fatal handler on a new object was never quarantined](bugs/ticks-and-game-api/new-objects-escape-quarantine.md)
- [A continuation whose first run was overloaded stranded its escrow](bugs/ticks-and-game-api/overloaded-continuation-strands-escrow.md)
- [A game's own `ClientDisconnected` timer held back the real ones](bugs/ticks-and-game-api/own-presence-timer-delays-reports.md)
- [A continuation that panicked stranded its escrow](bugs/ticks-and-game-api/panicking-continuation.md)
- [A quarantine took tick time, and blocked other jobs](bugs/ticks-and-game-api/quarantine-delays-other-handlers.md)
- [A continuation ran before its refund had arrived](bugs/ticks-and-game-api/refund-after-continuation.md)
- [A refused call hid the effects of the step that had made it](bugs/ticks-and-game-api/refusal-hides-committed-step.md)
- [A reply's items escaped the limit on messages](bugs/ticks-and-game-api/reply-item-size.md)
- [A player's text ended every gateway, or blocked a zone's outbox](bugs/ticks-and-game-api/reserved-json-key.md)
- [A resumed tick reported no skipped ticks](bugs/ticks-and-game-api/resumed-tick-forgets-skipped-count.md)
- [Other handlers could spend the assets of a reply whose continuation waited for a retry](bugs/ticks-and-game-api/retry-loses-reply-assets.md)
- [A serializer that the engine called hung every server](bugs/ticks-and-game-api/serializers-escape-watchdog.md)
- [A moving shard skipped ticks](bugs/ticks-and-game-api/shard-skips-ticks.md)
- [Large objects that migrated at once rolled the world back](bugs/ticks-and-game-api/simultaneous-large-migrations.md)
- [A slow commit rolled the world back without end](bugs/ticks-and-game-api/slow-commit-escapes-watchdog.md)
- [Slow continuations delayed unrelated players](bugs/ticks-and-game-api/slow-continuations.md)
- [A space system saw a member twice in one tick](bugs/ticks-and-game-api/space-system-repeats-tick.md)
- [A zone's split did not end in an evicting world](bugs/ticks-and-game-api/split-stalls-with-eviction.md)
- [An outdated leader overwrote the stores' idle tick](bugs/ticks-and-game-api/stale-leader-overwrites-idle-tick.md)
- [A system's handler canceled the ticks that its object had missed](bugs/ticks-and-game-api/system-cancels-missed-ticks.md)
- [A system saw a migrating player twice in one tick](bugs/ticks-and-game-api/system-sees-object-twice.md)
- [A system that spun after a panic was never quarantined](bugs/ticks-and-game-api/system-spin-after-panic.md)
- [`TestWorld` called a destroyed actor's durable actions lost](bugs/ticks-and-game-api/test-world-loses-durable-actions.md)
- [After `TestWorld::roll_back`, a migrating object could skip a tick](bugs/ticks-and-game-api/test-world-skips-tick-after-rollback.md)
- [An object's tick decreased when it migrated to a zone that was behind](bugs/ticks-and-game-api/tick-decreases-in-migration.md)
- [An object's tick went back after a pause](bugs/ticks-and-game-api/tick-goes-backward.md)
- [A server panicked at a late tick](bugs/ticks-and-game-api/tick-starts-before-the-last.md)
- [A timer waited for itself after a rollback](bugs/ticks-and-game-api/timer-waits-for-itself.md)
- [The timers and messages of an action escape its player's share (open)](bugs/ticks-and-game-api/timers-escape-player-share.md)
- [An unpredicted handler stretches a tick gap](bugs/ticks-and-game-api/unpredicted-handler.md)
- [Waiting replies locked their object above its size limit](bugs/ticks-and-game-api/waiting-replies-fill-object.md)
- [A wall-clock timer prefetched no evicted object](bugs/ticks-and-game-api/wall-clock-timer-not-prefetched.md)

## Bugs: transfer log

- [Two branches of a fork disagree on one epoch of their common history (partly open)](bugs/transfer-log/branches-disagree-on-an-epoch.md)
- [A forward step of the clock expired records a day early](bugs/transfer-log/clock-step-expires-records.md)
- [The records of a failed write counted as a copy](bugs/transfer-log/failed-write-counts-as-copy.md)
- [`transfers follow` forgot the stores' addresses after a pause of its consumer](bugs/transfer-log/follower-forgets-stores.md)
- [`transfers follow` held a whole epoch in memory](bugs/transfer-log/follower-holds-whole-epoch.md)
- [`transfers follow` moved its cursor past records that existed](bugs/transfer-log/follower-passes-existing-records.md)
- [`transfers follow` stalled silently after `machine readdress`](bugs/transfer-log/follower-stalls-after-readdress.md)
- [`transfers follow` waited for a damaged segment that nothing named](bugs/transfer-log/follower-waits-for-unnamed-segment.md)
- [After a fork the transfer log lacked the abandoned branch](bugs/transfer-log/fork-drops-abandoned-records.md)
- [Stores that missed 33 rollbacks dropped the records of complete epochs](bugs/transfer-log/generation-ends-trimmed-by-count.md)
- [`transfers list` reported a false gap and a false `unrecorded` amount](bugs/transfer-log/list-invents-gaps-and-amounts.md)
- [`transfers list` took a slow search for a gap](bugs/transfer-log/slow-search-reported-as-gap.md)
- [A stalled transfer log dropped durable records](bugs/transfer-log/stalled-log-drops-sections.md)
- [Timeouts and low space deleted files that had the only copy of records](bugs/transfer-log/timeouts-delete-unread-records.md)
- [`item trace` named a former holder](bugs/transfer-log/trace-ordered-by-time.md)

## Bugs: views

- [Views beside a dense zone omitted objects after a move or a load](bugs/views/dense-zone-views-omit-walkers.md)
- [An emigrant left views early when its server's tick jumped](bugs/views/departure-expires-in-tick-jump.md)
- [`find_nearby` kept an emigrant in a game without views](bugs/views/find-nearby-keeps-emigrant.md)
- [A view that grew by differences got no `pong`s](bugs/views/grown-view-gets-no-pong.md)
- [A large view disconnected the players who saw it](bugs/views/large-view-closes-connection.md)
- [Views kept a destroyed object for seconds after a dense shard moved](bugs/views/moved-dense-shard-keeps-stale-mirrors.md)
- [Handlers found no neighbors after their shard had moved](bugs/views/moved-shard-hides-neighbors.md)
- [A notification replaced the recorded size of a keyframe](bugs/views/notification-resets-keyframe-size.md)
- [A panic of the view policy stopped the views of a whole shard](bugs/views/policy-panic-stops-shard.md)
- [Edits of a view took quadratic time](bugs/views/quadratic-view-edits.md)
- [Slow handlers stopped views](bugs/views/slow-handlers-stop-views.md)
- [A keyframe on a slow link cost reconnects, or never arrived](bugs/views/slow-keyframes.md)
- [A slow view policy in a crowd reached the watchdog](bugs/views/slow-policy-reaches-watchdog.md)
- [A split hid neighbors in a game without views](bugs/views/split-hides-neighbors.md)
- [A stall just after a slow keyframe caused another reconnect](bugs/views/stall-after-keyframe-reconnects.md)
- [Views paused for four slow handlers after a shard move](bugs/views/view-gap-after-handoff.md)
- [A view kept an object that had left just after a crossing](bugs/views/view-keeps-departed-object.md)
- [A view merged two components](bugs/views/view-merges-components.md)
- [The first views after a load omitted an object whose migration was in flight](bugs/views/view-omits-in-flight-migrant.md)
- [The first views after a load omitted an object that was crossing a border](bugs/views/view-omits-walker-after-load.md)
- [A view showed a departed object at its old position again](bugs/views/view-returns-to-old-position.md)
- [Views kept a destroyed object, and lost a crossing one in a drain](bugs/views/views-around-migrations.md)
