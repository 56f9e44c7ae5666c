//! Writes exports for testing verifiers.
//!
//! - `vectors FOLDER` writes the published vectors. It never touches one that is already there, since every later
//!   build must open what an earlier one wrote.
//! - `random FOLDER FIRST_SEED COUNT` writes `SEED.export` for seeded random histories. A few are invalid.
//! - `doubts FOLDER FIRST_SEED COUNT` does so for histories in which it is in doubt which came first.
//! - `recalls FOLDER FIRST_SEED COUNT` does so for recalls of lots, and since a time.
//! - `stamps FOLDER FIRST_SEED COUNT` does so for stamps, needs and withdrawals.

mod corrected;
#[cfg(test)]
mod dated;
mod doubted;
mod draft;
mod finalised;
mod invalid;
mod random;
mod recalled;
mod retried;
mod stamped;
mod stated;
mod stencilled;
mod valid;
mod world;

use std::path::Path;
use std::{fs, io};
use twinlaw_audit::Dossier;
use twinlaw_laws::Laws;

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [kind, folder] if kind == "vectors" => write_vectors(Path::new(folder)),
        [kind, folder, first, count] if ["random", "doubts", "recalls", "stamps"].contains(&&**kind) => {
            let [first, count] = [first, count].map(|number| number.parse::<u64>().map_err(io::Error::other));
            fs::create_dir_all(folder)?;
            let path = |seed| Path::new(folder).join(format!("{seed}.export"));
            let export = |seed| match &**kind {
                "random" => random::export(seed).0,
                "doubts" => doubted::export(seed),
                "stamps" => stamped::export(seed),
                _ => recalled::export(seed),
            };
            (first?..).take(count? as usize).try_for_each(|seed| fs::write(path(seed), export(seed)))
        }
        _ => Err(io::Error::other(
            "give `vectors FOLDER`, or `random`, `doubts`, `recalls` or `stamps` with `FOLDER FIRST_SEED COUNT`",
        )),
    }
}

type Files = Vec<(&'static str, Vec<u8>)>;

fn write_vectors(folder: &Path) -> io::Result<()> {
    write_set(folder, valid::all(), invalid::all())?;
    write_set(&folder.join("laws-2"), corrected::valid(), corrected::invalid())?;
    write_set(&folder.join("laws-3"), retried::valid(), retried::invalid())?;
    write_set(&folder.join("laws-4"), stated::valid(), stated::invalid())?;
    write_set(&folder.join("laws-4"), doubted::valid(), Vec::new())?;
    write_set(&folder.join("laws-4"), recalled::valid(), Vec::new())?;
    write_set(&folder.join("laws-4"), stencilled::valid(), stencilled::invalid())?;
    write_set(&folder.join("laws-6"), finalised::valid(), finalised::invalid())?;
    write_set(&folder.join("laws-6"), stamped::valid(), stamped::invalid())?;
    write_other_readings(&folder.join("laws-6/valid"), &folder.join("laws-6/valid"))?;
    write_other_readings(&folder.join("laws-4/valid"), &folder.join("laws-4/valid"))?;
    write_other_readings(&folder.join("valid"), &folder.join("laws-2/of-version-1"))?;
    write_other_readings(&folder.join("laws-3/valid"), &folder.join("laws-3/valid"))?;
    write_other_readings(&folder.join("laws-2/valid"), &folder.join("laws-2/valid"))
}

/// What each export in `exports` reads as by the laws that it was not made under.
fn write_other_readings(exports: &Path, readings: &Path) -> io::Result<()> {
    fs::create_dir_all(readings)?;
    for entry in fs::read_dir(exports)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "export") {
            let open = || Dossier::open(fs::read(&path)?.into(), None).map_err(io::Error::other);
            let own = open()?.claim().laws;
            for other in Laws::ALL.into_iter().filter(|laws| *laws != own) {
                let name = path.file_name().expect("it is a file");
                let reading = readings.join(name).with_extension(format!("laws-{other}.json"));
                if !reading.exists() {
                    fs::write(reading, open()?.read_by(Some(other)).as_exported().reading())?;
                }
            }
        }
    }
    Ok(())
}

fn write_set(folder: &Path, valid: Files, invalid: Files) -> io::Result<()> {
    for (name, file) in valid {
        let dossier = Dossier::open(file.clone().into(), None).unwrap_or_else(|fault| panic!("{name}: {fault}"));
        let view = dossier.as_exported();
        let unchecked = dossier.unchecked().iter().flat_map(|it| format!("{}\n", it.receipt.id).into_bytes());
        let files = [
            ("export", file),
            ("reading.json", view.reading()),
            ("trail.jsonl", view.trail().flatten().collect()),
            ("unchecked.txt", unchecked.collect()),
        ];
        write(&folder.join("valid").join(name), files)?;
    }
    for (name, file) in invalid {
        let Err(fault) = Dossier::open(file.clone().into(), None) else { panic!("{name} is valid") };
        write(&folder.join("invalid").join(name), [("export", file), ("fault.txt", format!("{fault}\n").into())])?;
    }
    Ok(())
}

fn write(stem: &Path, files: impl IntoIterator<Item = (&'static str, Vec<u8>)>) -> io::Result<()> {
    if stem.with_extension("export").exists() {
        return Ok(());
    }
    fs::create_dir_all(stem.parent().expect("a vector is in a folder"))?;
    let mut wanted = files.into_iter().filter(|(_, bytes)| !bytes.is_empty());
    wanted.try_for_each(|(extension, bytes)| fs::write(stem.with_extension(extension), bytes))
}
