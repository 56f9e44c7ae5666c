//! A thread for the handshakes that a plant accepts. Hundreds can come at once, and on the network's thread every tick
//! and order would wait behind all of them.

use std::io;
use std::sync::LazyLock;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// Below ticks and orders, and above the imports that follow a handshake. Only Linux has a niceness for each thread.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

static THREAD: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    #[cfg(target_os = "linux")]
    builder.on_thread_start(|| {
        twinlaw_runtime::Slice::Long.take();
        let _ = rustix::process::nice(NICENESS);
    });
    builder.worker_threads(1).thread_name("handshakes").build().expect("the system has room for a thread")
});

/// Runs `work` there, until it ends or this future is dropped. Its sockets stay with the network's thread, which wakes it.
pub(super) async fn run<T: Send + 'static>(
    work: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(work, THREAD.handle());
    task.join_next().await.expect("it has a task")?
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn work_does_not_hold_up_its_caller_and_ends_when_it_is_given_up() {
        let ((began, has_begun), (go_on, may_go_on)) = (oneshot::channel(), std::sync::mpsc::channel());
        let (alive, is_alive) = oneshot::channel::<()>();
        let work = async move {
            let _alive = alive;
            began.send(()).unwrap();
            may_go_on.recv().unwrap();
            std::future::pending::<io::Result<()>>().await
        };
        tokio::select! { _ = run(work) => unreachable!(), _ = has_begun => go_on.send(()).unwrap() }
        assert!(is_alive.await.is_err());
    }
}
