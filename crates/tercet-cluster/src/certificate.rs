//! What a node reports about the expiry of its certificates.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

const MAX_WARNING_PERIOD_MS: u64 = 14 * 86_400_000;
/// cert-manager and certbot renew with a third of the lifetime left, so a fifth means that they failed.
const LIFETIME_PER_WARNING_PERIOD: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CertificateKind {
    /// `node.pem` of `--credentials`.
    Node,
    /// `--tls-certificate`.
    Client,
}

impl CertificateKind {
    pub const ALL: [Self; 2] = [Self::Node, Self::Client];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Client => "client",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CertificateState {
    Valid,
    /// Still valid, but its renewal is overdue.
    Expiring,
    Expired,
}

impl CertificateState {
    pub const ALL: [Self; 3] = [Self::Valid, Self::Expiring, Self::Expired];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Valid => "valid",
            Self::Expiring => "expiring",
            Self::Expired => "expired",
        }
    }
}

/// A certificate that a process presents to new connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    pub kind: CertificateKind,
    /// By the wall clock of that process.
    pub state: CertificateState,
    /// The earliest Unix time at which a certificate of its chain expires.
    pub expiry_time_ms: u64,
}

impl CertificateStatus {
    pub fn new(kind: CertificateKind, validity_ms: RangeInclusive<u64>, now_ms: u64) -> Self {
        let (start_time_ms, expiry_time_ms) = validity_ms.into_inner();
        let lifetime_ms = expiry_time_ms.saturating_sub(start_time_ms);
        let warning_period_ms =
            MAX_WARNING_PERIOD_MS.min(lifetime_ms / LIFETIME_PER_WARNING_PERIOD);
        let state = match expiry_time_ms.checked_sub(now_ms) {
            None => CertificateState::Expired,
            Some(remaining_ms) if remaining_ms < warning_period_ms => CertificateState::Expiring,
            Some(_) => CertificateState::Valid,
        };
        Self { kind, state, expiry_time_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::CertificateState::{Expired, Expiring, Valid};
    use super::*;

    #[test]
    fn warning_starts_after_the_usual_renewal_time_of_any_lifetime() {
        const HOUR_MS: u64 = 3_600_000;
        for (lifetime_hours, age_hours, expected) in [
            (24, 16, Valid),
            (24, 20, Expiring),
            (24, 25, Expired),
            (365 * 24, 350 * 24, Valid),
            (365 * 24, 352 * 24, Expiring),
        ] {
            let validity_ms = 0..=lifetime_hours * HOUR_MS;
            let status =
                CertificateStatus::new(CertificateKind::Node, validity_ms, age_hours * HOUR_MS);
            assert_eq!(status.state, expected, "{age_hours} of {lifetime_hours} hours");
        }
    }
}
