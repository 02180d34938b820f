use std::ops::ControlFlow;
use std::sync::Arc;

use crate::error::{EngineError, Result};

/// Lets the driver delay or cancel a read. Its function is called with the size of each disk read
/// before it starts, and with 0 during long computations.
#[derive(Clone, Default)]
pub struct Pacer(Option<Arc<dyn Fn(usize) -> ControlFlow<()> + Send + Sync>>);

impl Pacer {
    pub fn new(pace: impl Fn(usize) -> ControlFlow<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(pace)))
    }

    /// Calls `delay` with the size of each disk read, and cancels nothing.
    pub fn from_delay(delay: impl Fn(usize) + Send + Sync + 'static) -> Self {
        Self::new(move |byte_count| {
            if byte_count > 0 {
                delay(byte_count);
            }
            ControlFlow::Continue(())
        })
    }

    pub fn pace_work(&self, byte_count: usize) -> Result<()> {
        match self.0.as_ref().is_some_and(|pace| pace(byte_count).is_break()) {
            true => Err(EngineError::Cancelled),
            false => Ok(()),
        }
    }
}
