//! UniFFI's generator, in just the version that `twinlaw-tablet` is built with.

fn main() {
    uniffi::uniffi_bindgen_main();
}
