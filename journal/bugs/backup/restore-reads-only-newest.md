# `backup restore` depended on the newest manifest and on every recent claim

**Found by** a model's reading of `claim_origin`. Each case was then reproduced by its test.

**How it showed.**

- After a take-over, a restore of the old cluster's copy ended a quarantine that only the old cluster had, and forgot its restores if the copy had format 1.
- It failed if an interrupted take-over had displaced every manifest.
- One unreadable claim in `origins/` failed every restore. After a damaged one, the next restore could draw snapshot ids below that claim's.

**Cause.** The newest manifest stood for the whole backup, and only a claim's name was used if its contents were damaged.

**Fix.** A restore adds the quarantines of the last manifest of the cluster that made the copy, and merges the histories of either format. For each claim that
it cannot use, it skips the most epochs that a claim can have skipped.

**Tests.** Those in `backup/restore.rs`.

**Cost.** A restore of another cluster's copy may read every later manifest. It brings back a quarantine that the newer cluster had ended.
