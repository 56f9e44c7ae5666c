//! A badge: a person's key under a passphrase, with their warrant. Only the command and apps open one, and no node ever does.
//!
//! The file is JSON. Its `secret` is an encrypted PKCS #8 key, so OpenSSL and most other libraries can sign with it too.

use pkcs8::der::asn1::OctetStringRef;
use pkcs8::der::pem::PemLabel;
use pkcs8::der::{Decode, Encode};
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, LineEnding, ObjectIdentifier, PrivateKeyInfoRef, SecretDocument,
};
use serde::{Deserialize, Serialize};
use twinlaw_history::entry::{Credential, Unsigned};
use twinlaw_history::{Hash, PublicKey, SecretKey};
use twinlaw_laws::{as_text, from_text};

pub const PASSPHRASE_CHARS_MIN: usize = 8;
const ED25519: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.112");
/// Scrypt's log₂ N, r and p. OWASP ranks them with N = 2¹⁷, and they take only 16 MiB, which is within what OpenSSL allows.
const COST: (u8, u32, u32) = (14, 8, 5);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadgeError {
    #[error("it is not a badge: {0}")]
    Malformed(String),
    #[error("a passphrase has at least {PASSPHRASE_CHARS_MIN} characters")]
    ShortPassphrase,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("the badge has no warrant yet: ask a registrar to run `twinlaw grant`")]
    NoWarrant,
    #[error("the warrant is for another key than the badge's")]
    OtherKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    key: Hash,
    credential: Option<String>,
    secret: String,
}

/// All but its secret can be read with no passphrase.
#[derive(Debug, Clone)]
pub struct Badge {
    key: PublicKey,
    credential: Option<Credential>,
    /// In PEM.
    secret: String,
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

fn malformed(cause: impl ToString) -> BadgeError {
    BadgeError::Malformed(cause.to_string())
}

fn encrypt(key: &SecretKey, passphrase: &str) -> pkcs8::Result<String> {
    let cost = scrypt::Params::new(COST.0, COST.1, COST.2).expect("the cost is within scrypt's limits");
    let scheme = pbes2::Parameters::generate_scrypt_aes256cbc(cost, &random::<16>(), random())?;
    let seed = OctetStringRef::new(&key.seed())?.to_der()?;
    let info =
        PrivateKeyInfoRef::new(AlgorithmIdentifierRef { oid: ED25519, parameters: None }, OctetStringRef::new(&seed)?);
    let encrypted = info.encrypt_with_params(scheme, passphrase)?;
    Ok(encrypted.to_pem(EncryptedPrivateKeyInfoRef::PEM_LABEL, LineEnding::LF)?.to_string())
}

impl Badge {
    /// Makes a new key, which has no warrant.
    pub fn new(passphrase: &str) -> Result<Badge, BadgeError> {
        if passphrase.chars().count() < PASSPHRASE_CHARS_MIN {
            return Err(BadgeError::ShortPassphrase);
        }
        let key = SecretKey::from_seed(random());
        Ok(Badge {
            key: key.public(),
            credential: None,
            secret: encrypt(&key, passphrase).expect("any key can be encrypted"),
        })
    }

    pub fn parse(text: &str) -> Result<Badge, BadgeError> {
        let File { key: Hash(key), credential, secret } =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(malformed)?;
        let badge = Badge { key, credential: None, secret };
        credential.map_or(Ok(badge.clone()), |text| badge.with(from_text(&text).map_err(malformed)?))
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn credential(&self) -> Result<&Credential, BadgeError> {
        self.credential.as_ref().ok_or(BadgeError::NoWarrant)
    }

    /// The same key with this warrant, in place of any earlier one.
    pub fn with(self, credential: Credential) -> Result<Badge, BadgeError> {
        let is_its_own = credential.holder().key == self.key;
        is_its_own.then_some(Badge { credential: Some(credential), ..self }).ok_or(BadgeError::OtherKey)
    }

    /// It takes about a fifth of a second.
    pub fn unlock(&self, passphrase: &str) -> Result<SecretKey, BadgeError> {
        let (_, document) = SecretDocument::from_pem(&self.secret).map_err(malformed)?;
        let encrypted = EncryptedPrivateKeyInfoRef::from_der(document.as_bytes()).map_err(malformed)?;
        // Another cost could take any time and memory.
        let cost = encrypted.encryption_algorithm.pbes2().and_then(|scheme| scheme.kdf.scrypt());
        if cost.is_none_or(|it| {
            (it.cost_parameter, it.block_size.into(), it.parallelization.into()) != (1 << COST.0, COST.1, COST.2)
        }) {
            return Err(malformed("its key is encrypted in another way than twinlaw's"));
        }
        let open = || {
            let plain = encrypted.decrypt(passphrase).ok()?;
            let info = PrivateKeyInfoRef::from_der(plain.as_bytes()).ok()?;
            let seed = <&OctetStringRef>::from_der(info.private_key.as_bytes()).ok()?;
            Some(SecretKey::from_seed(seed.as_bytes().try_into().ok()?))
        };
        open().filter(|key| key.public() == self.key).ok_or(BadgeError::WrongPassphrase)
    }
}

impl std::fmt::Display for Badge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let file = File {
            key: Hash(self.key),
            credential: self.credential.as_ref().map(as_text),
            secret: self.secret.clone(),
        };
        writeln!(f, "{}", serde_json::to_string_pretty(&file).map_err(|_| std::fmt::Error)?)
    }
}

/// Signs a stamp, and gives it as a patch or a step.
pub fn signed(part: &str, says: Unsigned, key: &SecretKey) -> serde_json::Value {
    twinlaw_laws::stamp_json(part, &says.sign(part, key))
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::Identity;
    use twinlaw_history::entry::Warrant;
    use twinlaw_laws::testing::warrant;

    #[test]
    fn only_its_passphrase_opens_a_badge_and_the_file_has_no_key_in_the_clear() {
        assert_eq!(Badge::new("seven c").unwrap_err(), BadgeError::ShortPassphrase);
        let text = Badge::new("correct horse").unwrap().to_string();
        let badge = Badge::parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        let key = badge.unlock("correct horse").unwrap();
        assert_eq!(key.public(), badge.key());
        assert_eq!(badge.unlock("correct horse ").unwrap_err(), BadgeError::WrongPassphrase);
        let (_, stored) = SecretDocument::from_pem(&badge.secret).unwrap();
        assert!(!text.contains(&hex::encode(key.seed())) && !stored.as_bytes().windows(32).any(|it| it == key.seed()));
    }

    #[test]
    fn a_badge_takes_only_the_warrant_of_its_own_key() {
        let (badge, root) = (Badge::new("correct horse").unwrap(), Identity::found(SecretKey::from_seed([1; 32])));
        let [other, own] = [[2; 32], badge.key()]
            .map(|key| Credential::from_root(&root, Warrant { key, ..warrant(2, "ana", &["inspector"]) }).unwrap());
        assert_eq!(badge.credential().unwrap_err(), BadgeError::NoWarrant);
        assert_eq!(badge.clone().with(other).unwrap_err(), BadgeError::OtherKey);
        assert_eq!(Badge::parse(&badge.with(own.clone()).unwrap().to_string()).unwrap().credential(), Ok(&own));
    }
}
