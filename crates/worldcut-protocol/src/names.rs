//! Lists of names in messages for an operator.

use std::fmt::Display;

const MAX_LISTED_COUNT: usize = 16;

/// Joins the first few `values` with commas, and counts the rest.
pub fn join_names(values: impl IntoIterator<Item = impl Display>) -> String {
    let mut values = values.into_iter();
    let listed = values.by_ref().take(MAX_LISTED_COUNT);
    let text = listed.map(|value| value.to_string()).collect::<Vec<_>>().join(", ");
    match values.count() {
        0 => text,
        rest_count => format!("{text} and {rest_count} more"),
    }
}
