//! Random loads, edits and strikes at a plant and two tablets, against a record of which physical measurement each entry is.

use super::struck::settle;
use super::*;
use std::collections::BTreeMap;
use twinlaw_history::entry::Time;
use twinlaw_runtime::Replica;

/// `STRUCK_SEEDS` gives another number.
const SEEDS: u64 = 300;
const STEPS: usize = 10;

/// One physical measurement.
struct Event {
    feature: usize,
    value: String,
    at_ms: i64,
    gauge: u8,
    struck: Option<By>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum By {
    Gauge,
    Id,
    Hand,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Clock {
    None,
    Head,
    Own,
}

#[derive(Clone)]
struct Sheet {
    /// Indexes of events.
    rows: Vec<usize>,
    clock: Clock,
    head_at_ms: i64,
    work_order: u8,
    digits: usize,
    has_gauges: bool,
    offset: &'static str,
    is_redated: bool,
}

struct History {
    random: fastrand::Rng,
    shop: Shop,
    tablets: [Node; 2],
    backups: [Option<Node>; 2],
    follows: [bool; 2],
    features: usize,
    has_samples: bool,
    events: Vec<Event>,
    sheets: Vec<Sheet>,
    /// The event of each entry.
    entries: BTreeMap<String, usize>,
    log: Vec<String>,
}

impl History {
    fn new(seed: u64) -> History {
        let (mut random, shop) = (fastrand::Rng::with_seed(seed), Shop::with_plans(&["P"]));
        if random.bool() {
            shop.finalise();
        }
        let tablets = [shop.site.tablet(), shop.site.tablet()];
        let (follows, features, has_samples) =
            ([random.bool(), random.bool()], random.usize(1..=2), random.u8(..5) < 2);
        let (backups, events, sheets, entries, log) = Default::default();
        History { random, shop, tablets, backups, follows, features, has_samples, events, sheets, entries, log }
    }

    /// Returns the index of the new sheet.
    fn measure(&mut self, clock: Clock, gauge: u8) -> usize {
        let at_ms = self.shop.tick() - if self.sheets.is_empty() { 3 * 86_400_000 } else { 0 };
        let (first, are_equal) = (self.events.len(), self.random.u8(..4) == 0);
        for feature in 0..self.features {
            let value = format!("10.{:03}{}", first + if are_equal { 1 } else { 1 + feature }, first % 4 + 1);
            self.events.push(Event { feature, value, at_ms, gauge, struck: None });
        }
        let rows = (first..self.events.len()).collect();
        let (work_order, digits, has_gauges, offset, is_redated) = (71, 4, true, "+00:00", false);
        self.sheets.push(Sheet { rows, clock, head_at_ms: at_ms, work_order, digits, has_gauges, offset, is_redated });
        self.sheets.len() - 1
    }

    fn measure_at_random(&mut self) -> usize {
        let (clock, gauge) = (self.random.choice([Clock::None, Clock::Head, Clock::Own]).unwrap(), self.random.u8(..2));
        self.measure(clock, gauge)
    }

    fn edit(&mut self, index: usize) {
        let sheet = &mut self.sheets[index];
        match self.random.u8(..7) {
            0 => sheet.work_order += 1,
            1 => sheet.digits = 7 - sheet.digits,
            2 => sheet.has_gauges = !sheet.has_gauges,
            3 => sheet.offset = if sheet.offset == "+00:00" { "+09:00" } else { "+00:00" },
            4 => (sheet.head_at_ms, sheet.is_redated) = (self.shop.tick(), sheet.clock == Clock::Head),
            5 if sheet.rows.len() > 1 => {
                (_, sheet.work_order) = (sheet.rows.remove(0), sheet.work_order + self.random.u8(..2))
            }
            _ if self.has_samples => sheet.rows.reverse(),
            _ => {}
        }
    }

    /// The lines before its rows, and its rows.
    fn lines(&self, sheet: &Sheet) -> (Vec<String>, Vec<String>) {
        let stamp = |ms| twinlaw_laws::time_text(Time::saturating_from_unix_ms(ms)).replace('T', " ").replace('Z', "");
        let shown = [true, true, true, self.has_samples, sheet.clock == Clock::Own, sheet.has_gauges];
        let line =
            |cells: [&str; 6]| Vec::from_iter(cells.into_iter().zip(shown).filter(|it| it.1).map(|it| it.0)).join(",");
        let mut head = vec![format!("Work Order: W-{}", sheet.work_order)];
        head.extend(
            (sheet.clock == Clock::Head).then(|| format!("Inspection Date:,{}", stamp(sheet.head_at_ms + 7000))),
        );
        head.push(line(["Serial", "Char", "Value", "Sample", "Timestamp", "Gauge"]));
        let rows = sheet.rows.iter().map(|row| &self.events[*row]).map(|it| {
            let (value, hole) = (&it.value[..3 + sheet.digits], ["hole A", "hole B"][it.feature]);
            line(["P", "C1", value, hole, &stamp(it.at_ms + 7000), &format!("G-{}", it.gauge)])
        });
        (head, rows.collect())
    }

    /// Nobody says `--again` of a struck value, calls a first load a correction, or passes a redated sheet off as a new one.
    fn mode_for(&mut self, index: usize) -> Mode {
        let Sheet { rows, is_redated, .. } = &self.sheets[index];
        let modes: &[_] = match () {
            _ if *is_redated => &[Mode::OnlyNew, Mode::Replace],
            _ if !self.entries.values().any(|it| rows.contains(it)) => &[Mode::Plain, Mode::Again],
            _ if rows.iter().any(|row| self.events[*row].struck.is_some()) => {
                &[Mode::Plain, Mode::OnlyNew, Mode::Replace, Mode::Replace]
            }
            _ => &[Mode::Plain, Mode::OnlyNew, Mode::Replace, Mode::Replace, Mode::Again],
        };
        *self.random.choice(modes).unwrap()
    }

    fn load(&mut self, number: usize, index: usize, mode: Mode) {
        let (sheet, tablet) = (&self.sheets[index], &self.tablets[number]);
        let (head, rows) = self.lines(sheet);
        let text = [&head[..], &rows[..]].concat().join("\n") + "\n";
        let options = twinlaw_files::Options { utc_offset: sheet.offset.parse().ok(), ..Default::default() };
        let alone = |_: &str| Err(std::io::ErrorKind::NotFound.into());
        let file =
            RawFile { name: &format!("s{index}.csv"), bytes: text.as_bytes(), options: &options, beside: &alone };
        let loaded = tablet.as_tablet().load_file(&file, &Load { mode, ..Load::default() }, self.shop.tick());
        let ids = match loaded {
            Ok(loaded) => Vec::from_iter(loaded.recorded.ids.iter().map(ToString::to_string)),
            Err(error) if matches!(error.kind(), Code::MayBeRecorded | Code::Deferred) => Vec::new(),
            Err(error) => panic!("{error}"),
        };
        self.log.push(format!("{mode:?} at {number} in {} saves {ids:.6?} of {text:?}", sheet.offset));
        for entry in
            ids.first().into_iter().flat_map(|_| trail(tablet, "P")).filter(|it| ids.iter().any(|id| it["id"] == **id))
        {
            let line = twinlaw_files::Source::parse(entry["source"].as_str().unwrap()).unwrap().line;
            self.entries.insert(entry["id"].as_str().unwrap().to_owned(), sheet.rows[line - 1 - head.len()]);
        }
    }

    fn sync(&mut self, number: usize) {
        self.log.push(format!("sync {number}, which follows: {}", self.follows[number]));
        send(&self.tablets[number], &self.shop.plant);
        if self.follows[number] {
            send(&self.shop.plant, &self.tablets[number]);
        }
    }

    fn order(&self, plant: &Replica, step: Value) -> &'static str {
        let input = TickInput { now_ms: self.shop.tick(), ..input(vec![self.shop.site.order(&[step])]) };
        gist(&plant.as_plant().tick(input).unwrap().answers[0])
    }

    fn values(&self) -> Vec<Value> {
        trail(&self.shop.plant, "P").into_iter().filter(|it| it["kind"] == "measure").collect()
    }

    fn event_of(&self, entry: &Value) -> usize {
        self.entries[entry["id"].as_str().unwrap()]
    }

    fn strike(&mut self, number: usize, by: By) {
        let value = self.random.choice(self.values()).unwrap();
        let (event, id) = (self.event_of(&value), &value["id"]);
        let gauge = self.events[event].gauge;
        self.log.push(format!("strike by {by:?} at {number}: {id}, of G-{gauge}"));
        match by {
            By::Id => {
                _ = self
                    .order(&self.shop.plant, json!({"kind": "void", "part": "P", "measurements": [id], "text": "t"}))
            }
            By::Gauge => {
                self.order(
                    &self.shop.plant,
                    json!({"kind": "void", "part": "P", "gauge": format!("G-{gauge}"), "text": "t"}),
                );
            }
            By::Hand => {
                let withdrawal = json!({"kind": "correct", "part": "P", "target": id, "text": "of another piece"});
                self.tablets[number].as_tablet().record(&lines(&[withdrawal]), None, self.shop.tick()).unwrap();
                self.sync(number);
            }
        }
        for (index, it) in self.events.iter_mut().enumerate() {
            it.struck = it.struck.max((index == event || (by == By::Gauge && it.gauge == gauge)).then_some(by));
        }
    }

    fn step(&mut self) {
        let number = usize::from(self.random.u8(..3) == 0);
        match self.random.u8(..24) {
            roll @ ..10 => {
                let index = if roll < 2 { self.measure_at_random() } else { self.random.usize(..self.sheets.len()) };
                if roll >= 4 {
                    self.edit(index);
                }
                let mode = self.mode_for(index);
                self.load(number, index, mode);
                if self.random.u8(..10) < 7 {
                    self.sync(number);
                }
            }
            10..14 => self.strike(number, By::Id),
            14..16 => self.strike(number, By::Gauge),
            16..18 => self.strike(number, By::Hand),
            roll @ 18..22 => {
                self.follows[number] |= roll == 18;
                self.sync(number);
            }
            22 => self.backups[number] = Some(self.shop.site.copy(&self.tablets[number])),
            _ => {
                self.log.push(format!("{number} is restored or replaced"));
                self.tablets[number] = self.backups[number].take().unwrap_or_else(|| self.shop.site.tablet());
            }
        }
    }

    /// Whether some feature has a sound measurement that counts, and each that a void has struck has one too.
    fn is_good(&self) -> bool {
        let (values, plant) = (self.values(), &self.shop.plant);
        // A plant cannot know of a gauge that no entry of that measurement states.
        let states_a_gauge = |event| values.iter().any(|it| self.event_of(it) == event && !it["gauge"].is_null());
        let struck = |event: usize| self.events[event].struck.filter(|by| *by != By::Gauge || states_a_gauge(event));
        let counting = String::from_utf8(plant.counting_values("P", &At::Latest).unwrap()).unwrap();
        let counting =
            values.iter().filter(|it| counting.contains(it["id"].as_str().unwrap())).map(|it| self.event_of(it));
        let sound = BTreeSet::from_iter(counting.filter(|it| struck(*it).is_none()).map(|it| self.events[it].feature));
        let mut voided = values.iter().map(|it| self.event_of(it)).filter(|it| struck(*it) == Some(By::Id));
        !sound.is_empty() && voided.all(|it| sound.contains(&self.events[it].feature))
    }

    /// Whether the plant lets the part pass: by the status if it was released at the start, or else by a release.
    fn passes(&self, was_released: bool) -> bool {
        if was_released {
            settle(&self.shop.plant);
            return read(&self.shop.plant, "P")["status"] == "released";
        }
        self.order(&self.shop.site.copy(&self.shop.plant), release("P")) == "accepted"
    }

    fn is_measured_by_the_laws(&self) -> bool {
        let shown = &read(&self.shop.plant, "P")["measurements"]["C1"];
        !shown.is_null() && shown["incomplete"].is_null()
    }
}

#[test]
fn no_history_of_loads_and_strikes_lets_a_struck_value_pass_or_holds_the_manuals_retest() {
    let (mut bad_by_the_laws, mut retested, mut wrong) = (0, 0, Vec::new());
    for seed in 0..std::env::var("STRUCK_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap()) {
        let (mut history, was_released, mut was_bad) = (History::new(seed), seed % 2 == 0, false);
        (0..2).for_each(|number| history.sync(number));
        let first = history.measure_at_random();
        history.load(0, first, Mode::Plain);
        history.sync(0);
        if was_released {
            assert_eq!(history.order(&history.shop.plant, release("P")), "accepted");
        }
        for _ in 0..STEPS {
            history.step();
            let is_bad = history.is_measured_by_the_laws() && !history.is_good();
            was_bad |= is_bad;
            if was_released {
                settle(&history.shop.plant);
            }
            if is_bad && history.passes(was_released) {
                wrong.push(format!("seed {seed} passes a bad part:\n{}", history.log.join("\n")));
                break;
            }
        }
        bad_by_the_laws += usize::from(was_bad);

        history.follows[0] = true;
        [0, 1, 0].into_iter().for_each(|number| history.sync(number));
        let retest = history.measure([Clock::None, Clock::Own][seed as usize / 2 % 2], 9);
        history.load(0, retest, Mode::Again);
        history.sync(0);
        if history.is_measured_by_the_laws() {
            retested += 1;
            let is_held = !history.passes(was_released);
            wrong.extend(is_held.then(|| format!("seed {seed} holds the retest:\n{}", history.log.join("\n"))));
        }
    }
    assert!(wrong.is_empty(), "{} are wrong, such as\n{}", wrong.len(), wrong[..wrong.len().min(3)].join("\n\n"));
    println!("{bad_by_the_laws} were bad by the laws alone, and {retested} were retested");
    assert!(bad_by_the_laws > 60 && retested > 250);
}
