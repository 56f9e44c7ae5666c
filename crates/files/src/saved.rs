//! Options as the words of a command line, which is how a load's note and a saved file of options have them.
//!
//! A saved file is split as a shell would split it, with `#` before a comment. It serves many files, so it may say nothing of one load alone.

use crate::report::quoted;
use crate::{Error, Options};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::str::FromStr;

const SAVED_BYTES_MAX: usize = 64 << 10;
/// These say what one load is.
const OF_ONE_LOAD: [&str; 6] = ["again", "replace", "only-new", "keep", "dry-run", "missing-serial"];
const FLAGS: [&str; 3] = ["rename", "same-piece", "one-serial"];

/// Whether a `--part` can be right for more than one part.
pub(crate) fn is_a_pattern(part: &str) -> bool {
    part.contains("{serial}") || part.contains("{number}")
}

/// An option with its value, quoted as a shell needs it.
fn in_words(name: &str, value: impl Display) -> String {
    let value = value.to_string();
    let quoted = shlex::Quoter::new().allow_nul(true).quote(&value).expect("only a null cannot be quoted");
    format!("--{name} {quoted}")
}

impl Options {
    /// Adds the options of a saved file, whose `name` is for errors. Where both give a choice, that of `self` holds.
    pub fn with_saved(&self, name: &str, file: &[u8]) -> Result<Options, Error> {
        let read = || {
            if file.len() > SAVED_BYTES_MAX {
                return Err(Error::new(format_args!("a file of options has at most {} KiB", SAVED_BYTES_MAX >> 10)));
            }
            let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
            if is_malformed {
                return Err(Error::new("a file of options must be saved as UTF-8"));
            }
            let (mut all, mut given) =
                (Options { loading: self.loading.clone(), ..Options::default() }, BTreeSet::new());
            for (line, text) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
                let check = |name: &str, value: &str| match name {
                    _ if OF_ONE_LOAD.contains(&name) || (name == "part" && !is_a_pattern(value)) => {
                        Err(format!("this --{name} is about one load, so give it on the command line"))
                    }
                    "column" | "ignore" => Ok(()),
                    _ if !given.insert(name.to_owned()) => {
                        Err(format!("--{name} is given twice; keep the one that is true"))
                    }
                    _ => Ok(()),
                };
                all.add_words(text, check).map_err(|cause| Error::at(line, cause))?;
            }
            self.words().iter().try_for_each(|words| all.add_words(words, |_, _| Ok(()))).map_err(Error::new)?;
            Ok(all)
        };
        read().map_err(|error| error.in_file(name))
    }

    /// Adds each option in `text` that passes `check`.
    pub(crate) fn add_words(
        &mut self,
        text: &str,
        mut check: impl FnMut(&str, &str) -> Result<(), String>,
    ) -> Result<(), String> {
        let words = shlex::split(text).ok_or("a quote is not closed; put a text that has ' between two \"")?;
        let mut words = words.iter().map(String::as_str);
        while let Some(word) = words.next() {
            let unknown =
                || format!("{} is no option for reading a file; put a text that has spaces in quotes", quoted(word));
            let option = word.strip_prefix("--").ok_or_else(unknown)?;
            let (name, value) = match option.split_once('=') {
                Some((name, _)) if FLAGS.contains(&name) => return Err(format!("--{name} takes no value")),
                Some((name, value)) => (name, Some(value)),
                None if FLAGS.contains(&option) || OF_ONE_LOAD.contains(&option) => (option, Some("")),
                None => (option, words.next()),
            };
            value.map_or(Ok(()), |value| check(name, value))?;
            self.set(name, value).ok_or_else(unknown)?.map_err(|cause| format!("--{name}: {cause}"))?;
        }
        Ok(())
    }

    /// None if there is no such option.
    fn set(&mut self, name: &str, value: Option<&str>) -> Option<Result<(), String>> {
        fn parsed<T: FromStr<Err: Display>>(value: Option<&str>) -> Result<T, String> {
            value.ok_or("its value is missing from the line")?.parse().map_err(|cause: T::Err| cause.to_string())
        }
        fn put<T: FromStr<Err: Display>>(place: &mut Option<T>, value: Option<&str>) -> Result<(), String> {
            parsed(value).map(|value| *place = Some(value))
        }
        let raise = |flag: &mut bool| {
            *flag = true;
            Ok(())
        };
        Some(match name {
            "part" => put(&mut self.part, value),
            "rename" => raise(&mut self.rename),
            "same-piece" => raise(&mut self.same_piece),
            "missing-serial" => put(&mut self.missing_serial, value),
            "one-serial" => raise(&mut self.one_serial),
            "encoding" => put(&mut self.encoding, value),
            "column" => parsed(value).map(|column| self.columns.push(column)),
            "ignore" => parsed(value).map(|name| self.ignore.push(name)),
            "decimal" => put(&mut self.decimal, value),
            "lower-tolerance" => put(&mut self.lower_tolerance, value),
            "blank-tolerance" => put(&mut self.blank_tolerance, value),
            "blank-field" => put(&mut self.blank_field, value),
            "blank-gauge" => put(&mut self.blank_gauge, value),
            "gauge-list" => put(&mut self.gauge_list, value),
            "date-order" => put(&mut self.date_order, value),
            "utc-offset" => put(&mut self.utc_offset, value),
            _ => return None,
        })
    }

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
