//! The API's sockets and connections.

use super::certificate::Tls;
use super::crowding::{Crowding, Patience};
use super::door::Door;
use super::health::Health;
use super::problem::Problem;
use super::routes::Routes;
use super::unparsed::{Muting, Turn};
use super::{Api, ApiSecurity, limits};
use crate::NodeError;
use crate::node::bind;
use crate::tasks::Tasks;
use crate::watched::Watched;
use axum::Router;
use axum::http::{HeaderValue, header};
use http_body_util::BodyExt;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::time::timeout;
use twinlaw_runtime::Code;
use twinlaw_runtime::folder::DataFolder;

/// The first byte of a TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
/// A request's line and headers together. It also bounds what an idle connection keeps.
const HEAD_BYTES: usize = 128 << 10;

pub(crate) struct Server {
    main: (TcpListener, SocketAddr),
    /// For commands, when the main address is not one that loopback reaches.
    local: Option<(TcpListener, SocketAddr)>,
    tls: Option<Arc<Tls>>,
}

/// What the tasks of all connections share.
struct Connections {
    routes: Routes,
    tls: Option<Arc<Tls>>,
    crowding: Arc<Crowding>,
    health: Arc<Health>,
    stopping: SetOnce<()>,
}

/// Clients must leave files for peers and for the store.
pub(crate) fn connections_max() -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(limits::CONNECTIONS, |files| limits::CONNECTIONS.min(files as usize / 2))
}

/// Keeps the kernel from taking megabytes for a client that has stopped reading, and so shows the progress of a slow
/// one. Connections inherit it from their listener.
fn bind_api(address: &str) -> Result<(TcpListener, SocketAddr), NodeError> {
    let bound = bind(address)?;
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&bound.0).set_tcp_notsent_lowat(128 << 10);
    Ok(bound)
}

impl Server {
    pub fn bind(address: &str, security: &ApiSecurity, folder: &DataFolder) -> Result<Server, NodeError> {
        let main = bind_api(address)?;
        let ip = main.1.ip();
        let local = (!ip.is_loopback() && ip != Ipv4Addr::UNSPECIFIED).then(|| bind_api("127.0.0.1:0")).transpose()?;
        Ok(Server { main, local, tls: security.open(ip, folder)? })
    }

    /// Where this machine's own clients can use plain HTTP.
    pub fn local_address(&self) -> SocketAddr {
        let (_, address) = self.local.as_ref().unwrap_or(&self.main);
        if address.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, address.port()).into() } else { *address }
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.main.1)
    }

    /// Serves until `stop`, then gives the requests in progress a short time to finish. None outlives the call.
    pub async fn run(self, api: Api, stop: impl Future<Output = ()>) {
        let (routes, crowding) = (Routes::new(&api), api.crowding.clone());
        let health = api.health.clone();
        let shared = Arc::new(Connections { routes, tls: self.tls, crowding, health, stopping: SetOnce::new() });
        let (slots, tasks) = (&api.crowding.slots, Tasks::default());
        let all_slots = slots.available_permits() as u32;
        let accept_from = async |listener: Option<(TcpListener, SocketAddr)>| {
            let mut door = listener.as_ref().map(|(listener, _)| Door::new(listener, slots));
            while let Some(door) = &mut door {
                let (socket, remote, slot) = door.next(|| api.runtime.is_swamped()).await;
                api.crowding.on_accepted();
                let shared = shared.clone();
                tasks.spawn(async move {
                    shared.serve(socket, remote).await;
                    drop(slot);
                });
            }
        };
        let renewing = futures_util::future::OptionFuture::from(shared.tls.clone().map(Tls::keep_renewing));
        tokio::select! {
            _ = async { tokio::join!(accept_from(Some(self.main)), accept_from(self.local), renewing) } => {}
            () = api.crowding.keep_looking() => {}
            () = stop => {}
        }
        let _ = shared.stopping.set(());
        api.waiting.stop();
        let _ = timeout(limits::FINISHING_TIME, slots.acquire_many(all_slots)).await;
        tasks.end().await;
    }
}

impl Connections {
    async fn serve(&self, socket: TcpStream, remote: SocketAddr) {
        let local = remote.ip().to_canonical().is_loopback();
        let idle = if local { limits::LOCAL_IDLE_TIME } else { limits::REMOTE_IDLE_TIME };
        let socket = Watched { socket, watcher: Patience::new(self.crowding.clone(), idle) };
        let Some(tls) = &self.tls else { return self.speak_http(socket, self.routes.clone(), idle).await };
        let mut first = [0];
        let Some(1) = self.unless_evicted(idle, socket.socket.peek(&mut first)).await else { return };
        if first != [TLS_HANDSHAKE] {
            self.speak_http(socket, if local { self.routes.clone() } else { refuse_plain() }, idle).await;
        } else if let Ok(tls) = socket.socket.local_addr().map(|called| tls.acceptor(called.ip()))
            && let Some(stream) = Box::pin(self.unless_evicted(limits::STALL_TIME, tls.accept(socket))).await
        {
            Box::pin(self.speak_http(stream, self.routes.clone(), idle)).await;
        }
    }

    /// For the steps before a connection's first request.
    async fn unless_evicted<T>(&self, limit: Duration, step: impl Future<Output = std::io::Result<T>>) -> Option<T> {
        let requests = AtomicU32::new(0);
        tokio::select! { done = timeout(limit, step) => done.ok()?.ok(), () = self.crowding.eviction(&requests) => None }
    }

    async fn speak_http(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin, routes: Routes, idle: Duration) {
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(idle).max_buf_size(HEAD_BYTES).max_header_size(HEAD_BYTES);
        let refusal = {
            let (requests, turn) = (AtomicU32::new(0), Turn::default());
            let counted = service_fn(|request| {
                requests.fetch_add(1, Relaxed);
                let (answering, answer) = (turn.begin(), routes.answer(request));
                let keep = move |error| {
                    let _until_the_body_is_dropped = &answering;
                    error
                };
                async {
                    answer.await.map(|mut response| {
                        // A balancer moves only new connections, and a client may be sending as an idle one is closed.
                        if self.health.is_draining() {
                            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
                        }
                        response.map(|body| body.map_err(keep))
                    })
                }
            });
            let mut connection =
                std::pin::pin!(http.serve_connection(TokioIo::new(Muting(&mut stream, turn.clone())), counted));
            let ending = async {
                tokio::select! { () = self.stopping.wait() => {}, () = self.crowding.eviction(&requests) => {} }
            };
            tokio::select! {
                ended = connection.as_mut() => ended.err().and_then(|error| turn.refusal(&error)),
                () = ending => {
                    // A request in progress is still answered. Hyper would also wait for the rest of a first one's head.
                    if requests.load(Relaxed) > 0 {
                        connection.as_mut().graceful_shutdown();
                        let _ = connection.await;
                    }
                    return;
                }
            }
        };
        // A client may still be sending a body that was refused. Closing now would reset it before it reads why.
        let lingering = async {
            let refusing = async {
                let _ = stream.write_all(refusal.unwrap_or_default().as_bytes()).await;
                stream.shutdown().await
            };
            let _ = timeout(limits::FINISHING_TIME, refusing).await;
            self.discard(&mut stream).await;
        };
        tokio::select! { _ = timeout(limits::REFUSED_BODY_TIME, lingering) => {}, () = self.stopping.wait() => {} }
    }

    /// Reads on for as long as bytes come at a fair pace, and nobody needs the connection's room.
    async fn discard(&self, stream: &mut (impl AsyncRead + Unpin)) {
        let least_bytes = limits::CROWDED_BODY_BYTES_A_SECOND * limits::FINISHING_TIME.as_secs();
        loop {
            let mut rest = (&mut *stream).take(u64::MAX);
            let has_ended =
                timeout(limits::FINISHING_TIME, tokio::io::copy(&mut rest, &mut tokio::io::sink())).await.is_ok();
            if has_ended || u64::MAX - rest.limit() < least_bytes || self.crowding.is_full() {
                return;
            }
        }
    }
}

fn refuse_plain() -> Routes {
    Router::new().fallback(async || Problem::new(Code::Forbidden, "from another machine, use https")).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustls::pki_types::{CertificateDer, pem::PemObject};
    use twinlaw_history::{Identity, Role, SecretKey};

    async fn ask(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> String {
        stream.write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        answer
    }

    #[tokio::test]
    async fn a_full_server_drops_connections_that_ask_nothing_or_read_nothing() {
        let routes = Router::new().fallback(async || vec![0; 32 << 20]).into();
        let server = Arc::new(Connections {
            routes,
            tls: None,
            crowding: Crowding::new(0),
            health: Arc::default(),
            stopping: SetOnce::new(),
        });
        let (listener, address) = bind_api("127.0.0.1:0").unwrap();
        let (mut clients, mut served) = (Vec::new(), tokio::task::JoinSet::new());
        for sent in ["", "GET / HT", "HEAD / HTTP/1.1\r\n\r\n", "HEAD / HTTP/1.1\r\n\r\nGE", "GET / HTTP/1.1\r\n\r\n"] {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(sent.as_bytes()).await.unwrap();
            clients.push(client);
            let ((socket, remote), server) = (listener.accept().await.unwrap(), server.clone());
            served.spawn(async move { server.serve(socket, remote).await });
        }
        tokio::select! {
            ended = timeout(Duration::from_secs(60), served.join_all()) => assert!(ended.is_ok()),
            () = server.crowding.keep_looking() => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_sends_a_refused_body_for_a_minute_then_reads_why_unless_it_only_trickles() {
        for (piece_bytes, is_heard) in [(64 << 10, true), (1, false)] {
            let routes: Routes = Router::new().fallback(async || Problem::new(Code::TooLarge, "too large")).into();
            let server = Connections {
                routes,
                tls: None,
                crowding: Crowding::new(1),
                health: Arc::default(),
                stopping: SetOnce::new(),
            };
            let (mut client, served) = tokio::io::duplex(1 << 10);
            tokio::spawn(
                async move { server.speak_http(served, server.routes.clone(), limits::REMOTE_IDLE_TIME).await },
            );
            let sending = async {
                client.write_all(b"POST / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n").await?;
                for _ in 0..60 {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    client.write_all(&vec![b' '; piece_bytes]).await?;
                }
                let mut answer = [0; 12];
                client.read_exact(&mut answer).await.map(|_| answer)
            };
            assert_eq!(sending.await.ok(), is_heard.then_some(*b"HTTP/1.1 413"));
        }
    }

    /// Every socket here is on loopback. Only the addresses that the server is told of are not.
    #[tokio::test]
    async fn off_loopback_only_this_machine_may_use_plain_http() {
        let scratch = tempfile::tempdir().unwrap();
        let root = Identity::found(SecretKey::from_seed([0; 32]));
        let plant = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
        let folder = DataFolder::create(scratch.path(), &plant).unwrap();
        let acceptor = |ip: Ipv4Addr| ApiSecurity::default().open(ip.into(), &folder).unwrap();
        assert!(acceptor(Ipv4Addr::LOCALHOST).is_none() && acceptor(Ipv4Addr::UNSPECIFIED).is_some());

        // Trusted before the next start, which must therefore keep it.
        let mut trusted = rustls::RootCertStore::empty();
        trusted.add(CertificateDer::from_pem_file(scratch.path().join("api-cert.pem")).unwrap()).unwrap();
        let client = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let (routes, tls) = (Router::new().fallback(async || "history").into(), acceptor(Ipv4Addr::UNSPECIFIED));
        let server = Arc::new(Connections {
            routes,
            tls,
            crowding: Crowding::new(1),
            health: Arc::default(),
            stopping: SetOnce::new(),
        });
        let (listener, address) = bind("127.0.0.1:0").unwrap();
        let connect_as = async |remote: &str| {
            let (socket, server) = (TcpStream::connect(address).await.unwrap(), server.clone());
            let (accepted, remote) = (listener.accept().await.unwrap().0, remote.parse().unwrap());
            tokio::spawn(async move { server.serve(accepted, remote).await });
            socket
        };

        assert!(ask(connect_as("127.0.0.1:1").await).await.ends_with("history"));
        let refused = ask(connect_as("192.0.2.1:1").await).await;
        assert!(refused.starts_with("HTTP/1.1 403") && refused.contains("use https"), "{refused}");
        for version in [&rustls::version::TLS12, &rustls::version::TLS13] {
            let client = client.clone().with_protocol_versions(&[version]).unwrap();
            let client = client.with_root_certificates(trusted.clone()).with_no_client_auth();
            let connector = tokio_rustls::TlsConnector::from(Arc::new(client));
            let secured = connector.connect("lyon".try_into().unwrap(), connect_as("192.0.2.1:1").await).await;
            assert!(ask(secured.unwrap()).await.ends_with("history"));
        }
    }
}
