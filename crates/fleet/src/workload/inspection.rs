//! Inspection plans, and measurements taken against them.

use std::fmt;

use fastrand::Rng;
use serde_json::{Value, json};
use twinlaw_history::entry::{Body, Decimal, Measure};

use super::file_rows;
use super::random::{noise, pick, stream};
use super::shape::CHARACTERISTICS;

/// A release needs the first this many characteristics, which the earlier history measures.
const REQUIRED: u32 = 60;
const TOLERANCES: [i64; 4] = [250, 500, 500, 1_000];
pub const GAUGES: [&str; 8] = ["G-1", "G-2", "G-3", "G-4", "G-5", "G-6", "G-7", "G-8"];
pub const UNIT: &str = "mm";

/// A length in ten-thousandths of a millimetre.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Length(pub i64);

impl Length {
    /// It drops any digits after the fourth decimal.
    pub fn parse(text: &str) -> Option<Length> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        Some(Length(whole.parse::<i64>().ok()? * 10_000 + format!("{fraction:0<4.4}").parse::<i64>().ok()?))
    }
}

impl fmt::Display for Length {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:04}", self.0 / 10_000, self.0 % 10_000)
    }
}

pub struct Characteristic {
    pub name: String,
    pub description: String,
    nominal: i64,
    tolerance: i64,
}

impl Characteristic {
    pub fn limits(&self) -> [Length; 2] {
        [self.nominal - self.tolerance, self.nominal + self.tolerance].map(Length)
    }

    pub fn admits(&self, value: Length) -> bool {
        (value.0 - self.nominal).abs() <= self.tolerance
    }
}

/// One part number's characteristics. Its revisions differ in wording, never in limits.
pub struct Drawing {
    pub characteristics: Vec<Characteristic>,
}

impl Drawing {
    pub fn new(seed: u64, family: u32, has_long_names: bool) -> Drawing {
        let mut rng = stream(seed, "drawing", &[family]);
        let characteristic = |number| {
            let (name, description) =
                if has_long_names { file_rows::names(&mut rng, number) } else { (format!("C{number}"), String::new()) };
            Characteristic {
                name,
                description,
                nominal: rng.i64(100..20_000) * 100,
                tolerance: pick(&mut rng, &TOLERANCES),
            }
        };
        Drawing { characteristics: (1..=CHARACTERISTICS).map(characteristic).collect() }
    }

    pub fn characteristic(&self, name: &str) -> Option<&Characteristic> {
        self.characteristics.get(name.rsplit_once(['C', '.'])?.1.parse::<usize>().ok()?.checked_sub(1)?)
    }

    /// The `characteristics` of a `revise` step.
    pub fn plan(&self, revision: &str) -> Value {
        let row = |(index, c): (u32, &Characteristic)| {
            let length = |value| Length(value).to_string();
            let mut row = json!({
                "characteristic": c.name,
                "nominal": length(c.nominal),
                "lower": length(c.nominal - c.tolerance),
                "upper": length(c.nominal + c.tolerance),
                "unit": UNIT,
                "required": index < REQUIRED,
            });
            if index == 0 {
                row["requirement"] = format!("datum A, as on sheet 1 of revision {revision}").into();
            }
            row
        };
        (0..).zip(&self.characteristics).map(row).collect()
    }
}

pub struct Measurement<'a> {
    pub characteristic: &'a Characteristic,
    pub value: Length,
    pub gauge: &'static str,
    pub at_ms: i64,
}

impl<'a> Measurement<'a> {
    /// As a tablet would store it.
    pub fn body(&self) -> Body<'a> {
        Body::Measure(Measure {
            characteristic: &self.characteristic.name,
            value: Decimal::new(self.value.0.into(), 4),
            gauge: Some(self.gauge),
            unit: Some(UNIT),
            ..Measure::default()
        })
    }
}

/// One person working through a shift, a little over half a second a measurement.
pub struct Inspector {
    pub name: String,
    pub rng: Rng,
    pub clock_ms: i64,
    failure_rate: f64,
}

impl Inspector {
    pub fn new(mut rng: Rng, number: u32, start_ms: i64, failure_rate: f64) -> Inspector {
        let clock_ms = start_ms + rng.i64(0..600_000);
        Inspector { name: format!("inspector-{}", 1_000 + number), rng, clock_ms, failure_rate }
    }

    /// Takes a part's `index`th measurement. The noise has a fifth of the tolerance as its sigma.
    pub fn measure<'a>(&mut self, drawing: &'a Drawing, index: u32) -> Measurement<'a> {
        let characteristic = &drawing.characteristics[(index % CHARACTERISTICS) as usize];
        let mut deviation = noise(&mut self.rng, characteristic.tolerance / 5);
        if self.rng.f64() < self.failure_rate {
            deviation += (characteristic.tolerance + 1) * if deviation < 0 { -1 } else { 1 };
        }
        self.clock_ms += self.rng.i64(470..=670);
        let value = Length(characteristic.nominal + deviation);
        Measurement { characteristic, value, gauge: pick(&mut self.rng, &GAUGES), at_ms: self.clock_ms }
    }
}
