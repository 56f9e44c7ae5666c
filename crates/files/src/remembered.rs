//! Judging each text of a file once. A file's rows repeat their names, descriptions, units and gauges.
//!
//! Answers are kept only [while one file is read](while_reading), by the thread that reads it.

use crate::text_map::TextMap;
use std::cell::RefCell;

/// A function forgets its answers when it has this many, and keeps none for a longer text.
const ANSWERS_MAX: usize = 8_192;
const TEXT_BYTES_MAX: usize = 256;

/// Frees the answers of one function.
type Forget = fn();

thread_local! {
    /// One for each function that has answers. None unless a file is being read.
    static FORGETTERS: RefCell<Option<Vec<Forget>>> = const { RefCell::new(None) };
}

/// The value of `$answer`, which must depend on nothing but `$text`.
macro_rules! remembered {
    ($text:expr, $type:ty, $answer:expr) => {{
        thread_local!(static ANSWERS: $crate::remembered::Answers<$type> = Default::default());
        ANSWERS.with(|answers| answers.get($text, || ANSWERS.with($crate::remembered::Answers::forget), || $answer))
    }};
}
pub(crate) use remembered;

pub(crate) struct Answers<T>(RefCell<TextMap<T>>);

impl<T> Default for Answers<T> {
    fn default() -> Self {
        Answers(RefCell::default())
    }
}

impl<T: Clone> Answers<T> {
    #[inline]
    pub fn get(&self, text: &str, forget: Forget, answer: impl FnOnce() -> T) -> T {
        let known = self.0.borrow().get(text).cloned();
        known.unwrap_or_else(|| self.keep(text, forget, answer()))
    }

    #[inline(never)]
    fn keep(&self, text: &str, forget: Forget, answer: T) -> T {
        FORGETTERS.with_borrow_mut(|forgetters| {
            let Some(forgetters) = forgetters.as_mut().filter(|_| text.len() <= TEXT_BYTES_MAX) else { return };
            let mut answers = self.0.borrow_mut();
            match answers.len() {
                0 => forgetters.push(forget),
                ANSWERS_MAX => answers.clear(),
                _ => {}
            }
            answers.insert(text, answer.clone());
        });
        answer
    }

    pub fn forget(&self) {
        self.0.take();
    }
}

pub(crate) fn while_reading<T>(read: impl FnOnce() -> T) -> T {
    struct Forgetting;
    impl Drop for Forgetting {
        fn drop(&mut self) {
            FORGETTERS.take().into_iter().flatten().for_each(|forget| forget());
        }
    }
    FORGETTERS.with_borrow_mut(|forgetters| _ = forgetters.get_or_insert_default());
    let _forgetting = Forgetting;
    read()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Each cell is now and then an odd one, or one of another column.
    #[test]
    fn a_file_reads_the_same_with_answers_kept_as_without() {
        let head = "Serial,Lot,Heat,Char,Description,Nominal,+Tol,-Tol,Value,Unit,Gauge,Inspector,Date,Comment";
        let odd = "|-|same|FAIL|#N/A|lot 7|4710 to 4712|G-3 / G-7|Mic G-7|cracked|Bore 10 H7|10.5|in|07:05|2.3.2026|OK";
        let (odd, options, mut accepted) = (Vec::from_iter(odd.split('|')), crate::Options::default(), 0);
        for seed in 0..400 {
            let (mut rng, mut file) = (fastrand::Rng::with_seed(seed), head.to_owned());
            for (part, row) in (0..3).flat_map(|part| (0..3).map(move |row| (part, row))) {
                let usual = format!(
                    "S{part},L7,H{part},C{row},Bore,10,0.1,-0.1,10.0{row},mm,G-{row},ana,2026-03-02 07:0{row},"
                );
                let cells = Vec::from_iter(usual.split(','));
                let mut cell = |usual| {
                    if rng.u8(..80) > 0 {
                        usual
                    } else {
                        *rng.choice([&odd, &cells]).unwrap().get(rng.usize(..14)).unwrap()
                    }
                };
                file += &format!("\n{}", Vec::from_iter(cells.iter().map(|usual| cell(*usual))).join(","));
            }
            let read = || crate::convert_results("a.csv", file.as_bytes(), &options, &|_| unreachable!());
            let plainly = read();
            accepted += usize::from(plainly.is_ok());
            assert_eq!(format!("{:?}", while_reading(read)), format!("{plainly:?}"), "{file}");
        }
        assert!((80..320).contains(&accepted), "{accepted}");
    }

    #[test]
    fn answers_are_kept_only_while_a_file_is_read_and_only_so_many() {
        let count = Cell::new(0);
        let len = |text: &str| remembered!(text, usize, (count.set(count.get() + 1), text.len()).1);
        let worked_out = |texts: &[&str]| {
            texts.iter().for_each(|text| assert_eq!(len(text), text.len()));
            count.take()
        };
        while_reading(|| {
            assert_eq!(worked_out(&["a", "bc", "a", "bc"]), 2);
            assert_eq!(worked_out(&[&*"x".repeat(TEXT_BYTES_MAX + 1); 2]), 2);
            (0..ANSWERS_MAX).for_each(|number| assert_eq!(worked_out(&[&*number.to_string(); 2]), 1));
            assert_eq!(worked_out(&["a", "a"]), 1);
        });
        assert_eq!(worked_out(&["a", "a"]), 2);
    }
}
