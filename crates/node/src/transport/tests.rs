use super::*;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinlaw_history::SecretKey;
use twinlaw_runtime::MESSAGE_BYTES_MAX;

const DIALLED: LinkId = LinkId(0);
const ACCEPTED: LinkId = LinkId(1);

enum Event {
    Up(Enrolment),
    Message(Bytes, Box<dyn Send>),
    Receiving,
    Down(String),
}

struct Recorder(AtomicU64, mpsc::UnboundedSender<Event>);

impl Events for Recorder {
    fn new_link(&self) -> LinkId {
        LinkId(self.0.fetch_add(1, Ordering::Relaxed))
    }

    fn link_up(&self, _: LinkId, peer: Enrolment, _: Ends) {
        let _ = self.1.send(Event::Up(peer));
    }

    fn received(&self, _: LinkId, message: Bytes, permit: Box<dyn Send>) {
        let _ = self.1.send(Event::Message(message, permit));
    }

    fn receiving(&self, _: LinkId) {
        let _ = self.1.send(Event::Receiving);
    }

    fn link_down(&self, _: LinkId, reason: String) {
        let _ = self.1.send(Event::Down(reason));
    }
}

struct End {
    transport: Arc<Transport>,
    address: String,
    events: mpsc::UnboundedReceiver<Event>,
    driver: tokio::task::JoinHandle<()>,
}

fn key(byte: u8) -> SecretKey {
    SecretKey::from_seed([byte; 32])
}

fn member(fleet: u8, own: u8, role: Role) -> Identity {
    Identity::found(key(fleet)).enrol_with_secret(key(own), &format!("node-{own}"), role).unwrap()
}

impl End {
    fn start(identity: &Identity) -> End {
        End::start_with(identity, tls::Tls::new(identity))
    }

    fn start_with(identity: &Identity, tls: tls::Tls) -> End {
        let (transport, driver) = Transport::new(identity);
        let listener = listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, (sender, events)) = (listener.local_addr().unwrap().to_string(), mpsc::unbounded_channel());
        let driver = tokio::spawn(Driver { tls, ..driver }.run(Recorder(ACCEPTED.0.into(), sender), Some(listener)));
        End { transport, address, events, driver }
    }

    /// On a busy machine any message may be slow, so this skips the news of that.
    async fn next(&mut self) -> Event {
        loop {
            match self.any_next().await {
                Event::Receiving => {}
                event => return event,
            }
        }
    }

    async fn any_next(&mut self) -> Event {
        tokio::time::timeout(Duration::from_secs(30), self.events.recv()).await.expect("an event").unwrap()
    }

    async fn message(&mut self) -> Bytes {
        let Event::Message(message, _) = self.next().await else { panic!("not a message") };
        message
    }

    async fn reason(&mut self) -> String {
        loop {
            if let Event::Down(reason) = self.next().await {
                return reason;
            }
        }
    }
}

async fn linked(dialler: Role, acceptor: Role) -> (End, End) {
    let identities = [member(0, 1, dialler), member(0, 2, acceptor)];
    let [mut a, mut b] = identities.each_ref().map(End::start);
    a.transport.dial(DIALLED, &b.address);
    assert!(matches!(a.next().await, Event::Up(peer) if peer == *identities[1].enrolment()));
    assert!(matches!(b.next().await, Event::Up(peer) if peer == *identities[0].enrolment()));
    (a, b)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_channel_arrives_whole_and_in_order_before_a_close() {
    use Role::{Plant, Tablet};
    for (dialler, acceptor) in [(Plant, Plant), (Plant, Tablet), (Tablet, Plant), (Tablet, Tablet)] {
        let (mut a, mut b) = linked(dialler, acceptor).await;
        let mut rng = fastrand::Rng::with_seed(7);
        let mut sent = [Vec::new(), Vec::new()];
        for index in 0..300 {
            let (side, scale) = (rng.usize(..2), rng.u32(1..18));
            let len = if index == 150 { MESSAGE_BYTES_MAX } else { rng.usize(1..1 << scale) };
            let message: Bytes = [side as u8].into_iter().chain((1..len).map(|_| rng.u8(..))).collect();
            a.transport.send(DIALLED, [Channel::Urgent, Channel::Bulk][side], message.clone());
            sent[side].push(message);
        }
        a.transport.close(DIALLED);
        let mut received = [Vec::new(), Vec::new()];
        for _ in 0..300 {
            let message = b.message().await;
            received[message[0] as usize].push(message);
        }
        assert!(received == sent, "{dialler} to {acceptor}");
        assert_eq!(b.reason().await, "the peer closed the link");
        assert_eq!(a.reason().await, "this node closed the link");
        assert_eq!(a.transport.queued_bytes.load(Ordering::Relaxed), 0);
    }
}

#[tokio::test]
async fn urgent_messages_go_first_on_a_shared_socket() {
    let (mut a, b) = linked(Role::Tablet, Role::Plant).await;
    b.transport.send(ACCEPTED, Channel::Bulk, "pack".into());
    b.transport.send(ACCEPTED, Channel::Urgent, Bytes::new());
    assert_eq!([a.message().await, a.message().await], ["", "pack"]);
}

#[tokio::test]
async fn unhandled_bulk_stops_its_socket_and_no_tick() {
    let (a, mut b) = linked(Role::Plant, Role::Plant).await;
    let pack = Bytes::from(vec![0; limits::SOCKET_UNHANDLED_BYTES / 3]);
    (0..4).for_each(|_| a.transport.send(DIALLED, Channel::Bulk, pack.clone()));
    let unhandled = [b.next().await, b.next().await].map(|event| match event {
        Event::Message(_, permit) => permit,
        _ => panic!("not a message"),
    });
    tokio::time::sleep(Duration::from_millis(200)).await;
    a.transport.send(DIALLED, Channel::Urgent, "tick".into());
    assert!(b.message().await == "tick");
    drop(unhandled);
    assert!(b.message().await == pack);
}

#[tokio::test]
async fn a_link_that_falls_too_far_behind_is_closed() {
    let (mut a, _b) = linked(Role::Tablet, Role::Plant).await;
    let pack = Bytes::from(vec![0; MESSAGE_BYTES_MAX]);
    for _ in 0..limits::LINK_QUEUED_BYTES / MESSAGE_BYTES_MAX + 2 {
        a.transport.send(DIALLED, Channel::Bulk, pack.clone());
    }
    assert_eq!(a.reason().await, "the peer does not take what is sent to it");
}

#[tokio::test]
async fn a_dialler_is_told_why_it_has_no_link() {
    let (own, stranger) = (member(0, 1, Role::Tablet), member(9, 3, Role::Tablet));
    let root = Identity::found(key(0));
    let mut plant = End::start(&member(0, 2, Role::Plant));
    let showing = |shown: &Identity, key| tls::Tls::presenting(own.fleet(), shown.enrolment(), key);
    for (tls, expected) in [
        (tls::Tls::new(&stranger), "it belongs to another fleet"),
        (showing(&stranger, stranger.secret()), "the peer refuses this node's enrolment"),
        (showing(&own, stranger.secret()), "the peer refuses this node's enrolment"),
        (showing(&root, root.secret()), "the peer refuses this node's enrolment"),
    ] {
        let mut dialler = End::start_with(&own, tls);
        dialler.transport.dial(DIALLED, &plant.address);
        let reason = dialler.reason().await;
        assert!(reason.contains(expected), "{reason}");
    }
    assert!(plant.events.try_recv().is_err(), "the plant saw a link");

    let (mut dialler, impostor) = (End::start(&own), End::start_with(&own, showing(&own, stranger.secret())));
    dialler.transport.dial(DIALLED, &impostor.address);
    assert_eq!(dialler.reason().await, "the peer does not hold the key that its enrolment names");
    dialler.transport.dial(DIALLED, "no port");
    assert!(dialler.reason().await.contains("invalid socket address"));
}

/// Opens one socket by hand, and writes its preamble.
async fn raw_socket(identity: &Identity, address: &str, carries: Carries) -> tls::Stream {
    let (mut stream, _) = tls::Tls::new(identity).connect(TcpStream::connect(address).await.unwrap()).await.unwrap();
    stream.write_all(&[carries as u8; 1]).await.unwrap();
    stream.write_all(&[5; 16]).await.unwrap();
    stream
}

#[tokio::test]
async fn a_huge_declared_length_ends_the_link() {
    let mut plant = End::start(&member(0, 2, Role::Plant));
    let mut stream = raw_socket(&member(0, 1, Role::Tablet), &plant.address, Carries::Both).await;
    stream.write_u32(u32::MAX).await.unwrap();
    assert!(plant.reason().await.contains("past the limit"));
}

#[tokio::test]
async fn a_part_of_one_tls_record_is_a_sign_of_life() {
    let mut plant = End::start(&member(0, 2, Role::Plant));
    let mut stream = raw_socket(&member(0, 1, Role::Tablet), &plant.address, Carries::Both).await;
    assert!(matches!(plant.next().await, Event::Up(_)));
    let socket = &mut stream.get_mut().0.socket;
    socket.write_all(&[23, 3, 3, 0x40, 0]).await.unwrap();
    let trickle = async {
        while socket.write_u8(0).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! { () = trickle => panic!("the link ended"), event = plant.any_next() => assert!(matches!(event, Event::Receiving)) }
}

#[tokio::test]
async fn losing_either_socket_ends_a_link_between_plants() {
    for lost in [0, 1] {
        let (mut plant, other) = (End::start(&member(0, 2, Role::Plant)), member(0, 1, Role::Plant));
        let bulk = raw_socket(&other, &plant.address, Carries::Bulk).await;
        let mut sockets = vec![bulk, raw_socket(&other, &plant.address, Carries::Urgent).await];
        assert!(matches!(plant.next().await, Event::Up(_)));
        sockets.remove(lost);
        assert_eq!(plant.reason().await, "the peer dropped the connection");
    }
}

#[tokio::test]
async fn each_socket_between_plants_beats_and_has_its_own_deadline() {
    let one_is_silent = async |beating, silent| {
        let (mut plant, other) = (End::start(&member(0, 2, Role::Plant)), member(0, 1, Role::Plant));
        let _silent = raw_socket(&other, &plant.address, silent).await;
        let mut beating = raw_socket(&other, &plant.address, beating).await;
        assert!(matches!(plant.next().await, Event::Up(_)));
        tokio::spawn(async move {
            while let Ok(0) = beating.read_u32().await
                && beating.write_u32(0).await.is_ok()
            {}
        });
        assert!(matches!(plant.next().await, Event::Down(reason) if reason.contains("sockets was silent")));
    };
    let both_are_idle = async {
        let (a, mut b) = linked(Role::Plant, Role::Plant).await;
        tokio::time::sleep(limits::SOCKET_SILENT_TIME + limits::BEAT_TIME).await;
        a.transport.send(DIALLED, Channel::Bulk, "pack".into());
        assert!(b.message().await == "pack");
    };
    tokio::join!(
        one_is_silent(Carries::Urgent, Carries::Bulk),
        one_is_silent(Carries::Bulk, Carries::Urgent),
        both_are_idle
    );
}

#[tokio::test]
async fn a_broker_that_has_ended_holds_nothing() {
    let (mut broker, other) = (End::start(&member(0, 2, Role::Plant)), member(0, 1, Role::Plant));
    let socket = TcpStream::connect(&broker.address).await.unwrap();
    let (mut stream, _) = tls::Tls::new(&other).connect(socket).await.unwrap();
    // It offers the broker's own address, where the broker finds some other plant.
    let head = [&[broker::Errand::Offer as u8][..], &[0; 17], &[broker.address.len() as u8]].concat();
    stream.write_all(&[&head, broker.address.as_bytes()].concat()).await.unwrap();
    stream.get_mut().0.socket.read_u8().await.unwrap();
    broker.driver.abort();
    broker.transport.end().await;
    let last = tokio::time::timeout(Duration::from_secs(30), broker.events.recv()).await;
    assert!(matches!(last, Ok(None)), "a task still has the runtime");
}

#[tokio::test]
async fn an_end_lets_go_of_the_node_though_a_link_has_not_closed() {
    let (mut a, mut b) = linked(Role::Plant, Role::Plant).await;
    a.transport.send(DIALLED, Channel::Urgent, "tick".into());
    b.message().await;
    a.driver.abort();
    a.transport.end().await;
    let is_let_go = async { while a.events.recv().await.is_some() {} };
    tokio::time::timeout(Duration::from_secs(30), is_let_go).await.expect("nothing keeps the node");
}
