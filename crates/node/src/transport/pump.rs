//! Moving messages over the sockets of a link that is up.
//!
//! The exchange pings a link, and takes any message for a sign of life. With two sockets that says nothing of the other
//! one, so each carries *beats* of its own: messages of no bytes, which are not delivered.

use super::limits::{BEAT_TIME, CLOSING_TIME};
use super::outbox::{Carries, Ending, Outbox};
use super::progress::Arrival;
use super::share::Share;
use super::tls::{Stream, explain};
use super::writer::Writer;
use super::{Context, Socket};
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use twinlaw_runtime::{LinkId, MESSAGE_BYTES_MAX};

/// What a message is taken to cost besides its bytes, so that empty ones are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// A message's buffer starts no larger than this, whatever length it declares.
const FIRST_READ_BYTES: usize = 64 << 10;

/// Runs until the link ends, and says why it did. No message is delivered afterwards.
pub(super) async fn run(
    context: &Arc<Context>,
    link: LinkId,
    outbox: &Arc<Outbox>,
    share: &Share,
    sockets: Vec<Socket>,
) -> String {
    // A task for each socket, so that decrypting bulk does not delay a tick.
    let mut pumps = JoinSet::new();
    for Socket { mut stream, carries } in sockets {
        let told = context.clone();
        let arrival = stream.get_mut().0.watcher.report_to(move || told.events.receiving(link));
        if carries != Carries::Both {
            stream.get_mut().0.watcher.expect_beats();
        }
        let (context, outbox, unhandled) = (context.clone(), outbox.clone(), share.unhandled[carries as usize].clone());
        pumps.spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            let reading = async {
                receive(&context, link, carries, &unhandled, &arrival, reader).await?;
                outbox.end(Ending::ClosedThere);
                Ok(())
            };
            // Reading goes on until the peer closes too. Unread bytes would turn our close into a reset, which can
            // discard the last messages that we sent. It goes first because a peer's alert says more than a broken pipe.
            tokio::try_join!(biased; reading, send(&context, &outbox, carries, writer))
        });
    }
    let pumping = async {
        while let Some(pumped) = pumps.join_next().await {
            pumped??;
        }
        io::Result::Ok(())
    };
    let overdue = async {
        if outbox.ending().await != Ending::Overflow {
            tokio::time::sleep(CLOSING_TIME).await;
        }
        Ok(())
    };
    let ended = tokio::select! { ended = pumping => ended, ended = overdue => ended };
    pumps.shutdown().await;
    outbox.drop_writer();
    match ended {
        Err(error) => explain(&error),
        Ok(()) => match outbox.ending().await {
            Ending::ClosedHere => "this node closed the link".into(),
            Ending::ClosedThere => "the peer closed the link".into(),
            Ending::Overflow => "the peer does not take what is sent to it".into(),
            Ending::TooLong => "an answer to the peer would not fit in a message".into(),
        },
    }
}

async fn send(context: &Context, outbox: &Outbox, carries: Carries, half: WriteHalf<Stream>) -> io::Result<()> {
    let (mut writer, mut is_beat_due) = (Writer::new(half, context.traffic.sent_bytes.clone()), false);
    loop {
        writer.finish().await?;
        let is_ending = outbox.is_ending();
        if let Some(batch) = outbox.take(carries) {
            writer.give(batch);
        } else if is_ending {
            return writer.shutdown().await;
        } else if std::mem::take(&mut is_beat_due) && writer.given_at.elapsed() >= BEAT_TIME {
            writer.give_beat();
        } else if carries == Carries::Both {
            (writer, _) = outbox.wait(carries, writer, std::future::pending()).await;
        } else {
            (writer, is_beat_due) = outbox.wait(carries, writer, tokio::time::sleep(time_to_beat())).await;
        }
    }
}

/// Beats fall on whole multiples of their time by the wall clock, so that one waking sends them all, and few hear them.
fn time_to_beat() -> Duration {
    let past_ms = twinlaw_runtime::wall_ms().rem_euclid(BEAT_TIME.as_millis() as i64);
    2 * BEAT_TIME - Duration::from_millis(past_ms as u64)
}

/// Delivers messages until the peer closes in good order.
async fn receive(
    context: &Context,
    link: LinkId,
    carries: Carries,
    unhandled: &Arc<Semaphore>,
    arrival: &Arrival,
    mut reader: ReadHalf<Stream>,
) -> io::Result<()> {
    while let Some(len) = read_length(&mut reader).await? {
        if len == 0 && carries != Carries::Both {
            arrival.end();
            continue;
        }
        let own = charge(unhandled, len).await;
        let message = read_message(&mut reader, len).await?;
        arrival.end();
        context.traffic.received_bytes.inc_by(message.len() as u64 + 4);
        context.traffic.received_messages.inc();
        // Charged only when whole, so that a peer that stalls inside a message holds nobody else's share.
        let shared = if carries == Carries::Urgent { None } else { Some(charge(&context.unhandled, len).await) };
        context.events.received(link, message, Box::new((own, shared)));
    }
    Ok(())
}

async fn charge(budget: &Arc<Semaphore>, len: usize) -> OwnedSemaphorePermit {
    let bytes = (len + MESSAGE_OVERHEAD_BYTES) as u32;
    budget.clone().acquire_many_owned(bytes).await.expect("a budget is never closed")
}

/// None at the end of the stream.
async fn read_length(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<usize>> {
    let mut prefix = [0; 4];
    let started = reader.read(&mut prefix).await?;
    if started == 0 {
        return Ok(None);
    }
    reader.read_exact(&mut prefix[started..]).await?;
    let len = u32::from_be_bytes(prefix) as usize;
    if len > MESSAGE_BYTES_MAX {
        let why = format!("the peer began a message of {len} bytes, past the limit of {MESSAGE_BYTES_MAX}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(Some(len))
}

async fn read_message(reader: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Bytes> {
    let mut message = Vec::new();
    while message.len() < len {
        let missing = len - message.len();
        if message.len() == message.capacity() {
            message.reserve_exact(missing.min(FIRST_READ_BYTES.max(3 * message.len())));
        }
        if (&mut *reader).take(missing as u64).read_buf(&mut message).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(message.into())
}
