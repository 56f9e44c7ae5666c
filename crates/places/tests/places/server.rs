//! An HTTP server on loopback, which answers as a test tells it to.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Request {
    pub method: String,
    pub path: String,
    pub headers: BTreeMap<String, String>,
    pub body: String,
}

pub struct Server {
    pub url: String,
    requests: Arc<Mutex<Vec<Request>>>,
}

pub fn answer(status: u16, headers: &str, body: &str) -> String {
    let usual = "ETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\nConnection: close";
    format!("HTTP/1.1 {status} X\r\n{usual}\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
}

fn read(stream: &TcpStream) -> Option<Request> {
    let mut reader = BufReader::new(stream);
    let mut lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let first = Vec::from_iter(lines.next()?.split(' ').map(String::from));
    let header = |line: String| line.split_once(": ").map(|(name, value)| (name.to_lowercase(), value.to_owned()));
    let (headers, mut body) = (BTreeMap::from_iter(lines.filter_map(header)), String::new());
    reader.take(headers.get("content-length").map_or(0, |it| it.parse().unwrap())).read_to_string(&mut body).ok()?;
    Some(Request { method: first[0].clone(), path: first[1].clone(), headers, body })
}

impl Server {
    pub fn new(mut respond: impl FnMut(&Request) -> String + Send + 'static) -> Server {
        let (listener, requests) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let server = Server { url: format!("http://{}", listener.local_addr().unwrap()), requests: requests.clone() };
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let Some(request) = read(&stream) else { continue };
                requests.lock().push(request.clone());
                let _ = stream.write_all(respond(&request).as_bytes());
            }
        });
        server
    }

    /// As much of S3 as an archive uses.
    pub fn s3(honours_conditions: bool) -> Server {
        let mut objects = BTreeMap::<String, String>::new();
        Server::new(move |request| {
            match (&request.method[..], objects.get(&request.path), request.headers.get("range")) {
                ("PUT", Some(_), _) if honours_conditions && request.headers.contains_key("if-none-match") => {
                    answer(412, "", "")
                }
                ("PUT", ..) => {
                    objects.insert(request.path.clone(), request.body.clone());
                    answer(200, "", "")
                }
                (_, None, _) => answer(404, "", "<Error><Code>NoSuchKey</Code></Error>"),
                (_, Some(object), None) => answer(200, "", object),
                (_, Some(object), Some(range)) => {
                    let (first, last) = range["bytes=".len()..].split_once('-').unwrap();
                    let (first, last) = (first.parse().unwrap(), last.parse::<usize>().unwrap().min(object.len() - 1));
                    answer(
                        206,
                        &format!("Content-Range: bytes {first}-{last}/{}\r\n", object.len()),
                        &object[first..=last],
                    )
                }
            }
        })
    }

    pub fn requests(&self) -> Vec<Request> {
        self.requests.lock().clone()
    }
}
