//! Times one replica's main jobs on one thread, with no network: `cargo bench -p twinlaw-runtime --bench replica`.
//!
//! An argument picks the cases whose names contain it. Only `record` uses a real disk.

#[path = "../tests/replica/site.rs"]
mod site;

use fastrand::Rng;
use site::*;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_history::entry::{Action, Time, Unsigned};
use twinlaw_history::{Formats, Item, Role, seal_suffix};
use twinlaw_laws::testing::{Person, warrant};
use twinlaw_laws::time_text;
use twinlaw_runtime::*;
use twinlaw_store::RealDisk;

const PARTS: usize = 20_000;
const RUN_PATCHES: usize = 125;

fn main() {
    let cases: [(&str, fn()); 7] = [
        ("record", recording),
        ("shift", shift),
        ("busy", busy),
        ("excerpt", excerpts),
        ("long", long),
        ("struck", struck),
        ("stamped", stamped),
    ];
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    cases.iter().filter(|(name, _)| name.contains(&wanted)).for_each(|(_, case)| case());
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let (at, total) = (|share: usize| times[(times.len() - 1) * share / 100], times.iter().sum::<Duration>());
    println!(
        "{what}: {} times, median {:.2?}, p99 {:.2?}, most {:.2?}, in all {total:.2?}",
        times.len(),
        at(50),
        at(99),
        at(100)
    );
}

fn name(index: usize) -> String {
    format!("PN-48213/SN-{index:07}")
}

/// A Zipf ranking with exponent 0.8, by the inverse of its integral.
fn zipf(rng: &mut Rng) -> String {
    name((rng.f64().powi(5) * PARTS as f64) as usize)
}

/// One in a hundred fails.
fn measurements(parts: &[String], rng: &mut Rng) -> Vec<u8> {
    let mut line = |part| {
        let (whole, digits) = (if rng.u8(..100) == 0 { 2 } else { 1 }, rng.u32(1..10_000));
        format!(
            "{{\"kind\":\"measure\",\"part\":\"{part}\",\"characteristic\":\"C1\",\"value\":\"{whole}.{digits:04}\"}}\n"
        )
    };
    parts.iter().flat_map(|part| [part; RUN_PATCHES]).flat_map(|part| line(part).into_bytes()).collect()
}

/// A new tablet's shift on these parts, verified by the plant.
fn shift_on(site: &Site, plant: &Replica, parts: &[String], rng: &mut Rng) -> Arc<twinlaw_store::Verified> {
    let tablet = site.tablet();
    tablet.as_tablet().record(&measurements(parts, rng), None, NOW_MS).unwrap();
    offer(&tablet, plant)
}

fn maintain(plant: &Replica) {
    while plant.store().needs_maintenance() {
        plant.store().maintain().unwrap();
    }
}

/// A plant whose parts each have a revision and one tablet's measurements.
fn plant_with_history(site: &Site, rng: &mut Rng) -> Node {
    let (plant, names) = (site.plant(), (0..PARTS).map(name).collect::<Vec<_>>());
    for parts in names.chunks(400) {
        admit(&plant, shift_on(site, &plant, parts, rng));
        parts
            .chunks(8)
            .for_each(|parts| drop(tick(&plant, parts.iter().map(|part| site.order(&[revise(part)])).collect())));
        maintain(&plant);
    }
    site.restart(plant)
}

fn recording() {
    let (site, folder) = (Site::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let identity = site.identity(Role::Tablet);
    let options = Options::new(&identity, 1);
    let tablet =
        twinlaw_runtime::open_replica(Arc::new(RealDisk::open(folder.path()).unwrap()), identity, 1, options).unwrap();
    let body = measurements(&(0..400).map(name).collect::<Vec<_>>(), &mut Rng::with_seed(1));
    println!(
        "record 50,000 patches in one call: {:.2?}",
        timed(|| tablet.as_tablet().record(&body, Some("k"), NOW_MS).unwrap()).1
    );
    println!("seal them: {:.2?}", timed(|| tablet.as_tablet().seal(Vec::new()).unwrap()).1);
    for threads in [1, 16] {
        let calls = |thread| (0..300).for_each(|_| drop(record(&tablet, &[measure(&name(thread), "1.5")])));
        let ((), time) = timed(|| {
            std::thread::scope(|scope| (0..threads).for_each(|thread| drop(scope.spawn(move || calls(thread)))))
        });
        println!(
            "record one patch a call, {threads} threads: {:.0} calls/s",
            (threads * 300) as f64 / time.as_secs_f64()
        );
    }
}

/// Ticks of 8 orders, as at 800 a second. A tablet's shift lands every 20 ticks, and is unsettled for 100.
fn shift() {
    let (site, mut rng) = (Site::new(), Rng::with_seed(1));
    let plant = plant_with_history(&site, &mut rng);
    let (mut unsettled, mut times, mut waited) = (VecDeque::new(), Vec::new(), 0);
    for round in 0..4000 {
        let mut joins = Vec::new();
        if round % 20 == 0 {
            let own = (0..380).map(|index| name(PARTS + round * 20 + index));
            let parts: Vec<_> = own.chain((0..20).map(|_| zipf(&mut rng))).collect();
            unsettled.push_back((admit(&plant, shift_on(&site, &plant, &parts, &mut rng)), parts));
            joins.extend(unsettled.pop_front_if(|_| round >= 100).into_iter().flat_map(|(_, parts)| parts));
            maintain(&plant);
        }
        let mut order = || {
            let part = zipf(&mut rng);
            site.order(&[[hold(&part, "H"), lift(&part, "H"), release(&part), revise(&part)][rng.usize(..4)].clone()])
        };
        let orders = input((0..8).map(|_| order()).collect());
        let input =
            TickInput { unsettled: unsettled.iter().map(|(range, _)| range.clone()).collect(), joins, ..orders };
        let (output, time) = timed(|| plant.as_plant().tick(input).unwrap());
        waited += gists(&output.answers).iter().filter(|gist| **gist == "waiting").count();
        times.push(time);
    }
    report(&format!("tick of 8 orders in a shift change ({waited} orders waited)"), times);
    println!("cached lanes and bytes: {:?}", plant.cached_lanes());
}

/// One part with a million measurements, on which a run is always unsettled.
fn busy() {
    let (site, mut rng, part) = (Site::new(), Rng::with_seed(1), ["busy".to_owned()]);
    let plant = site.plant();
    site.accept(&plant, &[revise("busy")]);
    for _ in 0..80 {
        admit(&plant, shift_on(&site, &plant, &vec![part[0].clone(); 100], &mut rng));
    }
    let plant = site.restart(plant);
    let reading = || timed(|| plant.reading("busy", &At::Latest).unwrap()).1;
    println!("read a million entries: cold {:.2?}, cached {:.2?}; {:?}", reading(), reading(), plant.cached_lanes());
    let mut ticks = |deferred: bool| {
        let tick = |_| {
            let suffix = shift_on(&site, &plant, &part, &mut rng);
            let orders = input(vec![site.order(&[release("busy")]), site.order(&[hold("busy", "H")])]);
            let input = if deferred {
                TickInput { deferred: [suffix.clone()].into_iter().collect(), ..orders }
            } else {
                TickInput { unsettled: vec![admit(&plant, suffix.clone())], ..orders }
            };
            let time = timed(|| plant.as_plant().tick(input).unwrap()).1;
            admit(&plant, suffix);
            time
        };
        (0..100).map(tick).collect()
    };
    report("tick on it, with a new unsettled run each time", ticks(false));
    report("tick on it, with a new deferred run each time", ticks(true));
    println!("cached lanes and bytes: {:?}", plant.cached_lanes());
}

fn excerpts() {
    let (site, mut rng) = (Site::new(), Rng::with_seed(1));
    let plant = plant_with_history(&site, &mut rng);
    let mut serve = |count: usize, times: usize| {
        let once = |_| {
            let parts = rng.choose_multiple(0..PARTS, count).into_iter();
            let requests: Vec<_> = parts.map(|index| LaneRequest { part: name(index), ..Default::default() }).collect();
            timed(|| plant.excerpt(&plant.store().snapshot(), &requests).unwrap()).1
        };
        (0..times).map(once).collect()
    };
    report("excerpt of 400 cold lanes", serve(400, 20));
    report("excerpt of 20,000 cold lanes", serve(PARTS, 3));
    let (checked, time) = timed(|| assert_sound(&plant));
    println!("verify {} entries and {} receipts: {time:.2?}", checked.entries, checked.receipts);
}

/// One part with 100,000 runs: a plant's orders, and a patch from each of 2,000 tablets.
fn long() {
    let site = Site::new();
    let plant = site.plant();
    let orders = |plant: &Replica| {
        let steps = (0..49).map(|index| if index % 2 == 0 { lift("long", "H") } else { hold("long", "H") });
        tick(plant, steps.map(|step| site.order(&[step])).collect());
    };
    for _ in 0..2000 {
        let tablet = site.tablet();
        record(&tablet, &[count("long")]);
        send(&tablet, &plant);
        orders(&plant);
        maintain(&plant);
    }
    let plant = site.restart(plant);
    let serve = |request: &LaneRequest| {
        let requests = std::slice::from_ref(request);
        timed(|| plant.excerpt(&plant.store().snapshot(), requests).unwrap()).1
    };
    let all = LaneRequest { part: "long".into(), ..Default::default() };
    println!("excerpt of 100,000 runs: cold {:.2?}, cached {:.2?}", serve(&all), serve(&all));
    let by_position = LaneRequest { after: plant.store().snapshot().position(), ..all.clone() };
    let by_locator = LaneRequest { theirs: plant.locator("long").unwrap(), ..all };
    let basis = At::Basis(plant.sealed_heads("long").unwrap());
    orders(&plant);
    println!("49 new runs: by position {:.2?}, by locator {:.2?}", serve(&by_position), serve(&by_locator));
    println!("read at an earlier basis: {:.2?}", timed(|| plant.reading("long", &basis).unwrap()).1);
}

/// Releases of parts that files have measured, and the catalogue's folds of them: with no strike, and with a void and a retest.
fn struck() {
    for is_struck in [false, true] {
        let (site, parts) = (Site::new(), Vec::from_iter((0..2_000).map(|number| format!("SN{number}"))));
        let (plant, tablet) = (site.plant(), site.tablet());
        let load = |rows: usize, mode| {
            let lines = parts.iter().flat_map(|part| (0..rows).map(move |row| format!("{part},C1,1.{:03}\n", row + 1)));
            let (text, alone) = (format!("Serial,Char,Value\n{}", String::from_iter(lines)), |_: &str| {
                Err(std::io::ErrorKind::NotFound.into())
            });
            let file = RawFile { name: "a.csv", bytes: text.as_bytes(), options: &Default::default(), beside: &alone };
            let ids =
                tablet.as_tablet().load_file(&file, &Load { mode, ..Load::default() }, NOW_MS).unwrap().recorded.ids;
            send(&tablet, &plant);
            ids
        };
        site.accept(&plant, &Vec::from_iter(parts.iter().map(|part| revise(part))));
        let ids = load(RUN_PATCHES, Mode::Plain);
        if is_struck {
            let void = |(part, ids): (_, &[_])| serde_json::json!({"kind": "void", "part": part, "measurements": &ids[..1], "text": "t"});
            site.accept(&plant, &Vec::from_iter(parts.iter().zip(ids.chunks(RUN_PATCHES)).map(void)));
            send(&plant, &tablet);
            load(1, Mode::Again);
        }
        let (plant, which) = (site.restart(plant), if is_struck { "retested" } else { "unstruck" });
        let times = parts.iter().map(|part| timed(|| site.accept(&plant, &[release(part)])).1).collect();
        report(&format!("release, {which}"), times);
        let plant = site.restart(plant);
        let folding = timed(|| while plant.tend_catalogue().unwrap() == Upkeep::More {}).1;
        let mut sweep = Sweep::default();
        let sweeping = timed(|| while sweep.step(plant.as_plant()).unwrap().more {}).1;
        println!("for each {which} part: catalogue {:.2?}, sweep {:.2?}", folding / 2_000, sweeping / 2_000);
    }
}

/// What shifts of 400 parts cost a plant, and their releases: with no stamps, and with a stamp that each part's plan needs.
fn stamped() {
    let site = Site::new();
    let ana = Person::warranted_by(&site.root, 1, warrant(1, "Ana Costa", &["inspector"]));
    let mut plants = [None, Some(&ana)].map(|inspector| (finalised_plant(&site), inspector, Costs::default()));
    // In turns, so that both meet the same noise.
    for round in 0..20 {
        let parts = Vec::from_iter((0..400).map(|index| name(round * 400 + index)));
        for (plant, inspector, costs) in &mut plants {
            costs.add_shift(&site, plant, &parts, *inspector);
        }
    }
    for (_, inspector, costs) in plants {
        let which = if inspector.is_some() { "stamped" } else { "plain" };
        println!("{which} shift: {} bytes of log", costs.bytes / costs.admitting.len() as u64);
        report(&format!("{which} shift, verify and admit"), costs.admitting);
        report(&format!("{which} shift, index and catalogue"), costs.tending);
        report(&format!("{which} tick of 8 releases"), costs.releasing);
    }
}

/// One passing value of each of 125 characteristics, as an inspector records them.
fn inspections(parts: &[String], rng: &mut Rng) -> Vec<u8> {
    let mut at_ms = NOW_MS - 8 * 3_600_000;
    let mut patch = |(part, n)| {
        at_ms += rng.i64(200..900);
        let (at, value) = (time_text(Time::saturating_from_unix_ms(at_ms)), format!("{n}.{}", rng.u32(2000..2400)));
        serde_json::json!({
            "kind": "measure", "part": part, "characteristic": format!("C{n}"), "value": value, "unit": "mm",
            "gauge": format!("G-{}", rng.u8(..8)), "by": "insp-20417", "at": at,
        })
    };
    lines(&Vec::from_iter(parts.iter().flat_map(|part| (0..RUN_PATCHES).map(move |n| (part, n))).map(&mut patch)))
}

fn finalised_plant(site: &Site) -> Node {
    let plant = site.plant();
    let packs = seal_suffix(&site.root, None, vec![Item::Decree(Formats::FINALISED.decree())], false).unwrap();
    admit(&plant, Arc::new(plant.store().verify_packs(&packs, twinlaw_store::Source::Peer).unwrap()));
    plant
}

#[derive(Default)]
struct Costs {
    bytes: u64,
    admitting: Vec<Duration>,
    tending: Vec<Duration>,
    releasing: Vec<Duration>,
}

impl Costs {
    fn add_shift(&mut self, site: &Site, plant: &Replica, parts: &[String], inspector: Option<&Person>) {
        let tend = || {
            maintain(plant);
            while plant.tend_catalogue().unwrap() == Upkeep::More {}
        };
        let line = |n: usize| serde_json::json!({"characteristic": format!("C{n}"), "lower": n.to_string(), "upper": format!("{n}.5")});
        let plan = |part: &String| {
            let mut step = revise(part);
            step["characteristics"] = (0..RUN_PATCHES).map(line).collect();
            if inspector.is_some() {
                step["needs"] =
                    serde_json::json!({"release": ["inspector"], "dispose": ["mrb"], "revise": ["engineer"]});
            }
            step
        };
        parts.chunks(50).for_each(|parts| drop(site.accept(plant, &Vec::from_iter(parts.iter().map(plan)))));
        tend();

        let (tablet, mut rng) = (site.tablet(), Rng::with_seed(self.admitting.len() as u64));
        let mut spool = tablet.store().spool();
        let root = plant.store().snapshot().missing(&[(site.root.id(), Default::default())]).collect::<Vec<_>>();
        root.into_iter().for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
        admit(&tablet, verified(&tablet, spool));
        fetch(&tablet, plant, &Vec::from_iter(parts.iter().map(String::as_str)));
        tablet.as_tablet().record(&inspections(parts, &mut rng), None, NOW_MS).unwrap();
        if let Some(person) = inspector {
            let signer = Signer { credential: &person.credential, role: "inspector", operation: None };
            let steps =
                Vec::from_iter(parts.iter().map(|part| (part.as_str(), &Action::Release { certificate: None })));
            let stamps = tablet.to_sign(&signer, &steps, NOW_MS).unwrap().into_iter().map(|it| {
                let says: Unsigned = twinlaw_laws::from_text(&it.stamp).unwrap();
                twinlaw_laws::stamp_json(&it.part, &says.sign(&it.part, &person.key))
            });
            record(&tablet, &Vec::from_iter(stamps));
        }

        tablet.as_tablet().seal(Vec::new()).unwrap();
        let (ours, mut spool) = (tablet.store().snapshot(), plant.store().spool());
        let packs = ours.missing(&[(tablet.identity().id(), Default::default())]).collect::<Vec<_>>();
        packs.into_iter().for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
        let (range, time) = timed(|| admit(plant, verified(plant, spool)));
        self.bytes += range.end.0 - range.start.0;
        self.admitting.push(time);
        self.tending.push(timed(tend).1);
        for parts in parts.chunks(8) {
            let orders = parts.iter().map(|part| site.order(&[release(part)])).collect();
            let (answers, time) = timed(|| tick(plant, orders));
            assert_eq!(gists(&answers), ["accepted"; 8]);
            self.releasing.push(time);
        }
    }
}
