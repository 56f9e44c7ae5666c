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

const GIB: f64 = 1_073_741_824.0;

/// The targets that depend on the kind of run.
pub struct Service {
    pub all_plants: Times,
    /// Without the plants that lost over a tenth of their time, or that the rough day struck.
    pub other_plants: Times,
    pub saved: Target,
    pub waited: Target,
    pub refused: Target,
    pub photos: Target,
    pub memory: Target,
}

/// Each is for a p99.
pub struct Times {
    pub catch_up: Target,
    pub receipt: Target,
    pub release: Target,
    pub hold: Target,
}

const NO_TIMES: Times = Times { catch_up: NONE, receipt: NONE, release: NONE, hold: NONE };
const ANY_RUN: Service = Service {
    all_plants: NO_TIMES,
    other_plants: NO_TIMES,
    saved: NONE,
    waited: NONE,
    refused: NONE,
    photos: NONE,
    memory: limit(2.0 * GIB),
};
pub const STEADY: Service = Service {
    all_plants: Times {
        catch_up: above(0.2, 0.55, 0.3),
        receipt: Target { floor: Some(0.031), ..limit(0.1) },
        release: above(0.211, 0.3, 0.24),
        hold: Target { floor: Some(0.106), ..limit(1.0) },
    },
    other_plants: Times { receipt: above(0.031, 0.06, 0.04), hold: above(0.106, 0.2, 0.14), ..NO_TIMES },
    saved: above(0.02, 0.12, 0.06),
    ..ANY_RUN
};
pub const IN_A_STORM: Service = Service {
    all_plants: Times { receipt: aim(0.1, 0.06), hold: aim(0.5, 0.25), ..NO_TIMES },
    saved: aim(5.0, 2.0),
    waited: aim(20.0, 2.0),
    ..ANY_RUN
};
pub const UNDER_FAULTS: Service = Service { all_plants: Times { receipt: aim(0.1, 0.05), ..NO_TIMES }, ..ANY_RUN };
pub const WORKING_DAY: Service = Service {
    all_plants: Times {
        catch_up: above(0.2, 1.5, 0.55),
        receipt: above(0.031, 0.15, 0.06),
        release: above(0.211, 0.5, 0.3),
        hold: above(0.106, 0.7, 0.2),
    },
    refused: aim(0.0, 0.0),
    photos: aim(10.0, 2.0),
    ..ANY_RUN
};
/// The working day of six plants on one machine.
pub const SMALL_WORKING_DAY: Service = Service {
    all_plants: Times {
        catch_up: aim(1.0, 0.35),
        receipt: aim(0.15, 0.07),
        release: aim(0.3, 0.11),
        hold: aim(0.25, 0.08),
    },
    saved: aim(0.3, 0.12),
    memory: aim(GIB, 0.5 * GIB),
    ..WORKING_DAY
};
/// Its goal is sound service.
pub const ROUGH_DAY: Service = Service {
    other_plants: Times {
        catch_up: aim(5.0, 3.0),
        receipt: aim(1.0, 0.1),
        release: Target { goal: Some(0.5), ..NONE },
        hold: aim(2.0, 1.0),
    },
    ..ANY_RUN
};

/// A plant's peak disk over its budget.
pub const DISK_OVER_BUDGET: Target = aim(1.25, 1.0);
pub const STORM: Target = above(5.0, 28.0, 15.0);
pub const CONVERGED: Target = above(3.0, 15.0, 6.0);
pub const LOST_CATCH_UP: Target = aim(5.0, 2.0);
pub const SERVED_ELSEWHERE: Target = aim(30.0, 5.0);
/// The last tenth of a long run over the second.
pub const AGEING: Target = aim(1.2, 1.05);
pub const WIPED: Target = aim(60.0, 10.0);
pub const CAPACITY: Target = aim(2.5, 4.0);
/// At twice the capacity.
pub const OVERLOADED_HOLD: Target = aim(2.0, 0.5);
pub const TWO_COPIES: Target = limit(0.999);

/// Service is sound while these p99s hold.
pub const SOUND: [(&str, f64); 4] =
    [("catch_up_p99", 3.0), ("receipt_p99", 0.1), ("release_p99", 0.5), ("hold_p99", 1.0)];
