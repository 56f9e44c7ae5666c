//! Prints a file's patches, or with `--plan` its characteristics. It needs no node.
//!
//! `cargo run -p twinlaw-files --example convert -- FILE [--plan] [--part P] [--column FIELD=HEADING]...`

use std::error::Error;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use twinlaw_files::Options;

fn run() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let (mut path, mut options, mut as_plan) = (PathBuf::new(), Options::default(), false);
    while let Some(arg) = args.next() {
        let mut value = || args.next().ok_or(format!("{arg} needs a value"));
        match arg.as_str() {
            "--plan" => as_plan = true,
            "--part" => options.part = Some(value()?),
            "--column" => options.columns.push(value()?.parse()?),
            "--decimal" => options.decimal = Some(value()?.parse()?),
            "--lower-tolerance" => options.lower_tolerance = Some(value()?.parse()?),
            "--blank-tolerance" => options.blank_tolerance = Some(value()?.parse()?),
            "--date-order" => options.date_order = Some(value()?.parse()?),
            "--gauge-list" => options.gauge_list = Some(value()?.parse()?),
            "--blank-gauge" => options.blank_gauge = Some(value()?.parse()?),
            "--blank-field" => options.blank_field = Some(value()?.parse()?),
            "--missing-serial" => options.missing_serial = Some(value()?),
            "--ignore" => options.ignore.push(value()?),
            "--rename" => options.rename = true,
            "--one-serial" => options.one_serial = true,
            "--same-piece" => options.same_piece = true,
            "--encoding" => options.encoding = Some(value()?),
            "--utc-offset" => options.utc_offset = Some(value()?.parse()?),
            _ => path = arg.into(),
        }
    }
    let name = path.file_name().ok_or("name a file")?.to_string_lossy();
    let bytes = std::fs::read(&path)?;
    let beside = |name: &str| std::fs::read(path.with_file_name(name));
    let (output, warnings) = if as_plan {
        let plan = twinlaw_files::plan(&name, &bytes, &options, &beside)?;
        (serde_json::to_string(&plan.characteristics)? + "\n", plan.warnings)
    } else {
        let patches = twinlaw_files::patches(&name, &bytes, &options, &beside)?;
        patches.check_serials(|_| Ok::<_, twinlaw_files::Error>(false))?;
        (patches.json_lines, patches.warnings)
    };
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(std::io::stdout().write_all(output.as_bytes())?)
}

fn main() -> ExitCode {
    run().map_err(|error| eprintln!("error: {error}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
