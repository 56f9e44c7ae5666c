//! What carries an enrolment from the fleet's folder to a device that made its own key.

use std::fmt;
use twinlaw_history::Enrolment;
use twinlaw_history::cbor::Codec;

const FIRST: &str = "first";
/// Starts the last word, which releases before 0.3.0 pass over.
const DECREE: &str = "decree:";

pub struct EnrolmentFile {
    pub enrolment: Enrolment,
    /// No other node of its role was enrolled under its name.
    pub is_first: bool,
    /// The pack with the decree that has finalised its fleet from the start, if there is one.
    pub first_decree: Option<Vec<u8>>,
}

impl EnrolmentFile {
    /// For a node that replaces none.
    pub fn first(enrolment: Enrolment) -> EnrolmentFile {
        EnrolmentFile { enrolment, is_first: true, first_decree: None }
    }

    /// It checks no signature.
    pub fn parse(file: &[u8]) -> Option<EnrolmentFile> {
        let mut words = file.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        let enrolment = Enrolment::from_cbor(&hex::decode(words.next()?).ok()?).ok()?;
        let decree = words.clone().find_map(|word| word.strip_prefix(DECREE.as_bytes()));
        let first_decree = decree.map(hex::decode).transpose().ok()?;
        let is_first = words.next() == Some(FIRST.as_bytes());
        Some(EnrolmentFile { enrolment, first_decree, is_first })
    }
}

impl fmt::Display for EnrolmentFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{}\n{}",
            hex::encode(self.enrolment.to_cbor()),
            if self.is_first { FIRST } else { "replacement" }
        )?;
        self.first_decree.iter().try_for_each(|pack| writeln!(f, "{DECREE}{}", hex::encode(pack)))
    }
}
