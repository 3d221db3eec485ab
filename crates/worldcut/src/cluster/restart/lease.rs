//! A command's side of the lease that lets one machine restart at a time.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::protocol::admin::{AdminRequest, LeaseAction};
use worldcut_protocol::topology::MachineIndex;

use crate::admin::AdminClient;

const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// It is renewed in the background until it is dropped.
pub(super) struct RestartLease {
    admin: AdminClient,
    machine: MachineIndex,
    _renewal_task: AbortOnDropHandle<()>,
}

impl RestartLease {
    /// Waits up to `timeout` for the lease of `machine`.
    pub(super) async fn acquire(
        admin: &AdminClient,
        machine: MachineIndex,
        timeout: Duration,
    ) -> Result<Self> {
        let admin = admin.with_step_timeout(timeout);
        send_action(&admin, machine, LeaseAction::Acquire)
            .await
            .context("cannot acquire the lease that lets one machine restart at a time")?;
        let renewal_admin = admin.with_progress(indicatif::ProgressBar::hidden());
        let _renewal_task = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_PERIOD).await;
                _ = send_action(&renewal_admin, machine, LeaseAction::Renew).await;
            }
        }));
        Ok(Self { admin, machine, _renewal_task })
    }

    /// Fails unless the machine has had the lease since [`Self::acquire`].
    pub(super) async fn renew(&self) -> Result<()> {
        send_action(&self.admin, self.machine, LeaseAction::Renew).await
    }

    /// If this fails, the lease expires.
    pub(super) async fn release(self) {
        let release = send_action(&self.admin, self.machine, LeaseAction::Release);
        _ = tokio::time::timeout(RELEASE_TIMEOUT, release).await;
    }
}

async fn send_action(
    admin: &AdminClient,
    machine: MachineIndex,
    action: LeaseAction,
) -> Result<()> {
    admin.wait_until_done(AdminRequest::RestartLease { machine, action }).await
}
