//! Checks that other machines can reach the address on which a host's nodes would listen.

use std::net::{IpAddr, ToSocketAddrs};

use anyhow::{Result, bail};

fn resolve_host(host: &str) -> Option<IpAddr> {
    Some((host, 0).to_socket_addrs().ok()?.next()?.ip())
}

/// Fails if the name `host` resolves to a loopback address, and `peer_host` to another kind.
pub(super) fn check_resolution(host: &str, peer_host: &str) -> Result<()> {
    if host.parse::<IpAddr>().is_err()
        && let Some(address) = resolve_host(host).filter(IpAddr::is_loopback)
        && resolve_host(peer_host).is_some_and(|peer| !peer.is_loopback())
    {
        bail!(
            "{host} resolves to {address} on this machine, which {peer_host} cannot reach; give it \
             its network address in /etc/hosts, or set transport.listen_host"
        );
    }
    Ok(())
}

#[test]
fn a_name_may_resolve_to_loopback_only_if_its_peer_does() {
    assert!(check_resolution("localhost", "127.0.0.2").is_ok());
    let error = check_resolution("localhost", "192.0.2.1").unwrap_err();
    assert!(error.to_string().contains("/etc/hosts"), "{error}");
}
