//! Measures how much more memory the processes of this host can use.

use std::fs::read_to_string;
use std::path::Path;
use std::time::{Duration, Instant};

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct MemoryMeter {
    sample: Option<(Instant, Option<u64>)>,
}

impl MemoryMeter {
    /// Returns the available bytes of the host or of this process's control groups, or `None` if they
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
    let limit = limits.chain(read_ancestors_available_bytes()).min().unwrap_or(u64::MAX);
    (system.total_memory() > 0).then(|| system.available_memory().min(limit))
}

/// Returns the least that a control group above this process has left. Its other members count toward its
/// limit, whereas `sysinfo` compares that limit with the use of the innermost group.
fn read_ancestors_available_bytes() -> Option<u64> {
    let memberships = read_to_string("/proc/self/cgroup").ok()?;
    let find_path = |controller| {
        memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            controllers.split(',').any(|it| it == controller).then(|| path.trim_start_matches('/'))
        })
    };
    let (root, path, limit_file, usage_key) = match find_path("memory") {
        Some(path) => ("/sys/fs/cgroup/memory", path, "memory.limit_in_bytes", "total_rss "),
        None => ("/sys/fs/cgroup", find_path("")?, "memory.max", "anon "),
    };
    let read_group = |path: &Path| {
        let read_file = |name| read_to_string(Path::new(root).join(path).join(name)).ok();
        let limit: u64 = read_file(limit_file)?.trim().parse().ok()?;
        let statistics = read_file("memory.stat")?;
        let usage = statistics.lines().find_map(|line| line.strip_prefix(usage_key))?;
        Some(limit.saturating_sub(usage.parse().ok()?))
    };
    Path::new(path).ancestors().skip(1).filter_map(read_group).min()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// Mounts mock control groups, of which only the one in `$FULL_GROUP` is full, and runs its arguments.
    const MOCK_GROUP_SCRIPT: &str = r#"
        set -e
        mount -t tmpfs mock /sys/fs/cgroup
        cd /sys/fs/cgroup
        mkdir -p slice/service
        for group in . slice slice/service; do
            echo max > $group/memory.max
            echo 4096 > $group/memory.current
            echo anon 4096 > $group/memory.stat
        done
        echo 1024 > slice/service/memory.current
        echo anon 1024 > slice/service/memory.stat
        cp $FULL_GROUP/memory.current $FULL_GROUP/memory.max
        echo 0::/slice/service > cgroup
        echo 1 0 0:1 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw > mountinfo
        mount --bind cgroup /proc/$$/cgroup
        mount --bind mountinfo /proc/$$/mountinfo
        HAS_MOCK_GROUP=1 exec "$@"
    "#;

    #[test]
    fn the_limit_of_the_own_control_group_applies_although_the_root_has_none() {
        check_full_group("slice/service");
    }

    #[test]
    fn the_other_members_of_a_parent_control_group_count_toward_its_limit() {
        check_full_group("slice");
    }

    fn check_full_group(path: &str) {
        if std::env::var_os("HAS_MOCK_GROUP").is_some() {
            return assert_eq!(read_available_bytes(), Some(0));
        }
        let build_command = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount", "sh", "-c", MOCK_GROUP_SCRIPT, "sh"]);
            command.env("FULL_GROUP", path);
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
