//! Prewritten logs on a real file system.

use std::fs;
use std::path::Path;

use crate::support::{TestCluster, wait_until};

/// Returns whether the newest log in `directory` has padding, which only a prewritten one has.
fn has_prewritten_log(directory: &Path) -> bool {
    let paths = directory.read_dir().unwrap().flatten().map(|entry| entry.path());
    let newest = paths.filter(|path| path.extension().is_some_and(|it| it == "log")).max();
    let bytes = newest.and_then(|path| fs::read(path).ok()).unwrap_or_default();
    bytes.windows(15).any(|window| window == b"worldcut filler")
}

#[test]
fn a_payment_in_a_prewritten_log_survives_a_crash_of_every_node_and_a_catalog_reconstruction() {
    let cluster = TestCluster::start("--no-restart");
    let [payer, payee] = cluster.find_characters();
    let data_directory = cluster.get_directory().join("data");
    let stores = [0, 1, 2, 3].map(|index| data_directory.join(format!("store-{index}")));
    wait_until(|| stores.iter().filter(|store| has_prewritten_log(store)).count() >= 3);
    cluster.connect_player(&payer).pay_durably(&payee, 7);
    cluster.kill_nodes(|_| true);
    cluster.stop_nodes();

    // The reconstruction needs stores that report no damage.
    for index in 0..4 {
        fs::remove_dir_all(data_directory.join(format!("manager-{index}"))).unwrap();
    }
    cluster.run_command("up --detach --no-restart --no-wait");
    cluster.run_command("manager recover");
    assert_eq!(cluster.get_gold_gain(&payee), 7);
}
