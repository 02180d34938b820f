//! The three kinds of errors of a location: damage, transient errors, and all others.

use std::fmt::{self, Display, Formatter};
use std::io::{self, ErrorKind};

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

/// An object was read, and its contents are invalid.
#[derive(Debug)]
pub struct Damage(pub String);

impl Display for Damage {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Damage {}

/// Whether an object is missing or invalid. After any other error, it may be intact.
pub fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<Damage>()
        || matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
}

/// Whether the same request may succeed later without an operator's help.
pub fn is_transient(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        if let Some(error) = cause.downcast_ref::<RetryError>() {
            // S3 answers a slow upload with status 400, and can put an error in a reply of status 200.
            let is_slow = error.body().is_some_and(|body| body.contains("<Code>RequestTimeout<"));
            let status = error.status().map(|status| status.as_u16());
            is_slow || matches!(status, Some(200 | 408 | 409 | 429 | 500 | 502..=504))
        } else if let Some(error) = cause.downcast_ref::<HttpError>() {
            error.kind() != HttpErrorKind::InvalidRequest
        } else {
            // Of a network file system.
            cause.downcast_ref::<io::Error>().is_some_and(|error| {
                use ErrorKind::*;
                matches!(
                    error.kind(),
                    TimedOut
                        | StaleNetworkFileHandle
                        | NotConnected
                        | HostUnreachable
                        | ResourceBusy
                )
            })
        }
    })
}
