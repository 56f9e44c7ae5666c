//! An order's run may be far larger than a tablet's, as the release of a large assembly is.

use crate::harness::{Site, converge};
use serde_json::json;

#[test]
fn a_run_past_8_mib_reaches_another_plant_a_tablet_and_an_export() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, tablet) = (site.plant("graz", &[&lyon]), site.tablet("bay-1", &[]));
    // It must not compress to less than a message holds.
    let mut rng = fastrand::Rng::with_seed(1);
    let steps = (0..14).map(|_| {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1 << 20).collect();
        json!({"kind": "void", "part": "P", "gauge": "G", "text": text})
    });
    let order = json!({"key": "large", "by": "quality", "steps": steps.collect::<Vec<_>>()});
    assert_eq!(lyon.call("POST", "/v1/orders", order.to_string()).json()["verdict"], "accepted");
    converge(&[&lyon, &graz]);
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&graz).json();
    site.run("export --data bay-1 P --output p.export").ok();
    assert!(site.run("replay p.export").json() == lyon.reading("P"));
}
