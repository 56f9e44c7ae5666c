//! What carries an enrolment from the fleet's folder to a device that made its own key.

use std::fmt;
use twinlaw_history::Enrolment;
use twinlaw_history::cbor::Codec;

const FIRST: &str = "first";

pub struct EnrolmentFile {
    pub enrolment: Enrolment,
    /// No other node was enrolled under its name.
    pub is_first: bool,
}

impl EnrolmentFile {
    /// It checks no signature.
    pub fn parse(file: &[u8]) -> Option<EnrolmentFile> {
        let mut words = file.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        let enrolment = Enrolment::from_cbor(&hex::decode(words.next()?).ok()?).ok()?;
        Some(EnrolmentFile { enrolment, is_first: words.eq([FIRST.as_bytes()]) })
    }
}

impl fmt::Display for EnrolmentFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}", hex::encode(self.enrolment.to_cbor()), if self.is_first { FIRST } else { "replacement" })
    }
}
