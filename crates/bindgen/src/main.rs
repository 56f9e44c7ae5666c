//! UniFFI's generator, in just the version that `twinlaw-tablet` is built with, and two corrections of the Kotlin that it writes.

use std::path::PathBuf;

const KOTLIN_FILE: &str = "twinlaw/tablet/twinlaw_tablet.kt";

/// Each has a declaration, the first text after that to replace, and what replaces it.
const CORRECTIONS: [[&str; 3]; 2] = [
    // UniFFI only gives up one handle. A call in progress has another, and one whose argument cannot be sent leaks its own.
    ["open class Tablet:", "this.destroy()", "try { if (!uniffiIsDestroyed) stop() } finally { destroy() }"],
    [
        "object FfiConverterString:",
        "encode(CharBuffer.wrap(value))",
        "runCatching { encode(CharBuffer.wrap(value)) }.getOrElse { throw if (it is java.nio.charset.CharacterCodingException) \
         TabletException.BadInput(\"a text has half of a surrogate pair\") else it }",
    ],
];

fn out_dir() -> Option<PathBuf> {
    let mut words = std::env::args().skip_while(|word| !word.starts_with("--out-dir") && !word.starts_with("-o"));
    let option = words.next()?;
    let joined = option.strip_prefix("--out-dir").or(option.strip_prefix("-o"))?.trim_start_matches('=');
    if joined.is_empty() { words.next().map(PathBuf::from) } else { Some(joined.into()) }
}

fn main() -> std::io::Result<()> {
    uniffi::uniffi_bindgen_main();
    let Some(path) = out_dir().map(|folder| folder.join(KOTLIN_FILE)).filter(|path| path.exists()) else {
        return Ok(());
    };
    let mut code = std::fs::read_to_string(&path)?;
    for [declaration, old, new] in CORRECTIONS {
        if !code.contains(new) {
            let start = code.find(declaration).and_then(|from| Some(from + code[from..].find(old)?));
            let start = start.expect("this version of UniFFI writes that");
            code.replace_range(start..start + old.len(), new);
        }
    }
    std::fs::write(path, code)
}
