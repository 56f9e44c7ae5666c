use crate::server::{Server, answer};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;
use twinlaw_archive::Place;
use twinlaw_places::Error;

const KEYS: &str = "AWS_ACCESS_KEY_ID=usual AWS_SECRET_ACCESS_KEY=secret";

/// `settings` are `NAME=VALUE`, with spaces between. Unless they say otherwise, `server` is every service.
fn open(name: &str, server: &Server, settings: &str) -> Result<Arc<dyn Place>, Error> {
    let services =
        |group| format!("{group}AWS_ENDPOINT_URL={0} {group}AWS_EC2_METADATA_SERVICE_ENDPOINT={0}", server.url);
    let settings = format!("{} {} {settings}", services(""), services("WEST_"));
    let pairs =
        settings.split(' ').filter_map(|it| it.split_once('=')).map(|(name, value)| (name.into(), value.into()));
    twinlaw_places::open(name, &pairs.collect(), Duration::from_secs(60))
}

fn bucket(server: &Server) -> Arc<dyn Place> {
    open("s3://bucket/some/eras/", server, KEYS).unwrap()
}

fn metadata_service() -> Server {
    let keys = r#"{"AccessKeyId": "role", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}"#;
    Server::new(move |request| answer(200, "", if request.path.ends_with("/plant") { keys } else { "plant" }))
}

fn is_signed_by(server: &Server, key: &str) -> bool {
    server.requests().pop().unwrap().headers["authorization"].contains(&format!("Credential={key}/"))
}

#[test]
fn a_bucket_keeps_objects_under_its_prefix() {
    let server = Server::s3(true);
    let place = bucket(&server);
    assert!(server.requests().is_empty() && place.to_string() == "s3://bucket/some/eras");
    assert_eq!(place.get("a/b").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(place.put_if_absent("a/b", "first".into()).unwrap());
    assert!(!place.put_if_absent("a/b", "second".into()).unwrap());
    assert_eq!(place.get("a/b").unwrap(), "first");
    place.put("a/b", "third".into()).unwrap();
    let ranges = place.get_ranges(&[1..3, 3..9, 0..1].map(|range| ("a/b".to_owned(), range)));
    assert_eq!(Vec::from_iter(ranges.into_iter().map(Result::ok)), [Some("hi".into()), None, Some("t".into())]);
    assert!(server.requests()[0].path == "/bucket/some/eras/a/b" && is_signed_by(&server, "usual"));
}

#[test]
fn a_server_that_ignores_conditions_gets_no_id() {
    let place = bucket(&Server::s3(false));
    assert!(place.put_if_absent("id", "mine".into()).unwrap_err().to_string().contains("ignores If-None-Match"));
    assert_eq!(place.get("id").unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn the_metadata_service_is_asked_only_when_that_is_wanted() {
    let (server, metadata) = (Server::s3(true), metadata_service());
    let open =
        |more| open("s3://bucket", &server, &format!("AWS_EC2_METADATA_SERVICE_ENDPOINT={} {more}", metadata.url));
    for lacking in [
        "",
        "AWS_ACCESS_KEY_ID=half",
        "AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY=",
        "AWS_PROFILE=default",
        "AWS_ROLE_ARN=half",
        "AWS_EC2_METADATA_DISABLED=true",
    ] {
        assert!(matches!(open(lacking), Err(Error::NoCredentials(_))), "{lacking}");
    }
    for given in [KEYS, "AWS_SKIP_SIGNATURE=true"] {
        open(given).unwrap().put("a", "b".into()).unwrap();
    }
    assert!(metadata.requests().is_empty());
    open("AWS_EC2_METADATA_DISABLED=false").unwrap().put("a", "b".into()).unwrap();
    assert!(is_signed_by(&server, "role"));
}

#[test]
fn a_bucket_with_settings_of_its_own_borrows_none() {
    let (east, west, name) = (Server::s3(true), Server::s3(true), "s3://bucket/eras?settings=WEST");
    let settings = format!("{KEYS} WEST_AWS_ENDPOINT_URL={}", west.url);
    assert!(open(name, &east, &settings).err().unwrap().to_string().contains("set WEST_AWS_ACCESS_KEY_ID"));
    let place = open(name, &east, &format!("{settings} WEST_AWS_ACCESS_KEY_ID=west WEST_AWS_SECRET_ACCESS_KEY=s"));
    place.unwrap().put("a", "b".into()).unwrap();
    assert!(east.requests().is_empty() && is_signed_by(&west, "west"));
}

#[test]
fn names_and_settings_that_cannot_work_are_refused() {
    let server = Server::s3(true);
    for name in ["s3://", "s3:///eras", "s3://../eras", "s3://a b", "s3://key@bucket", "s3://b/../c", "s3://b/c?d=e"] {
        assert!(matches!(open(name, &server, KEYS), Err(Error::Name)), "{name}");
    }
    assert!(matches!(open("gs://bucket", &server, KEYS), Err(Error::Scheme(_))));
    for setting in ["AWS_ENDPOINT_URL=127.0.0.1:1", "AWS_REGION=a/b", "AWS_SESSION_TOKEN=a\nb", "AWS_CA_BUNDLE=/none"] {
        let refusal = open("s3://bucket", &server, &format!("{KEYS} {setting}")).err().unwrap();
        assert!(matches!(&refusal, Error::Setting { name, .. } if setting.starts_with(name)), "{refusal}");
    }
}

#[test]
fn only_a_missing_object_is_absent_and_a_failure_always_reads_the_same() {
    for (status, code) in [(404, "NoSuchBucket"), (403, "AccessDenied"), (503, "SlowDown")] {
        let mut ids = 0..;
        let mut body = move || format!("<Error><Code>{code}</Code><RequestId>{:?}</RequestId></Error>", ids.next());
        let place = bucket(&Server::new(move |_| answer(status, "", &body())));
        let [first, second] = [(); 2].map(|()| place.get("a").unwrap_err());
        assert!(first.kind() != ErrorKind::NotFound && first.to_string().ends_with(code), "{first}");
        assert_eq!(first.to_string(), second.to_string());
    }
}

#[test]
fn a_server_can_neither_send_a_plant_elsewhere_nor_fill_its_memory() {
    let other = Server::s3(true);
    let location = format!("Location: {}/bucket/a\r\n", other.url);
    assert!(bucket(&Server::new(move |_| answer(307, &location, ""))).get("a").is_err());
    assert!(other.requests().is_empty());
    let endless = Server::new(|_| answer(200, "", "").replace("Length: 0", "Length: 1000000000000"));
    assert_eq!(bucket(&endless).get("a").unwrap_err().kind(), ErrorKind::FileTooLarge);
}

#[test]
fn a_listing_that_is_refused_differs_from_one_that_fails() {
    let object = "<Key>some/eras/eras/7</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified>";
    let list = |status, body: String| bucket(&Server::new(move |_| answer(status, "", &body))).list("eras", "5");
    assert_eq!(
        list(200, format!("<ListBucketResult><Contents>{object}</Contents></ListBucketResult>")).unwrap(),
        ["7"]
    );
    for (status, code, kind) in [(403, "AccessDenied", ErrorKind::Unsupported), (404, "NoSuchBucket", ErrorKind::Other)]
    {
        assert_eq!(list(status, format!("<Error><Code>{code}</Code></Error>")).unwrap_err().kind(), kind);
    }
}

#[test]
fn each_write_has_the_checksum_that_a_locked_bucket_demands() {
    let server = Server::s3(true);
    let place = bucket(&server);
    place.put("a", "abc".into()).unwrap();
    assert_eq!(server.requests()[0].headers["x-amz-checksum-sha256"], "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=");
    place.put_if_absent("b", "abc".into()).unwrap();
    assert!(server.requests().iter().all(|it| it.headers.contains_key("x-amz-checksum-sha256")));
}

#[test]
fn a_refusal_shows_the_servers_message_and_a_page_that_is_no_refusal_shows_its_status() {
    let refuse = |status, body: &'static str| bucket(&Server::new(move |_| answer(status, "", body)));
    let denied = "<?xml version=\"1.0\"?>\n<Error><Code>AccessDenied</Code><Message>&#34;key&#34; may not</Message>\
                  <RequestId>7</RequestId></Error>";
    let words = refuse(403, denied).put("a", "b".into()).unwrap_err().to_string();
    assert_eq!(words, "it answered 403 Forbidden: AccessDenied: \"key\" may not");
    assert_eq!(refuse(403, denied).list("eras", "").unwrap_err().kind(), ErrorKind::Unsupported);
    for page in ["", "<html><body><hr>No", "{\"error\": 1}"] {
        assert_eq!(refuse(400, page).get("a").unwrap_err().to_string(), "it answered 400 Bad Request");
    }
}

#[test]
fn the_bytes_of_a_read_count_though_it_never_ends() {
    let place = bucket(&Server::new(|_| answer(200, "", "abc").replace("Length: 3", "Length: 9")));
    assert!(place.get("id").is_err() && place.arrived_bytes() == 0);
    assert!(place.get("a").is_err() && place.arrived_bytes() >= 3);
}

#[test]
fn a_listing_has_only_the_names_in_its_folder() {
    let object = |key| {
        format!("<Contents><Key>{key}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>")
    };
    let objects = ["some/eras/photos/3a/1", "some/eras/photos/3b/2", "some/other/3"].map(object).concat();
    let server = Server::new(move |request| {
        assert!(!request.path.contains("start-after"), "{}", request.path);
        answer(200, "", &format!("<ListBucketResult>{objects}</ListBucketResult>"))
    });
    assert_eq!(bucket(&server).list("photos/3a", "").unwrap(), ["1"]);
}
