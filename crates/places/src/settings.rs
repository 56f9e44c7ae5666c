//! From the `AWS_*` variables to a client.

use crate::{Environment, Error};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use reqwest::{Certificate, Client, Url, redirect};
use std::collections::BTreeMap;
use std::time::Duration;

/// Soon the caller does better to ask another place.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig { init_backoff: Duration::from_millis(20), max_backoff: Duration::from_secs(1), base: 2. },
    max_retries: 3,
    retry_timeout: Duration::from_secs(5),
};
const CONNECTING: Duration = Duration::from_secs(10);

/// The variables that are set and not empty, by their names after the prefix.
pub(crate) struct Settings<'a> {
    prefix: String,
    values: BTreeMap<&'a str, &'a str>,
}

impl<'a> Settings<'a> {
    /// With the `group` `WEST`, only variables such as `WEST_AWS_REGION` count. So no key goes to another's server.
    pub fn new(environment: &'a Environment, group: Option<&str>) -> Settings<'a> {
        let prefix = group.map_or(String::new(), |group| format!("{group}_"));
        let values = environment.iter().filter_map(|(name, value)| Some((name.strip_prefix(&prefix)?, value.trim())));
        let values = values.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty()).collect();
        Settings { prefix, values }
    }

    fn has(&self, names: &[&str]) -> bool {
        names.iter().all(|name| self.values.contains_key(name))
    }

    fn is(&self, name: &str, value: &str) -> bool {
        self.values.get(name).is_some_and(|it| it.eq_ignore_ascii_case(value))
    }

    fn refusal(&self, name: &str, why: impl ToString) -> Error {
        Error::Setting { name: format!("{}{name}", self.prefix), why: why.to_string() }
    }

    /// The first of these that is set.
    fn address(&self, names: &[&str]) -> Result<Option<Url>, Error> {
        let Some((name, text)) = names.iter().find_map(|name| self.values.get_key_value(name)) else { return Ok(None) };
        let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        url.map(Some).ok_or_else(|| self.refusal(name, "give an address such as https://HOST:PORT"))
    }

    pub fn client(&self, bucket: &str) -> Result<AmazonS3, Error> {
        // A bucket with Object Lock refuses each write that has no checksum. The signature needs this very hash anyway.
        let mut builder = AmazonS3Builder::new().with_checksum_algorithm(Checksum::SHA256);
        for (name, value) in &self.values {
            let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
            // The library panics on what cannot be in a header or in a host's name.
            let is_odd = |it: char| it.is_control() || (name.ends_with("_REGION") && !is_in_names(it));
            if let Some(odd) = value.chars().find(|it| is_odd(*it)) {
                return Err(self.refusal(name, format!("it has the character {odd:?}")));
            }
            builder = builder.with_config(key, *value);
        }
        let endpoint = self.address(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"])?;
        let is_plain = endpoint.is_some_and(|url| url.scheme() == "http");
        if is_plain && self.is("AWS_ALLOW_HTTP", "false") {
            return Err(self.refusal("AWS_ALLOW_HTTP", "it is false, and the endpoint begins with http://"));
        }
        let builder = self.with_credentials(builder)?.with_bucket_name(bucket).with_retry(RETRIES);
        Ok(builder.with_http_connector(Connector(self.http(is_plain)?)).build()?)
    }

    /// The library takes the first source that is set in full, and otherwise asks the metadata service. So each way past
    /// this either has such a source, or has been told to ask.
    fn with_credentials(&self, builder: AmazonS3Builder) -> Result<AmazonS3Builder, Error> {
        const SOURCES: [&[&str]; 4] = [
            &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
            &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
            &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
            &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
        ];
        if SOURCES.iter().any(|names| self.has(names)) || self.is("AWS_SKIP_SIGNATURE", "true") {
            // Should the library ever fall back all the same, it has no address to dial.
            return Ok(builder.with_metadata_endpoint("unasked:"));
        }
        if !self.is("AWS_EC2_METADATA_DISABLED", "false") {
            return Err(Error::NoCredentials(self.prefix.clone()));
        }
        Ok(match self.address(&["AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_METADATA_ENDPOINT"])? {
            Some(service) => builder.with_metadata_endpoint(service.as_str().trim_end_matches('/')),
            None => builder,
        })
    }

    /// The library's own client follows redirects, by which an archive could send a plant to any address.
    fn http(&self, is_plain: bool) -> Result<Client, Error> {
        const BUNDLE: &str = "AWS_CA_BUNDLE";
        let builder = || Client::builder().redirect(redirect::Policy::none()).connect_timeout(CONNECTING).http1_only();
        let client = match self.values.get(BUNDLE) {
            Some(path) => {
                let bundle = std::fs::read(path).map_err(|why| self.refusal(BUNDLE, why))?;
                Certificate::from_pem_bundle(&bundle).and_then(|roots| builder().tls_certs_only(roots).build())
            }
            // Plain HTTP works on a machine that has no certificates.
            None if is_plain => builder().build().or_else(|_| builder().tls_certs_only([]).build()),
            None => builder().build(),
        };
        client.map_err(|why| self.refusal(BUNDLE, format!("it must name a file of certificates in PEM: {why:?}")))
    }
}

/// Whether the name of a bucket, a region or a group of settings may have it.
pub(crate) fn is_in_names(character: char) -> bool {
    character.is_ascii_alphanumeric() || "-_.".contains(character)
}

#[derive(Debug)]
struct Connector(Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}
