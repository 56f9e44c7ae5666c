//! Tasks that end with their owner. One that lived on would keep the store open, and the node could not open it again.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Tasks {
    /// Each task has a receiver until all else that it held is gone.
    is_ending: watch::Sender<bool>,
}

impl Tasks {
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        // Boxed, or the task below would have room for it twice.
        let (task, mut is_ending) = (Box::pin(task), self.is_ending.subscribe());
        tokio::spawn(async move {
            tokio::select! { biased; _ = is_ending.wait_for(|is_ending| *is_ending) => {}, _ = task => {} }
        });
    }

    /// Drops every task, now and later, and waits until they are gone.
    pub async fn end(&self) {
        self.is_ending.send_replace(true);
        self.is_ending.closed().await;
    }
}
