//! The importer's side of an [`ImportLease`].

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tercet_controller_client::{ControllerClient, ControllerError, ImportLease};
use tokio::time::{sleep, timeout};

use crate::clock::read_import_clock;
use crate::cluster_client::RETRY_TIMEOUT;
use crate::{CONTROLLER_TIMEOUT, ClusterClient};

const RENEWALS_PER_LEASE: u32 = 6;

pub struct ClockLease {
    client: ClusterClient,
    controller: ControllerClient,
    lease: ImportLease,
}

impl ClockLease {
    pub fn new(
        client: ClusterClient,
        controller: ControllerClient,
        clock_ms: u64,
        duration_seconds: u64,
    ) -> Self {
        Self { client, controller, lease: ImportLease { clock_ms, duration_seconds } }
    }

    /// Stores `lease` if `check` accepts the current one.
    async fn replace_lease(
        &self,
        lease: ImportLease,
        check: impl AsyncFn(Option<ImportLease>) -> Result<()>,
    ) -> Result<()> {
        loop {
            let (revision, current) =
                ImportLease::find(&*self.controller.read_topology().await).unzip();
            check(current).await?;
            let key = ImportLease::METADATA_KEY.to_owned();
            match self.controller.swap_metadata(key, revision, Some(lease.encode())).await {
                Err(ControllerError::RevisionMismatch) => {}
                result => return Ok(result?),
            }
        }
    }

    async fn check_ownership(&self, current: Option<ImportLease>) -> Result<()> {
        let seconds = self.lease.duration_seconds;
        ensure!(
            current != Some(self.lease.to_ended()),
            "the cluster has resumed expiry, because the importer did not renew its lease for {seconds} s"
        );
        ensure!(current == Some(self.lease), "another import has superseded this one");
        Ok(())
    }

    async fn renew_lease(&self) -> Result<()> {
        self.replace_lease(self.lease, async |current| self.check_ownership(current).await).await
    }

    /// Must precede the request to stop the clock. `guarded_client` keeps a superseded run from taking it.
    pub async fn acquire(&self, guarded_client: &ClusterClient) -> Result<()> {
        let acquisition =
            self.replace_lease(self.lease, async |_| guarded_client.check_guard().await);
        timeout(RETRY_TIMEOUT, acquisition)
            .await
            .context("the controllers did not grant the lease")?
    }

    /// Renews the lease during `work`. Succeeds only if the clock was still stopped at its end.
    pub async fn hold_during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let renew_forever = async {
            loop {
                sleep(Duration::from_secs(self.lease.duration_seconds) / RENEWALS_PER_LEASE).await;
                self.renew_lease().await?;
            }
        };
        let value = tokio::select! {
            result = work => result?,
            result = renew_forever => return result,
        };
        let renewal = timeout(RETRY_TIMEOUT, self.renew_lease());
        renewal.await.context("the controllers did not renew the lease")??;
        let clock_ms = read_import_clock(&self.client).await?;
        ensure!(
            clock_ms.map(i64::unsigned_abs) == Some(self.lease.clock_ms),
            "a client has changed import-clock-ms, so keys may have expired too early"
        );
        Ok(value)
    }

    /// After a failure, the lease ends by itself.
    pub async fn release(&self) {
        let check = async |current| self.check_ownership(current).await;
        _ = timeout(CONTROLLER_TIMEOUT, self.replace_lease(self.lease.to_ended(), check)).await;
    }
}
