//! Issues, revokes and rotates a cluster's certificates while it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole, Trust};
use worldcut_protocol::topology::MachineIndex;

use super::config_file::{CONFIG_FILE, SHAPE_FILE};
use super::origin::{ORIGIN_FILE, SOURCE_FILE};
use super::replaced_secrets::record_issued_secret;
use super::{
    CREDENTIALS_DIRECTORY, Cluster, TOPOLOGY_FILE, WORLD_MARKER_FILE, format_machine, is_present,
    read_file, remove_if_present,
};
use crate::admin::AdminClient;
use crate::runtime::credentials::FIRST_OPERATOR;
use crate::runtime::credentials::admin_token::{is_machine_name, may_have_token};
use crate::runtime::credentials::authority::{
    Authority, DEFAULT_CERTIFICATE_LIFETIME, SHARED_HOLDER, choose_revoked_serial, get_unix_time,
};
use crate::runtime::credentials::files::{
    AUTHORITY_FILE, SHARED_IDENTITY_FILES, TRUST_COPY_FILE, TRUST_FILE, read_optional_file,
};
use crate::runtime::expiry::{describe_own_expiry, is_expired};
use crate::runtime::write_durably;
use crate::token::SECRET_FILE;

/// How long nodes have to confirm a change. The others get it from the leader.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long nodes have to load a new certificate or trust, and report it to the leader.
const REPORT_TIMEOUT: Duration = Duration::from_secs(8);
/// Certificates are also issued before the first start, and after they have expired.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(200);
/// In `credentials/`: the role that this directory last issued to each machine.
const ISSUED_ROLES_FILE: &str = "issued-roles.json";

/// The certificates of a cluster, as one of its directories knows and changes them.
#[derive(Clone, Copy)]
pub struct Certificates<'a> {
    pub(super) cluster: &'a Cluster,
}

impl Certificates<'_> {
    /// Returns the certificate of this directory.
    pub fn get_certificate(&self) -> CertificateInfo {
        self.cluster.credentials.get_certificate()
    }

    /// Fails early and clearly where nodes would ignore `command`.
    pub(crate) fn check_operator(&self, command: &str) -> Result<()> {
        let CertificateInfo { holder, role, .. } = self.get_certificate();
        ensure!(
            role == CertificateRole::Operator,
            "`{command}` needs an operator's certificate, and this is that of {holder}"
        );
        Ok(())
    }

    /// The leader's status warns of a machine's certificate, but does not know an operator's.
    pub(crate) fn warn_of_certificate_expiry(&self) {
        let certificate = self.cluster.credentials.get_renewed_certificate();
        if certificate.role == CertificateRole::Operator
            && let Some(warning) = describe_own_expiry(&certificate)
        {
            tracing::warn!("{warning}");
        }
    }

    pub(super) fn check_certificate_expiry(&self) -> Result<()> {
        let certificate = self.get_certificate();
        match describe_own_expiry(&certificate) {
            Some(description) if is_expired(&certificate) => bail!(description),
            _ => Ok(()),
        }
    }

    /// Updates the files that [`Self::issue_directory`] copies. Returns whether a leader answered.
    pub async fn refresh_directory(&self) -> Result<bool> {
        let admin = self.cluster.connect_admin().await?.with_timeout(REFRESH_TIMEOUT);
        let has_leader = self.cluster.refresh_topology(&admin).await.is_ok();
        if has_leader && !admin.list_snapshots().await?.is_empty() {
            self.cluster.get_identity().mark_world_created()?;
        }
        let replies = self.fetch_trust(&admin).await?;
        if !has_leader {
            check_rejections(&admin)?;
        }
        self.cluster.credentials.update_inherited_verifier(&replies)?;
        self.cluster.credentials.revoke_replaced_tokens(&replies)?;
        Ok(has_leader)
    }

    /// Merges the revocations of other directories, and replaces an admin token that they cover.
    pub(crate) async fn refresh_trust(&self) -> Result<()> {
        if self.get_certificate().role == CertificateRole::Operator {
            self.fetch_trust(&self.cluster.connect_admin().await?.with_timeout(REFRESH_TIMEOUT))
                .await?;
        }
        Ok(())
    }

    /// Returns the role that this directory last issued to each machine, by name.
    pub(crate) fn read_issued_roles(&self) -> Result<BTreeMap<String, CertificateRole>> {
        let path = self.cluster.directory.join(CREDENTIALS_DIRECTORY).join(ISSUED_ROLES_FILE);
        let roles = read_optional_file(&path)?.map(|text| serde_json::from_str(&text)).transpose();
        Ok(roles.with_context(|| format!("invalid {}", path.display()))?.unwrap_or_default())
    }

    fn record_issued_role(&self, holder: &str, role: CertificateRole) -> Result<()> {
        let mut roles = self.read_issued_roles()?;
        roles.insert(holder.into(), role);
        let path = self.cluster.directory.join(CREDENTIALS_DIRECTORY).join(ISSUED_ROLES_FILE);
        write_durably(&path, &serde_json::to_string_pretty(&roles)?)
    }

    /// Creates `directory` as a cluster directory with a new certificate, and with only those
    /// secrets that `role` needs.
    pub fn issue_directory(
        &self,
        directory: &Path,
        (holder, role): (&str, CertificateRole),
        lifetime: Duration,
    ) -> Result<()> {
        let (source, trust) = (
            self.cluster.directory.join(CREDENTIALS_DIRECTORY),
            self.cluster.credentials.get_trust(),
        );
        let authority = Authority::load(&source)?
            .filter(|authority| !trust.retired_authorities.contains(&authority.get_name()))
            .context(
                "this directory does not have the key of a current authority; use the one in which \
                 `init` or `credentials rotate` last ran, or run `credentials rotate` here",
            )?;
        ensure!(
            trust.revoked_serials.get(holder) != Some(&u64::MAX),
            "{holder} has been removed, and no certificate of that name is accepted again"
        );
        let target = directory.join(CREDENTIALS_DIRECTORY);
        ensure!(!fs::exists(directory)?, "{} exists already", directory.display());
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&target);
        created.with_context(|| format!("cannot create directory {}", target.display()))?;
        authority.issue_certificate(&target, (holder, role), lifetime, &trust)?;
        copy_files(&source, &target, &[AUTHORITY_FILE])?;
        if self.cluster.keyring.has_active_secret() {
            copy_files(&source, &target, &[SECRET_FILE])?;
            record_issued_secret(&source, &target, role == CertificateRole::Operator)?;
        }
        if role != CertificateRole::Operator {
            copy_files(&source, &target, &[SOURCE_FILE])?;
        }
        self.cluster.credentials.complete_directory(&target, role)?;
        create_trust_copy(directory)?;
        let names = [CONFIG_FILE, SHAPE_FILE, ORIGIN_FILE, WORLD_MARKER_FILE, TOPOLOGY_FILE];
        copy_files(&self.cluster.directory, directory, &names)?;
        match role {
            CertificateRole::Operator => Ok(()),
            _ => self
                .cluster
                .get_identity()
                .record_issued_machine(holder, directory)
                .and_then(|()| self.record_issued_role(holder, role)),
        }
    }

    /// Revokes every certificate that `holder` has been issued, and closes their connections.
    /// For an operator, that includes every admin token that it may have.
    pub async fn revoke_certificates(&self, holder: &str) -> Result<()> {
        self.check_operator("credentials revoke")?;
        ensure!(
            holder != self.get_certificate().holder,
            "{holder} is the holder of this directory's certificate; use `credentials rotate`"
        );
        let command = format!("credentials revoke {holder}");
        let replies = self.fetch_current_trust("the revocation", &command).await?;
        let mut trust = self.cluster.credentials.get_trust();
        let serial = choose_revoked_serial(holder, &trust, get_unix_time());
        trust.revoked_serials.insert(holder.into(), serial);
        let verifiers = replies.into_iter().filter_map(|reply| reply.admin_token);
        // A renewal from another directory could reinstall a token that has been replaced.
        let verifiers = verifiers.chain(self.cluster.credentials.read_inherited_verifier()?);
        trust.revoked_admin_tokens.extend(verifiers.filter(|it| may_have_token(holder, it)));
        self.publish_revocation(&trust, &command).await?;
        self.retire_owned_authorities(holder, &command).await?;
        if is_machine_name(holder) { Ok(()) } else { self.check_authority_owners(holder) }
    }

    /// Fails if `holder` may have started a current authority under an earlier release, whose
    /// `rotate` recorded no owner and renamed the holder.
    fn check_authority_owners(&self, holder: &str) -> Result<()> {
        let trust = self.cluster.credentials.get_trust();
        let own = Authority::load(&self.cluster.directory.join(CREDENTIALS_DIRECTORY))?;
        let known =
            [own.map(|it| it.get_name()), Some(self.cluster.credentials.get_first_authority())];
        let unowned = Vec::from_iter(trust.authorities.keys().filter(|name| {
            !trust.authority_owners.contains_key(*name)
                && !trust.retired_authorities.contains(*name)
                && !known.iter().flatten().any(|it| it == *name)
        }));
        ensure!(
            unowned.is_empty(),
            "{holder} may still have the key of {}, from a rotation under an earlier release; run \
             `credentials retire` in a directory that has the key of the hosts' authority, after \
             `credentials rotate` and a renewal unless that key is trusted",
            join_names(unowned)
        );
        Ok(())
    }

    /// Retires the authorities that `holder` started, with whose keys it could issue certificates.
    /// Fails if that would also revoke this directory or a node.
    async fn retire_owned_authorities(&self, holder: &str, command: &str) -> Result<()> {
        let mut trust = self.cluster.credentials.get_trust();
        let mut owned = BTreeSet::from_iter(trust.authorities.keys().cloned());
        owned.retain(|name| {
            // `init` records no owner.
            let owner = trust.authority_owners.get(name).map_or(FIRST_OPERATOR.0, String::as_str);
            owner == holder && !trust.retired_authorities.contains(name)
        });
        if owned.is_empty() {
            return Ok(());
        }
        let mut used = vec![self.get_certificate()];
        if !self.cluster.is_stopped()? {
            used.extend(
                self.cluster.connect_admin().await?.get_status().await?.certificates.into_keys(),
            );
        }
        ensure!(
            used.iter().all(|certificate| !owned.contains(&certificate.authority)),
            "{holder} has the key of an authority that is in use, and so can issue new \
             certificates; replace it with `credentials rotate` and `credentials retire`"
        );
        trust.retired_authorities.extend(owned);
        self.publish_revocation(&trust, command).await
    }

    /// Warns if revoking the certificates of `machine` would leave its host with an operator's.
    pub(super) async fn warn_of_operator_certificate(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
    ) -> Result<()> {
        let mut nodes = self.cluster.list_nodes(Some(machine))?;
        nodes.retain(|node| !self.cluster.is_local(*node));
        for (certificate, users) in admin.get_status().await?.certificates {
            if certificate.role == CertificateRole::Operator
                && nodes.iter().any(|it| users.contains(it))
            {
                let name = format_machine(machine);
                tracing::warn!(
                    "{name} has an operator's credentials; revoke them with `credentials rotate`"
                );
            }
        }
        Ok(())
    }

    /// Adds a new authority, and gives this directory its key and a certificate from it. Returns
    /// the nodes that have not confirmed that they accept the authority.
    pub async fn rotate_authority(&self) -> Result<Vec<NodeId>> {
        self.check_operator("credentials rotate")?;
        self.fetch_trust_or_rejection().await?;
        let (authority, mut trust) = (Authority::generate()?, self.cluster.credentials.get_trust());
        // The holder keeps its name, so that a revocation of that name still applies.
        let old = self.get_certificate();
        ensure!(!trust.is_revoked(&old), "the certificate of {} is revoked", old.holder);
        let holder = if old.holder == SHARED_HOLDER { FIRST_OPERATOR.0 } else { &old.holder };
        trust.authority_owners.insert(authority.get_name(), holder.into());
        let origin = CertificateInfo { holder: holder.into(), ..old.clone() };
        trust.authority_origins.insert(authority.get_name(), origin);
        trust.authorities.insert(authority.get_name(), authority.build_certificate()?);
        let unconfirmed = self.publish_trust(&trust).await?;
        let directory = self.cluster.directory.join(CREDENTIALS_DIRECTORY);
        authority.save(&directory)?;
        let lifetime = DEFAULT_CERTIFICATE_LIFETIME;
        authority.issue_certificate(&directory, (holder, old.role), lifetime, &trust)?;
        for name in SHARED_IDENTITY_FILES {
            remove_if_present(&directory.join(name))?;
        }
        self.cluster.credentials.reload()?;
        Ok(unconfirmed)
    }

    /// Revokes the certificates of every authority but that of this directory's certificate. Fails
    /// if a running node still uses one, or if this directory lacks the remaining authority's key.
    pub async fn retire_authorities(&self) -> Result<()> {
        self.check_operator("credentials retire")?;
        let current = self.get_certificate().authority;
        let authority = Authority::load(&self.cluster.directory.join(CREDENTIALS_DIRECTORY))?;
        ensure!(
            authority.is_some_and(|authority| authority.get_name() == current),
            "this directory does not have the key of {current}, the only authority that would \
             remain; run `credentials retire` in the directory in which `credentials rotate` last ran"
        );
        if !self.cluster.is_stopped()? {
            self.wait_for_authority(&current).await?;
        }
        let command = "credentials retire";
        self.fetch_current_trust("the revocation", command).await?;
        let mut trust = self.cluster.credentials.get_trust();
        // A manager's confirmation may name an authority that was started meanwhile.
        loop {
            let others = trust.authorities.keys().filter(|name| **name != current);
            trust.retired_authorities.extend(others.cloned());
            self.publish_revocation(&trust, command).await?;
            let merged = self.cluster.credentials.get_trust();
            if merged.authorities == trust.authorities {
                return Ok(());
            }
            trust = merged;
        }
    }

    async fn wait_for_authority(&self, authority: &str) -> Result<()> {
        let (admin, start) = (self.cluster.connect_admin().await?, Instant::now());
        loop {
            let mut status = admin.get_status().await?;
            let current = status.certificates.iter().filter(|(it, _)| it.authority == authority);
            let updated = BTreeSet::from_iter(current.flat_map(|(_, nodes)| nodes));
            let nodes = &mut status.nodes;
            nodes.retain(|id, node| node.is_up && !updated.contains(id));
            if nodes.is_empty() {
                return Ok(());
            }
            ensure!(
                start.elapsed() < REPORT_TIMEOUT,
                "these nodes have no certificate from {authority} yet: {}; give their hosts the \
                 files of `credentials issue`",
                join_names(nodes.keys())
            );
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    pub(super) async fn publish_revocation(&self, trust: &Trust, command: &str) -> Result<()> {
        self.publish_change(trust, "the revocation", command).await
    }

    /// Fails unless the leader or a majority of the managers has saved `trust`. They pass it on to all
    /// nodes, whereas fewer managers may have been excluded by a rotation that this directory missed.
    /// It also fails unless each gateway has applied `trust`, or is cut off from the leader.
    pub(super) async fn publish_change(
        &self,
        trust: &Trust,
        change: &str,
        command: &str,
    ) -> Result<()> {
        let unconfirmed = self.publish_trust(trust).await?;
        let (missing, confirmed): (Vec<_>, Vec<_>) = self
            .cluster
            .list_role(Role::Manager)
            .into_iter()
            .partition(|it| unconfirmed.contains(it));
        let mut gateways = unconfirmed;
        gateways.retain(|node| node.role == Role::Gateway);
        if confirmed.len() > missing.len() && gateways.is_empty() {
            return Ok(());
        }
        let admin = self.cluster.connect_admin().await?.with_timeout(PUBLICATION_TIMEOUT);
        let (start, mut status) = (Instant::now(), admin.get_status().await.ok());
        let has_leader_confirmed = |status: &ClusterStatus| confirmed.contains(&status.leader);
        ensure!(
            confirmed.len() > missing.len() || status.as_ref().is_some_and(has_leader_confirmed),
            "{change} applies on the reachable nodes, but neither a leader nor a majority of \
             the managers has confirmed it; repeat `{command}` when these are reachable: {}",
            join_names(missing)
        );
        loop {
            if let Some(status) = status.filter(has_leader_confirmed) {
                gateways
                    .retain(|gateway| status.nodes.get(gateway).is_some_and(|it| it.lacks_trust));
            }
            if gateways.is_empty() {
                return Ok(());
            }
            ensure!(
                start.elapsed() < REPORT_TIMEOUT,
                "the managers have saved {change}, but these gateways may be serving clients \
                 without it: {}; repeat `{command}` when they and a leader are reachable",
                join_names(&gateways)
            );
            tokio::time::sleep(POLL_PERIOD).await;
            status = admin.get_status().await.ok();
        }
    }

    /// Saves `trust` here and on every reachable node, and returns the other nodes.
    pub(super) async fn publish_trust(&self, trust: &Trust) -> Result<Vec<NodeId>> {
        self.cluster.credentials.merge_trust(trust);
        self.cluster.credentials.reload()?;
        if self.cluster.is_stopped()? {
            return Ok(Vec::new());
        }
        let admin = self.cluster.connect_admin().await?.with_timeout(PUBLICATION_TIMEOUT);
        // Without a leader, this directory's topology is the best that is known.
        _ = self.cluster.refresh_topology(&admin).await;
        let mut nodes = self.cluster.list_nodes(None)?;
        let confirmed = self.exchange_trust(&admin, nodes.clone()).await?;
        nodes.retain(|node| !confirmed.contains_key(node));
        Ok(nodes)
    }

    /// Like [`Self::fetch_trust`], but fails if the managers reject this directory.
    pub(super) async fn fetch_trust_or_rejection(&self) -> Result<()> {
        let admin = self.cluster.connect_admin().await?.with_timeout(REFRESH_TIMEOUT);
        self.fetch_trust(&admin).await?;
        if admin.find_rejection().is_some() && admin.get_status().await.is_err() {
            check_rejections(&admin)?;
        }
        Ok(())
    }

    /// Like [`Self::fetch_trust`], but fails unless a manager has answered.
    pub(super) async fn fetch_current_trust(
        &self,
        change: &str,
        command: &str,
    ) -> Result<Vec<Trust>> {
        let admin = self.cluster.connect_admin().await?.with_timeout(REFRESH_TIMEOUT);
        let has_leader =
            !self.cluster.is_stopped()? && self.cluster.refresh_topology(&admin).await.is_ok();
        let replies = self.fetch_trust(&admin.with_timeout(PUBLICATION_TIMEOUT)).await?;
        ensure!(
            !replies.is_empty(),
            "no manager has confirmed {change}; run `{command}` when one is reachable"
        );
        if !has_leader {
            check_rejections(&admin)?;
        }
        Ok(replies)
    }

    /// Merges the managers' trust. Returns their replies, or this directory's if all use it.
    async fn fetch_trust(&self, admin: &AdminClient) -> Result<Vec<Trust>> {
        if self.cluster.is_stopped()? {
            return Ok(vec![self.cluster.credentials.get_trust_with_verifier()]);
        }
        Ok(self
            .exchange_trust(admin, self.cluster.list_role(Role::Manager))
            .await?
            .into_values()
            .collect())
    }

    /// Returns the replies of those `nodes` that have saved this directory's trust, and merges the managers'.
    async fn exchange_trust(
        &self,
        admin: &AdminClient,
        nodes: Vec<NodeId>,
    ) -> Result<BTreeMap<NodeId, Trust>> {
        let replies = admin.exchange_trust(nodes, &self.cluster.credentials.get_trust()).await;
        for (_, trust) in replies.iter().filter(|(node, _)| node.role == Role::Manager) {
            self.cluster.credentials.merge_trust(trust);
        }
        self.cluster.credentials.reload()?;
        Ok(replies)
    }
}

/// Fails if a manager's rejection shows that this directory is outdated. Only a leader's answer
/// disproves that, since any other manager may have missed the same rotation.
fn check_rejections(admin: &AdminClient) -> Result<()> {
    match admin.find_rejection().filter(|it| it.is_directory_outdated) {
        Some(rejection) => bail!(
            "{rejection}; this directory has missed a rotation or is revoked, so use the one in \
             which `credentials rotate` last ran, or copy a host's credentials/trust.json here"
        ),
        None => Ok(()),
    }
}

/// Writes the second copy of a new cluster directory's trust, so that opening it writes nothing.
pub(super) fn create_trust_copy(directory: &Path) -> Result<()> {
    let trust = read_file(&directory.join(CREDENTIALS_DIRECTORY).join(TRUST_FILE))?;
    write_durably(&directory.join(TRUST_COPY_FILE), &trust)
}

/// Copies those of the files `names` that exist.
fn copy_files(source: &Path, target: &Path, names: &[&str]) -> Result<()> {
    for name in names {
        if is_present(&source.join(name))? {
            write_durably(&target.join(name), &read_file(&source.join(name))?)?;
        }
    }
    Ok(())
}
