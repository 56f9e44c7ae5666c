//! Options as the words of a command line, which is how a load's note has them.

use crate::Options;
use std::fmt::Display;

/// An option with its value, quoted as a shell needs it.
pub(crate) fn in_words(name: &str, value: impl Display) -> String {
    let value = value.to_string();
    let quoted = shlex::Quoter::new().allow_nul(true).quote(&value).expect("only a null cannot be quoted");
    format!("--{name} {quoted}")
}

impl Options {
    /// Each option that is given, such as `--decimal comma`.
    pub fn words(&self) -> Vec<String> {
        fn each(name: &str, values: impl IntoIterator<Item: Display>) -> Vec<String> {
            values.into_iter().map(|value| in_words(name, value)).collect()
        }
        let flag = |name: &str, is_given: &bool| Vec::from_iter(is_given.then(|| format!("--{name}")));
        // A new option does not compile until it has a row below.
        let Options {
            part,
            columns,
            decimal,
            lower_tolerance,
            encoding,
            utc_offset,
            date_order,
            loading: _,
            blank_tolerance,
            gauge_list,
            blank_gauge,
            blank_field,
            ignore,
            same_piece,
            missing_serial,
            one_serial,
            rename,
        } = self;
        [
            each("part", part),
            flag("rename", rename),
            flag("same-piece", same_piece),
            each("missing-serial", missing_serial),
            flag("one-serial", one_serial),
            each("encoding", encoding),
            each("column", columns),
            each("ignore", ignore),
            each("decimal", decimal),
            each("lower-tolerance", lower_tolerance),
            each("blank-tolerance", blank_tolerance),
            each("blank-field", blank_field),
            each("blank-gauge", blank_gauge),
            each("gauge-list", gauge_list),
            each("date-order", date_order),
            each("utc-offset", utc_offset),
        ]
        .concat()
    }
}
