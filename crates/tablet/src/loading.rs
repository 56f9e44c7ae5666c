//! Inspection files: CSV, QIF, DFQ and JSON Lines.

use crate::error::bad;
use crate::reading::{time, typed};
use crate::{Recorded, Result, Tablet, TabletError};
use std::collections::HashMap;
use std::io::{self, Read};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use twinlaw_files::{Beside, MAX_JSON_LINES_BYTES};
pub use twinlaw_files::{BlankCell, BlankTolerance, DateOrder, DecimalMark, GaugeList, LowerTolerance};
pub use twinlaw_runtime::Mode as LoadMode;
use twinlaw_runtime::{At, FileOptions, Load, RawFile};

/// What the inspector says of rows that may be recorded already.
#[uniffi::remote(Enum)]
pub enum LoadMode {
    /// Nothing, so such a row refuses its file.
    Plain,
    /// Those that equal recorded rows are old, and the rest are new.
    OnlyNew,
    /// All were measured again.
    Again,
    /// The file corrects the one that was loaded before.
    Replace,
}

#[uniffi::remote(Enum)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[uniffi::remote(Enum)]
pub enum LowerTolerance {
    Signed,
    Unsigned,
}

#[uniffi::remote(Enum)]
pub enum BlankTolerance {
    Zero,
    Open,
}

#[uniffi::remote(Enum)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    YearFirst,
}

#[uniffi::remote(Enum)]
pub enum GaugeList {
    One,
    Several,
}

#[uniffi::remote(Enum)]
pub enum BlankCell {
    Above,
    // In Swift, `.none` would be taken for no option at all.
    #[uniffi(name = "Empty")]
    None,
}

/// The options of `twinlaw record`. A file that leaves one in doubt is refused, with a message that names it.
/// So is a file whose format does not follow an option that is given.
#[derive(Debug, Clone, Default, uniffi::Record)]
pub struct LoadOptions {
    #[uniffi(default)]
    pub mode: Option<LoadMode>,
    /// A second load of the same file with this key saves nothing, in any mode.
    #[uniffi(default)]
    pub key: Option<String>,
    /// `{serial}` and `{number}` in it stand for the file's serial number and part number.
    #[uniffi(default)]
    pub part: Option<String>,
    #[uniffi(default)]
    pub rename: bool,
    #[uniffi(default)]
    pub same_piece: bool,
    #[uniffi(default)]
    pub missing_serial: Option<String>,
    #[uniffi(default)]
    pub one_serial: bool,
    /// Each is `FIELD=HEADING`.
    #[uniffi(default)]
    pub columns: Vec<String>,
    #[uniffi(default)]
    pub ignore: Vec<String>,
    #[uniffi(default)]
    pub decimal: Option<DecimalMark>,
    #[uniffi(default)]
    pub lower_tolerance: Option<LowerTolerance>,
    #[uniffi(default)]
    pub blank_tolerance: Option<BlankTolerance>,
    #[uniffi(default)]
    pub date_order: Option<DateOrder>,
    #[uniffi(default)]
    pub gauge_list: Option<GaugeList>,
    #[uniffi(default)]
    pub blank_gauge: Option<BlankCell>,
    #[uniffi(default)]
    pub blank_field: Option<BlankCell>,
    #[uniffi(default)]
    pub encoding: Option<String>,
    /// That of times which have none, such as `+01:00`. By default they are in the device's zone. A name that zones share
    /// needs its own, as in `EST=-05:00,EDT=-04:00`.
    #[uniffi(default)]
    pub utc_offset: Option<String>,
    /// Save the file's bytes too, up to 32 MiB.
    #[uniffi(default)]
    pub keep: bool,
    /// The text of a file for `twinlaw record --options`. A refusal ends with one if its file needs several options.
    #[uniffi(default)]
    pub saved_options: Option<String>,
}

#[derive(Debug, Clone, PartialEq, uniffi::Record)]
pub struct Loaded {
    /// The patches that were new.
    pub recorded: Recorded,
    /// How many of the file's patches were recorded already.
    pub left_out: u64,
    /// The ids of the measurements that a replacement took back.
    pub withdrawn: Vec<String>,
    /// This load saved the file's bytes, even if its rows were recorded already.
    #[uniffi(default)]
    pub kept: bool,
}

/// One load of a file, as a part's history has it.
#[derive(Debug, Clone, PartialEq, serde::Deserialize, uniffi::Record)]
pub struct Original {
    pub sha256: String,
    pub name: String,
    /// As on a command line.
    pub options: String,
    /// The id of the tablet that loaded it.
    pub writer: String,
    #[serde(deserialize_with = "time")]
    pub at: Option<SystemTime>,
    /// If the file is kept, `photo` gives its bytes by this id.
    pub photo: Option<String>,
    /// Of the patches that the load saved on this part.
    pub ids: Vec<String>,
}

impl LoadOptions {
    fn split(self, written_at: Option<SystemTime>) -> Result<(FileOptions, Load)> {
        let columns = self.columns.iter().map(|column| column.parse().map_err(bad(column)));
        let of_the_file = FileOptions {
            columns: columns.collect::<Result<_>>()?,
            utc_offset: self.utc_offset.map(|offset| offset.parse().map_err(bad(&offset))).transpose()?,
            part: self.part,
            rename: self.rename,
            same_piece: self.same_piece,
            missing_serial: self.missing_serial,
            one_serial: self.one_serial,
            ignore: self.ignore,
            decimal: self.decimal,
            lower_tolerance: self.lower_tolerance,
            blank_tolerance: self.blank_tolerance,
            date_order: self.date_order,
            gauge_list: self.gauge_list,
            blank_gauge: self.blank_gauge,
            blank_field: self.blank_field,
            encoding: self.encoding,
            loading: None,
        };
        let of_the_file = match self.saved_options {
            Some(saved) => of_the_file.with_saved("its text", saved.as_bytes()).map_err(bad("the saved options"))?,
            None => of_the_file,
        };
        let written_at_ns = written_at.and_then(|at| at.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok());
        let (mode, key, keep) = (self.mode.unwrap_or_default(), self.key, self.keep);
        Ok((of_the_file, Load { mode, written_at_ns, key, keep, ..Load::default() }))
    }
}

/// One byte past the limit is enough for the refusal.
fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_JSON_LINES_BYTES as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
}

impl Tablet {
    fn load(&self, name: &str, bytes: &[u8], beside: Beside, (options, load): (FileOptions, Load)) -> Result<Loaded> {
        let file = RawFile { name, bytes, options: &options, beside };
        let loaded = self.host.call(|open| open.runtime.load_file(&file, &load))?;
        let withdrawn = loaded.withdrawn.iter().map(ToString::to_string).collect();
        Ok(Loaded { recorded: loaded.recorded.into(), left_out: loaded.left_out as u64, withdrawn, kept: loaded.kept })
    }
}

#[uniffi::export]
impl Tablet {
    /// Saves all that is new in an inspection file, or refuses the file whole.
    #[uniffi::method(default(options))]
    pub fn load_file(&self, path: &str, options: LoadOptions) -> Result<Loaded, TabletError> {
        let (file, unreadable) = (Path::new(path), bad(path));
        let written_at = || file.metadata().ok().filter(|it| it.is_file())?.modified().ok();
        let (before, bytes) = (written_at(), read(file).map_err(unreadable)?);
        // A file that changes while it is read has no one time of writing.
        let options = options.split(written_at().filter(|after| before == Some(*after)))?;
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        self.load(&name, &bytes, &|name| read(&file.with_file_name(name)), options)
    }

    /// The files that a part's patches were loaded from, the earliest load first.
    pub fn originals(&self, part: &str) -> Result<Vec<Original>, TabletError> {
        let originals = self.host.read(|open| open.runtime.replica().originals(part, &At::Latest))?;
        typed(serde_json::json!(originals).to_string().as_bytes())
    }

    /// As `load_file`, for a file that has no path. The extension of its `name` gives its format.
    ///
    /// `written_at` helps to tell a file that comes again from a new one with equal values. `beside` has the plans that QIF
    /// results refer to, by their names.
    #[uniffi::method(default(written_at = None, beside = None, options))]
    pub fn load_bytes(
        &self,
        name: &str,
        content: Vec<u8>,
        options: LoadOptions,
        written_at: Option<SystemTime>,
        beside: Option<HashMap<String, Vec<u8>>>,
    ) -> Result<Loaded, TabletError> {
        let plans = beside.unwrap_or_default();
        let beside = |name: &str| plans.get(name).cloned().ok_or_else(|| io::Error::other("it is not in `beside`"));
        self.load(name, &content, &beside, options.split(written_at)?)
    }
}
