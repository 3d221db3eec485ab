//! Restores of a backup in which some directories do not name it.

use crate::support::*;

#[test]
fn no_shard_is_created_beside_those_of_a_backup() -> Result {
    for (nodes, expected) in
        [(&SERVERS[2..], "server-2 has no origin.json"), (&MANAGERS, "leader's has none")]
    {
        let mut simulation = start_cluster(build_manual_plan())?;
        let mut backup = simulation.push_backup()?;
        simulation.start_backup_restore(&mut backup, nodes)?;
        simulation.run_for(milliseconds(5_000))?;
        assert_eq!(simulation.list_snapshots(0).count(), 0);
        let reason = get_blocked_reason(&mut simulation)?;
        assert!(reason.contains(expected), "{reason}");
    }
    Ok(())
}
