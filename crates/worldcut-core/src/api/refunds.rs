//! Assets that a request's handler leaves attached when it makes a call of its own.
//!
//! They wait in an escrow pocket, and return with the reply. A credit of their own could arrive
//! after that reply, and so after the caller's continuation.

use worldcut_protocol::codec;
use worldcut_protocol::rows::{PocketNumber, RowKey, tag};

use super::{ATTACHED_POCKET, Asset, CallRow, Context, Origin, Result};

impl Origin {
    /// Separates the pocket of an [`Origin::CallerWithRefund`] from its caller.
    pub(crate) fn split_refund(self) -> (Self, Option<PocketNumber>) {
        match self {
            Self::CallerWithRefund { object, shard, call_id, pocket } => {
                (Self::Caller { object, shard, call_id }, Some(pocket))
            }
            origin => (origin, None),
        }
    }
}

impl Context<'_> {
    /// Ends a handler that has made the call `own_call_id`.
    pub(super) fn hold_refund(&mut self, own_call_id: u64) -> Result<()> {
        let Origin::Caller { object, shard, call_id } = self.origin else {
            return self.return_attached();
        };
        if !self.executor.staging.has_used_attached {
            return Ok(());
        }
        let refund = self.withdraw_assets(ATTACHED_POCKET, &[Asset::All])?;
        if refund.to_attached_assets().is_empty() {
            return Ok(());
        }
        let pocket = self.create_escrow().to_number()?;
        self.deposit_attached_assets(pocket, &refund.to_attached_assets());
        let key = RowKey::new(tag::CALL, own_call_id);
        let row = self.read_row(key).expect("the handler has written it").to_vec();
        let origin = Origin::CallerWithRefund { object, shard, call_id, pocket };
        self.write_row(key, &CallRow { origin, ..codec::decode(&row)? });
        Ok(())
    }

    /// Runs `step`, which sees the refund in `pocket` nowhere, and then attaches that refund.
    pub(crate) fn attach_refund_after(
        &mut self,
        pocket: Option<PocketNumber>,
        step: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let Some(pocket) = pocket else { return step(self) };
        let refund = self.withdraw_assets(pocket, &[Asset::All])?;
        step(self)?;
        self.deposit_attached_assets(ATTACHED_POCKET, &refund.to_attached_assets());
        Ok(())
    }
}
