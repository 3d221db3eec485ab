//! Measures how much more memory the processes of this host can use.

use std::time::{Duration, Instant};

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct MemoryMeter {
    sample: Option<(Instant, Option<u64>)>,
}

impl MemoryMeter {
    /// Returns the available bytes of the host or of this process's control group, or `None` if they
    /// are unknown.
    pub(crate) fn measure_available_bytes(&mut self) -> Option<u64> {
        self.sample.take_if(|(time, _)| time.elapsed() >= SAMPLE_PERIOD);
        self.sample.get_or_insert_with(|| (Instant::now(), read_available_bytes())).1
    }
}

fn read_available_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let pid = Pid::from_u32(std::process::id());
    let fields = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    // A container may show its group at the root of the mount, under another path than its own.
    let groups = [system.process(pid).and_then(|it| it.cgroup_limits()), system.cgroup_limits()];
    // A control group's own figure for free memory counts the page cache as used.
    let limits = groups.into_iter().flatten().map(|it| it.total_memory.saturating_sub(it.rss));
    let limit = limits.min().unwrap_or(u64::MAX);
    (system.total_memory() > 0).then(|| system.available_memory().min(limit))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// Mounts mock control groups, of which only the shell's own is full, and runs its arguments.
    const MOCK_GROUP_SCRIPT: &str = r#"
        set -e
        mount -t tmpfs mock /sys/fs/cgroup
        cd /sys/fs/cgroup
        mkdir service
        echo max > memory.max
        echo 4096 | tee memory.current service/memory.current > service/memory.max
        echo anon 4096 | tee memory.stat > service/memory.stat
        echo 0::/service > cgroup
        echo 1 0 0:1 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw > mountinfo
        mount --bind cgroup /proc/$$/cgroup
        mount --bind mountinfo /proc/$$/mountinfo
        HAS_MOCK_GROUP=1 exec "$@"
    "#;

    #[test]
    fn the_limit_of_the_own_control_group_applies_although_the_root_has_none() {
        if std::env::var_os("HAS_MOCK_GROUP").is_some() {
            return assert_eq!(read_available_bytes(), Some(0));
        }
        let build_command = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount", "sh", "-c", MOCK_GROUP_SCRIPT, "sh"]);
            command
        };
        if !build_command().arg("true").status().is_ok_and(|status| status.success()) {
            return eprintln!("skipped: this host does not permit mount namespaces");
        }
        let (program, thread) = (std::env::current_exe().unwrap(), std::thread::current());
        let output = build_command().arg(program).arg(thread.name().unwrap()).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains("ok. 1 passed"), "{report}");
    }

    #[test]
    fn the_available_memory_is_known() {
        assert!(MemoryMeter::default().measure_available_bytes() > Some(0));
    }
}
