//! Issues, revokes and rotates a cluster's certificates while it runs.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use worldcut_core::ids::{NodeId, Role};
use worldcut_core::names::join_names;
use worldcut_core::protocol::trust::{CertificateInfo, CertificateRole, Trust};
use worldcut_core::topology::MachineIndex;

use super::config_file::{CONFIG_FILE, SHAPE_FILE};
use super::origin::{ORIGIN_FILE, SOURCE_FILE};
use super::{
    CREDENTIALS_DIRECTORY, Cluster, TOPOLOGY_FILE, WORLD_MARKER_FILE, format_machine, is_present,
    read_file, remove_if_present,
};
use crate::admin::AdminClient;
use crate::runtime::credentials::FIRST_OPERATOR;
use crate::runtime::credentials::authority::{
    Authority, DEFAULT_CERTIFICATE_LIFETIME, choose_serial,
};
use crate::runtime::credentials::files::{ADMIN_TOKEN_FILE, AUTHORITY_FILE, SHARED_IDENTITY_FILES};
use crate::runtime::write_durably;
use crate::token::SECRET_FILE;

/// How long nodes have to confirm a change. The others get it from the leader.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long nodes have to load a new certificate and report it to the leader.
const REPORT_TIMEOUT: Duration = Duration::from_secs(8);
/// Certificates are also issued before the first start, and after they have expired.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(200);

impl Cluster {
    /// Returns the certificate of this directory.
    pub fn get_certificate(&self) -> CertificateInfo {
        self.credentials.get_certificate()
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

    /// Updates the files that [`Self::issue_directory`] copies, if a leader answers.
    pub async fn refresh_directory(&self) -> Result<()> {
        let admin = self.connect_admin().await?.with_timeout(REFRESH_TIMEOUT);
        if self.refresh_topology(&admin).await.is_ok() && !admin.list_snapshots().await?.is_empty()
        {
            self.mark_world_created()?;
        }
        Ok(())
    }

    /// Creates `directory` as a cluster directory with a new certificate, and with only those
    /// secrets that `role` needs.
    pub fn issue_directory(
        &self,
        directory: &Path,
        (holder, role): (&str, CertificateRole),
        lifetime: Duration,
    ) -> Result<()> {
        let (source, trust) =
            (self.directory.join(CREDENTIALS_DIRECTORY), self.credentials.get_trust());
        let authority = Authority::load(&source)?
            .filter(|authority| !trust.retired_authorities.contains(&authority.get_name()))
            .context(
                "this directory does not have the key of a current authority; use the one in which \
                 `init` or `credentials rotate` last ran, or run `credentials rotate` here",
            )?;
        let target = directory.join(CREDENTIALS_DIRECTORY);
        ensure!(!fs::exists(directory)?, "{} exists already", directory.display());
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&target);
        created.with_context(|| format!("cannot create directory {}", target.display()))?;
        authority.issue_certificate(&target, (holder, role), lifetime, &trust)?;
        self.credentials.export_trust(&target, role)?;
        let secret = if role == CertificateRole::Operator { ADMIN_TOKEN_FILE } else { SOURCE_FILE };
        copy_files(&source, &target, &[AUTHORITY_FILE, SECRET_FILE, secret])?;
        let names = [CONFIG_FILE, SHAPE_FILE, ORIGIN_FILE, WORLD_MARKER_FILE, TOPOLOGY_FILE];
        copy_files(&self.directory, directory, &names)?;
        match role {
            CertificateRole::Operator => Ok(()),
            _ => self.record_issued_machine(holder, directory),
        }
    }

    /// Revokes every certificate that `holder` has been issued, and closes their connections.
    pub async fn revoke_certificates(&self, holder: &str) -> Result<()> {
        self.check_operator("credentials revoke")?;
        ensure!(
            holder != self.get_certificate().holder,
            "{holder} is the holder of this directory's certificate; use `credentials rotate`"
        );
        let mut trust = self.credentials.get_trust();
        trust.revoked_serials.insert(holder.into(), choose_serial(holder, &trust));
        self.publish_revocation(&trust, &format!("credentials revoke {holder}")).await
    }

    /// Warns if revoking the certificates of `machine` would leave its host with an operator's.
    pub(super) async fn warn_of_operator_certificate(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
    ) -> Result<()> {
        let mut nodes = self.list_nodes(Some(machine))?;
        nodes.retain(|node| !self.is_local(*node));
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
        let (authority, mut trust) = (Authority::generate()?, self.credentials.get_trust());
        trust.authorities.insert(authority.get_name(), authority.build_certificate()?);
        let unconfirmed = self.publish_trust(&trust).await?;
        let directory = self.directory.join(CREDENTIALS_DIRECTORY);
        authority.save(&directory)?;
        let lifetime = DEFAULT_CERTIFICATE_LIFETIME;
        authority.issue_certificate(&directory, FIRST_OPERATOR, lifetime, &trust)?;
        for name in SHARED_IDENTITY_FILES {
            remove_if_present(&directory.join(name))?;
        }
        self.credentials.reload()?;
        Ok(unconfirmed)
    }

    /// Revokes the certificates of every authority but that of this directory's certificate. Fails
    /// if a running node still uses one.
    pub async fn retire_authorities(&self) -> Result<()> {
        self.check_operator("credentials retire")?;
        let current = self.get_certificate().authority;
        if !self.is_stopped()? {
            self.wait_for_authority(&current).await?;
        }
        let mut trust = self.credentials.get_trust();
        let others = trust.authorities.keys().filter(|name| **name != current);
        trust.retired_authorities.extend(others.cloned());
        self.publish_revocation(&trust, "credentials retire").await
    }

    async fn wait_for_authority(&self, authority: &str) -> Result<()> {
        let (admin, start) = (self.connect_admin().await?, Instant::now());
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

    /// Fails unless a manager has saved `trust`. Managers pass it on to each other and to all nodes.
    async fn publish_revocation(&self, trust: &Trust, command: &str) -> Result<()> {
        let unconfirmed = self.publish_trust(trust).await?;
        ensure!(
            self.list_role(Role::Manager).iter().any(|manager| !unconfirmed.contains(manager)),
            "no manager has confirmed the revocation; run `{command}` when one is reachable"
        );
        Ok(())
    }

    /// Saves `trust` here and on every reachable node, and returns the other nodes.
    async fn publish_trust(&self, trust: &Trust) -> Result<Vec<NodeId>> {
        self.credentials.merge_trust(trust);
        self.credentials.reload()?;
        if self.is_stopped()? {
            return Ok(Vec::new());
        }
        let admin = self.connect_admin().await?.with_timeout(PUBLICATION_TIMEOUT);
        // Without a leader, this directory's topology is the best that is known.
        _ = self.refresh_topology(&admin).await;
        Ok(admin.publish_trust(self.list_nodes(None)?, trust).await)
    }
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
