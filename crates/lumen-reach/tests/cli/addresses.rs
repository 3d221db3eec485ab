//! The addresses and ports on which nodes listen.

use std::net::TcpStream;

use worldcut::cluster::Cluster;

use crate::support::{TestCluster, WORKLOAD};

#[test]
fn nodes_listen_on_their_own_address_and_on_chosen_ports() {
    // The chosen ports are those of a stopped cluster, which reserves them.
    let reservation = TestCluster::new();
    reservation.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let topology = Cluster::open(reservation.get_directory()).unwrap().get_topology();
    let first_port = topology.nodes.values().map(|it| it.port).min().unwrap() / 32 * 32;
    let [gateway_port, manager_port] = [first_port + 24, first_port + 28];

    let cluster = TestCluster::new();
    cluster.run_command(&format!(
        "init --workload {WORKLOAD} --hosts 127.0.0.1 --set transport.first_port={first_port} \
         --set transport.listen_host=0.0.0.0 --set gateway.port={gateway_port} \
         --set manager.port={manager_port} --set manager.listen_host=127.0.0.2"
    ));
    cluster.run_command("up --detach --machine machine-0");
    assert_eq!(cluster.run_json("status")["gateways"][0], format!("ws://127.0.0.1:{gateway_port}"));
    let accepts = |host: &str, port: u16| TcpStream::connect((host, port)).is_ok();
    assert!(accepts("127.0.0.3", first_port) && accepts("127.0.0.3", gateway_port));
    assert!(accepts("127.0.0.2", manager_port) && !accepts("127.0.0.1", manager_port));
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 1);
    cluster.expect_error("up --detach --set transport.listen_host=any", "transport.listen_host");
}
