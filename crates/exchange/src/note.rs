//! Saving what a part remembers across starts, in one of the host's notes.

use crate::{Class, Host, Node, Part};
use twinlaw_history::cbor::Codec;

/// None if there is no such note, or if it is not of this type.
pub(crate) fn read<T: Codec>(host: &dyn Host, key: &str) -> Option<T> {
    T::from_cbor(&host.note(key)?).ok()
}

/// Saves `value` in a job, and then tells the part whether that worked.
pub(crate) fn save<P: Part>(
    node: &mut Node,
    key: &'static str,
    value: &impl Codec,
    then: impl FnOnce(&mut P, &mut Node, bool) + Send + 'static,
) {
    let bytes = value.to_cbor();
    node.job(
        // It holds the manifest through its syncs, and a commit that begins a file waits for that.
        Class::Urgent,
        move |host| host.set_note(key, &bytes),
        move |part, node, saved| {
            then(
                part,
                node,
                saved.inspect_err(|error| tracing::warn!(%error, note = key, "could not save a note")).is_ok(),
            );
        },
    );
}

/// A note whose loss costs only time. One save is under way at a time, and one that fails waits for the next change.
#[derive(Debug, Default)]
pub(crate) struct Hint {
    is_changed: bool,
    is_saving: bool,
}

impl Hint {
    pub fn on_changed(&mut self) {
        self.is_changed = true;
    }

    pub fn is_saved(&self) -> bool {
        !self.is_changed && !self.is_saving
    }

    pub fn is_due(&self) -> bool {
        self.is_changed && !self.is_saving
    }

    /// `within` finds this hint in its part again.
    pub fn save<P: Part>(
        &mut self,
        node: &mut Node,
        key: &'static str,
        value: &impl Codec,
        within: fn(&mut P) -> &mut Hint,
    ) {
        *self = Hint { is_changed: false, is_saving: true };
        save(node, key, value, move |part, _, _| within(part).is_saving = false);
    }
}
