//! Frees large values off the serving threads (I12).

pub(crate) struct Deallocator(crossbeam_channel::Sender<Box<dyn Send>>);

impl Deallocator {
    pub fn start() -> std::io::Result<Self> {
        let (sender, garbage) = crossbeam_channel::unbounded::<Box<dyn Send>>();
        std::thread::Builder::new()
            .name("deallocator".to_owned())
            .spawn(move || garbage.into_iter().for_each(drop))?;
        Ok(Self(sender))
    }

    pub fn drop_in_background(&self, value: impl Send + 'static) {
        self.0.send(Box::new(value)).expect("the deallocation thread is running");
    }

    /// The values that wait for the thread.
    pub fn get_pending_count(&self) -> usize {
        self.0.len()
    }
}
