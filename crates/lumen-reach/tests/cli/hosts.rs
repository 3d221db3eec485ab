//! A cluster whose machines run from the directories of `credentials issue`.

use std::process::Output;

use rustix::process::{Pid, kill_process};
use worldcut::cluster::{Cluster, Signal};

use crate::support::{TestCluster, WORKLOAD, expect_success, wait_until};

pub struct Hosts {
    /// The directory of `init`, which runs no node.
    pub operator: TestCluster,
    pub machines: Vec<TestCluster>,
}

impl Hosts {
    /// Creates the directories, with `options` for `init`.
    pub fn create(machine_count: usize, options: &str) -> Self {
        let (operator, hosts) = (TestCluster::new(), vec!["127.0.0.1"; machine_count].join(","));
        operator.run_command(&format!("init --workload {WORKLOAD} --hosts {hosts} {options}"));
        let mut hosts = Self { operator, machines: Vec::new() };
        hosts.machines = (0..machine_count).map(|index| hosts.issue_directory(index)).collect();
        hosts
    }

    /// Also runs `up --detach` with `options` on every machine.
    pub fn start(machine_count: usize, options: &str) -> Self {
        let hosts = Self::create(machine_count, "");
        hosts.run_up(options).into_iter().for_each(|output| _ = expect_success(output));
        wait_until(|| hosts.machines[0].run_json("status")["state"] == "running");
        hosts
    }

    pub fn issue_directory(&self, index: usize) -> TestCluster {
        let machine = TestCluster::new();
        let output = machine.get_directory().with_file_name("issued");
        let arguments = format!("--machine machine-{index} --output {}", output.display());
        self.operator.run_command(&format!("credentials issue {arguments}"));
        std::fs::rename(output.join(format!("machine-{index}")), machine.get_directory()).unwrap();
        machine
    }

    /// Runs `up --detach` with `options` on all machines at once.
    pub fn run_up(&self, options: &str) -> Vec<Output> {
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(self.machines.iter().enumerate().map(|(index, machine)| {
                    let arguments = format!("up --detach --machine machine-{index} {options}");
                    scope.spawn(move || machine.build_command(&arguments).output().unwrap())
                }));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    pub fn signal_machine(&self, index: usize, signal: Signal) {
        let cluster = Cluster::open(self.machines[index].get_directory()).unwrap();
        for node in cluster.list_nodes(None).unwrap() {
            cluster.signal_node(node, signal).unwrap();
        }
    }

    /// Returns whether a node runs from the directory of machine `index`.
    pub fn is_running(&self, index: usize) -> bool {
        let cluster = Cluster::open(self.machines[index].get_directory()).unwrap();
        let names = ["manager", "server", "store", "gateway"].map(|role| format!("{role}-{index}"));
        names.iter().any(|name| cluster.get_pid(name.parse().unwrap()).unwrap().is_some())
    }

    /// Returns whether the supervisor of machine `index` runs.
    pub fn is_supervised(&self, index: usize) -> bool {
        find_supervisor(&self.machines[index], &format!("supervisor-machine-{index}")).is_some()
    }

    pub fn signal_supervisor(&self, index: usize, signal: Signal) {
        let pid = find_supervisor(&self.machines[index], &format!("supervisor-machine-{index}"));
        kill_process(pid.unwrap(), signal).unwrap();
    }

    pub fn wait_until_stopped(&self) {
        wait_until(|| !(0..self.machines.len()).any(|index| self.is_running(index)));
    }
}

/// Returns the pid of the supervisor `name` of `cluster`, if it runs.
pub fn find_supervisor(cluster: &TestCluster, name: &str) -> Option<Pid> {
    let pid =
        std::fs::read_to_string(cluster.get_directory().join(format!("run/{name}.lock"))).ok()?;
    std::fs::read_link(format!("/proc/{}/exe", pid.trim())).ok()?;
    Pid::from_raw(pid.trim().parse().ok()?)
}
