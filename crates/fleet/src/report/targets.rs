//! What the reference fleet is held to. Times are in seconds.

use serde::Serialize;

/// The floor is what the machines and links allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Target {
    pub floor: Option<f64>,
    pub must: Option<f64>,
    pub goal: Option<f64>,
}

pub const NONE: Target = Target { floor: None, must: None, goal: None };

pub const fn limit(must: f64) -> Target {
    Target { must: Some(must), ..NONE }
}

const fn aim(must: f64, goal: f64) -> Target {
    Target { goal: Some(goal), ..limit(must) }
}

const fn above(floor: f64, must: f64, goal: f64) -> Target {
    Target { floor: Some(floor), ..aim(must, goal) }
}

/// The targets that depend on the kind of run.
pub struct Service {
    pub catch_up: Target,
    pub saved: Target,
    pub receipt: Target,
    pub release: Target,
    pub hold: Target,
    pub waited: Target,
}

pub const STEADY: Service = Service {
    catch_up: above(0.2, 0.55, 0.35),
    saved: above(0.02, 0.12, 0.06),
    receipt: above(0.031, 0.06, 0.04),
    release: above(0.211, 0.3, 0.24),
    hold: above(0.106, 0.2, 0.14),
    waited: NONE,
};
pub const IN_A_STORM: Service = Service {
    catch_up: NONE,
    saved: aim(5.0, 2.0),
    receipt: aim(0.1, 0.06),
    release: NONE,
    hold: aim(0.5, 0.25),
    waited: aim(20.0, 2.0),
};
pub const UNDER_FAULTS: Service =
    Service { catch_up: NONE, saved: NONE, receipt: aim(0.1, 0.05), release: NONE, hold: NONE, waited: NONE };

pub const STORM: Target = above(5.0, 35.0, 15.0);
pub const CONVERGED: Target = above(3.0, 15.0, 6.0);
pub const LOST_CATCH_UP: Target = aim(5.0, 2.0);
pub const SERVED_ELSEWHERE: Target = aim(30.0, 5.0);
/// The last tenth of a long run over the second.
pub const AGEING: Target = aim(1.2, 1.05);
pub const WIPED: Target = aim(60.0, 10.0);
pub const CAPACITY: Target = aim(2.5, 6.0);
/// At twice the capacity.
pub const OVERLOADED_HOLD: Target = aim(2.0, 0.5);
pub const TWO_COPIES: Target = limit(0.999);

/// Service is sound while these p99s hold.
pub const SOUND: [(&str, f64); 4] =
    [("catch_up_p99", 3.0), ("receipt_p99", 0.1), ("release_p99", 0.5), ("hold_p99", 1.0)];
