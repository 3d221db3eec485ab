//! What a certificate says about its holder, and which certificates a cluster accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec;

/// Each role may do everything that the roles before it may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CertificateRole {
    /// Runs the servers, store and gateway of one machine.
    #[default]
    Machine,
    /// A machine that may also run a manager.
    Manager,
    Operator,
}

impl CertificateRole {
    pub const ALL: [Self; 3] = [Self::Machine, Self::Manager, Self::Operator];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Machine => "machine",
            Self::Manager => "manager",
            Self::Operator => "operator",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CertificateInfo {
    /// The name of a machine or of an operator.
    pub holder: String,
    pub role: CertificateRole,
    pub authority: String,
    /// Above [`Trust::revoked_serials`] of the holder at the time of issue.
    pub serial: u64,
    pub expiry_unix_time_s: u64,
}

/// One process's contribution to the keys of a [`crate::router::Authenticator`].
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyShare {
    /// A secret for the receiver alone.
    pub bytes: [u8; 32],
    /// The sender asks for the receiver's share.
    pub needs_reply: bool,
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyShare").finish_non_exhaustive()
    }
}

/// The public keys that verify client tokens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKeys {
    /// For each Ed25519 public key in Base64url, the operators who added it, and so may have its
    /// private key.
    pub owners: BTreeMap<String, BTreeSet<String>>,
    /// The names of the keys whose tokens are refused.
    pub retired: BTreeSet<String>,
}

impl TokenKeys {
    fn merge(&mut self, other: &Self) {
        for (public_key, owners) in &other.owners {
            self.owners.entry(public_key.clone()).or_default().extend(owners.iter().cloned());
        }
        self.retired.extend(other.retired.iter().cloned());
    }
}

/// The authorities and revocations of a cluster. It only grows, so copies merge in any order, and
/// neither a restore nor `manager recover` can undo a revocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// Each authority's certificate in PEM, by name.
    pub authorities: BTreeMap<String, String>,
    /// For each authority that `credentials rotate` started, the operator who has its key.
    #[serde(default)]
    pub authority_owners: BTreeMap<String, String>,
    /// For each such authority, the certificate that its owner had then.
    #[serde(default)]
    pub authority_origins: BTreeMap<String, CertificateInfo>,
    /// The authorities whose certificates are all revoked.
    pub retired_authorities: BTreeSet<String>,
    /// For each holder, the serial up to which its certificates are revoked.
    pub revoked_serials: BTreeMap<String, u64>,
    /// The verifiers of the admin tokens that a revoked operator may have.
    #[serde(default)]
    pub revoked_admin_tokens: BTreeSet<String>,
    #[serde(default)]
    pub token_keys: TokenKeys,
    /// In a node's reply to a tool, the verifier of its admin token. A merge ignores it.
    #[serde(default)]
    pub admin_token: Option<String>,
}

impl Trust {
    /// Adds the entries of `other`, and returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let old = self.clone();
        for (name, pem) in &other.authorities {
            self.authorities.entry(name.clone()).or_insert_with(|| pem.clone());
        }
        for (name, owner) in &other.authority_owners {
            self.authority_owners.entry(name.clone()).or_insert_with(|| owner.clone());
        }
        for (name, origin) in &other.authority_origins {
            self.authority_origins.entry(name.clone()).or_insert_with(|| origin.clone());
        }
        self.retired_authorities.extend(other.retired_authorities.iter().cloned());
        self.revoked_admin_tokens.extend(other.revoked_admin_tokens.iter().cloned());
        self.token_keys.merge(&other.token_keys);
        for (holder, serial) in &other.revoked_serials {
            let highest = self.revoked_serials.entry(holder.clone()).or_default();
            *highest = (*highest).max(*serial);
        }
        while let Some(name) =
            self.find_missed_authority(&old, other).or(self.find_missed_authority(other, &old))
        {
            self.retired_authorities.insert(name);
        }
        *self != old
    }

    /// Returns an authority of `first` that a revocation of its origin has missed: `first` lacks
    /// that revocation, and `second` lacks the authority. `self` is the union of both.
    fn find_missed_authority(&self, first: &Self, second: &Self) -> Option<String> {
        let is_missed = |(name, origin): &(&String, &CertificateInfo)| {
            !second.authorities.contains_key(*name)
                && !self.retired_authorities.contains(*name)
                && self.is_revoked(origin)
                && !first.is_revoked(origin)
        };
        first.authority_origins.iter().find(is_missed).map(|(name, _)| name.clone())
    }

    pub fn is_revoked(&self, certificate: &CertificateInfo) -> bool {
        self.retired_authorities.contains(&certificate.authority)
            || self.revoked_serials.get(&certificate.holder) >= Some(&certificate.serial)
    }

    pub fn compute_hash(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&codec::encode(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_authority(trust: &mut Trust, name: &str, holder: &str, parent: &str) {
        let (holder, authority) = (holder.into(), parent.into());
        trust.authorities.insert(name.into(), String::new());
        let origin = CertificateInfo { holder, authority, serial: 5, ..Default::default() };
        trust.authority_origins.insert(name.into(), origin);
    }

    #[test]
    fn a_merge_retires_the_authorities_that_a_revocation_missed() {
        let mut rotated = Trust::default();
        add_authority(&mut rotated, "b", "bob", "first");
        add_authority(&mut rotated, "a", "job", "b");
        let revoked = Trust { revoked_serials: [("bob".into(), 5)].into(), ..Trust::default() };
        let retired = Trust { retired_authorities: ["first".into()].into(), ..Trust::default() };
        for other in [&revoked, &retired] {
            for (first, second) in [(&rotated, other), (other, &rotated)] {
                let mut merged = first.clone();
                merged.merge(second);
                assert!(["a", "b"].iter().all(|name| merged.retired_authorities.contains(*name)));
            }
        }
    }

    #[test]
    fn a_merge_keeps_the_authority_of_a_finished_rotation() {
        let mut rotated = Trust::default();
        add_authority(&mut rotated, "second", "alice", "first");
        let mut finished = rotated.clone();
        finished.retired_authorities.insert("first".into());
        for mut outdated in [Trust::default(), rotated] {
            assert!(!finished.clone().merge(&outdated));
            outdated.merge(&finished);
            assert_eq!(outdated, finished);
        }
    }
}
