//! Numbers such as `1,200` and `1.200`, whose mark may part either thousands or decimals.

use crate::report::quoted;

/// Whether the text is digits in groups of three, such as `-12,345,678`.
pub(crate) fn is_grouped(text: &str, separator: char) -> bool {
    if text.len() < 5 || text.as_bytes()[text.len() - 4].is_ascii_digit() {
        return false;
    }
    let mut groups = text.trim_start_matches(['+', '-', '−']).split(separator);
    let digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    let first = groups.next().unwrap_or_default();
    let leads = (1..=3).contains(&first.len()) && digits(first) && !first.starts_with('0');
    leads && text.contains(separator) && groups.all(|group| group.len() == 3 && digits(group))
}

/// The last point or comma, and whether it could as well be a thousands separator.
pub(crate) fn last_mark(text: &str) -> Option<(char, bool)> {
    let mark = text.chars().rfind(|c| matches!(c, '.' | ','))?;
    Some((mark, is_grouped(text, mark)))
}

pub(crate) fn refusal(number: &str, fix: &str) -> String {
    format!("{} may be a decimal or thousands; {fix}", quoted(number))
}

/// People type the words in a machine's file. Such a number there is a decimal only if it has the mark of the file's
/// values, or that of a plain decimal in the same words.
pub(crate) fn check_words(text: &str, mark_of_values: char) -> Result<(), String> {
    let numbers = text.split(|c: char| !c.is_ascii_digit() && !".,".contains(c));
    let marks = numbers.map(|it| it.trim_end_matches(['.', ','])).filter_map(|it| {
        // As in `min.1,200`.
        let it = it.strip_prefix(['.', ',']).filter(|rest| rest.contains(['.', ','])).unwrap_or(it);
        Some((it, last_mark(it)?))
    });
    let mut others = marks.filter(|(_, (mark, _))| *mark != mark_of_values);
    match others.clone().next().filter(|_| others.all(|(_, (_, is_doubtful))| is_doubtful)) {
        Some((number, _)) => Err(refusal(number, "write it as the file's values are written")),
        None => Ok(()),
    }
}
