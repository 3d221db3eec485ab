//! Warns about certificates that expire soon.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::protocol::trust::CertificateInfo;

use super::credentials::authority::{get_unix_time, parse_certificate};
use super::tls::read_pem_sections;

const WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);

/// Returns the Unix time, in seconds, at which the certificate of the node's public port expires.
pub(super) fn read_public_expiry(config: &NodeConfig) -> Option<u64> {
    let path = match config.id.role {
        Role::Gateway => config.settings.gateway.tls_certificate.as_ref()?,
        Role::Manager => config.settings.manager.tls_certificate.as_ref()?,
        _ => return None,
    };
    Some(
        parse_certificate(&read_pem_sections::<CertificateDer>(path).ok()?[0])
            .ok()?
            .expiry_unix_time_s,
    )
}

/// Lists each node's certificates: the node, whether it is for the public port, and its expiry.
pub(crate) fn list_expiries(status: &ClusterStatus) -> impl Iterator<Item = (NodeId, bool, u64)> {
    let cluster = status.certificates.iter().flat_map(|(certificate, nodes)| {
        nodes.iter().map(|id| (*id, false, certificate.expiry_unix_time_s))
    });
    let nodes = status.nodes.iter();
    cluster.chain(nodes.filter_map(|(id, node)| Some((*id, true, node.public_expiry_unix_time_s?))))
}

/// Returns at most two warnings for each kind of certificate: expired ones, and expiring ones.
pub(super) fn list_expiry_warnings(status: &ClusterStatus) -> Vec<String> {
    let now_s = get_unix_time().as_secs();
    let mut groups = BTreeMap::<_, (u64, Vec<NodeId>)>::new();
    for (id, is_public, expiry) in list_expiries(status) {
        if expiry < now_s + WARNING_PERIOD.as_secs() {
            let key = (is_public.then_some(id.role), expiry < now_s);
            let (earliest, ids) = groups.entry(key).or_insert((expiry, Vec::new()));
            *earliest = expiry.min(*earliest);
            ids.push(id);
        }
    }
    let warnings = groups.into_iter().map(|((section, is_expired), (earliest, ids))| {
        let (name, remedy) = match section.map(Role::get_name) {
            None => ("the cluster certificate".into(), "run `credentials issue`"),
            Some(name) => (format!("{name}.tls_certificate"), "replace it and restart them"),
        };
        let verb = if is_expired { "expired" } else { "expires" };
        format!("{name} of {} {verb} at {}; {remedy}", join_names(ids), format_unix_time(earliest))
    });
    warnings.collect()
}

pub(crate) fn is_expired(certificate: &CertificateInfo) -> bool {
    certificate.expiry_unix_time_s < get_unix_time().as_secs()
}

/// Returns a warning if `certificate`, which a command presents, has expired or does so soon.
pub(crate) fn describe_own_expiry(certificate: &CertificateInfo) -> Option<String> {
    let CertificateInfo { holder, expiry_unix_time_s, .. } = certificate;
    (*expiry_unix_time_s < (get_unix_time() + WARNING_PERIOD).as_secs()).then(|| {
        let verb = if is_expired(certificate) { "expired" } else { "expires" };
        let time = format_unix_time(*expiry_unix_time_s);
        format!(
            "this directory's certificate, of {holder}, {verb} at {time}; get a new one with \
             `credentials issue`"
        )
    })
}

pub(crate) fn format_unix_time(time_s: u64) -> String {
    humantime::format_rfc3339(SystemTime::UNIX_EPOCH + Duration::from_secs(time_s)).to_string()
}
