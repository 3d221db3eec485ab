//! Ends the waits after a run's load if the cluster has stopped saving, so that it has a report.

use std::time::Duration;

use anyhow::{Error, Result, anyhow};
use tokio::time::{sleep, timeout};

use super::{OPERATION_TIMEOUT, Plan};

/// An operation that ends sooner causes no snapshot of its own.
const PROBE_PERIOD: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Runs `operation` until it ends, the cluster stops saving, or [`OPERATION_TIMEOUT`] has passed.
pub async fn run_while_saving<T>(plan: &Plan, operation: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        biased;
        result = operation => Ok(result),
        error = wait_for_stall(plan) => Err(error),
        () = sleep(OPERATION_TIMEOUT) => {
            Err(anyhow!("the cluster did not finish within {OPERATION_TIMEOUT:?}"))
        }
    }
}

async fn wait_for_stall(plan: &Plan) -> Error {
    let create_snapshot = async || {
        while plan.admin.create_snapshot(false, false, None).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    loop {
        sleep(PROBE_PERIOD.min(plan.drain_timeout)).await;
        if timeout(plan.drain_timeout, create_snapshot()).await.is_err() {
            return anyhow!("no snapshot completed in {:?}", plan.drain_timeout);
        }
    }
}
