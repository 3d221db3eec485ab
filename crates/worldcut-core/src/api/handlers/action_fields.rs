//! Splits the JSON of an action or an input into its `kind` and its other fields, and parses those.
//!
//! Short, compact JSON deserializes straight from its text. Any other, and any error, takes the
//! slower path through a [`Json`] tree.

use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use smallvec::SmallVec;

use super::ActionHandler;
use crate::api::game::Map;
use crate::api::{Error, Result};

const KIND_KEY: &[u8] = br#""kind""#;
/// The text is joined on the stack, so this limits its length.
const MAX_TEXT_BYTES: usize = 256;

/// The fields of an action without its `kind`.
pub(crate) enum Fields<'a> {
    /// Two parts whose concatenation is a JSON object.
    Text([&'a [u8]; 2]),
    Tree(Json),
}

impl Fields<'_> {
    /// The error names the field at fault.
    pub(in crate::api) fn parse_action<M: DeserializeOwned>(
        &self,
    ) -> Result<M, Box<dyn std::error::Error>> {
        // A unit struct deserializes from null, not from an object.
        if let Some(unit) = (size_of::<M>() == 0).then(|| M::deserialize(Json::Null).ok()).flatten()
        {
            return Ok(unit);
        }
        match self {
            Self::Text([before, after]) => {
                let mut text = SmallVec::<[u8; MAX_TEXT_BYTES]>::from_slice(before);
                text.extend_from_slice(after);
                serde_json::from_slice(&text)
                    .or_else(|_| Self::Tree(serde_json::from_slice(&text)?).parse_action())
            }
            // Tracking the path allocates, so only a failed parse is repeated with it.
            Self::Tree(tree) => {
                M::deserialize(tree).or_else(|_| Ok(serde_path_to_error::deserialize(tree)?))
            }
        }
    }
}

/// Returns the `kind` of the object `json`, and the text before and after that member.
fn split_text(json: &[u8]) -> Option<(&str, [&[u8]; 2])> {
    // An escape sequence can hide a quote, or spell a second `kind`, which replaces the first.
    if json.len() > MAX_TEXT_BYTES || json.contains(&b'\\') || !json.starts_with(b"{") {
        return None;
    }
    let (mut start, mut depth, mut is_in_string) = (None, 0, false);
    for (index, byte) in json.iter().enumerate() {
        match byte {
            b'"' => {
                is_in_string = !is_in_string;
                let is_key = is_in_string && depth == 1 && json[index..].starts_with(KIND_KEY);
                if is_key && start.replace(index).is_some() {
                    return None;
                }
            }
            b'{' | b'[' if !is_in_string => depth += 1,
            b'}' | b']' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    let (before, rest) = json.split_at(start?);
    let rest = rest[KIND_KEY.len()..].strip_prefix(b":\"")?;
    let (kind, rest) = rest.split_at(rest.iter().position(|byte| *byte == b'"')?);
    let parts = match (before, &rest[1..]) {
        (b"{", after @ b"}") | (b"{", [b',', after @ ..]) => [before, after],
        ([before @ .., b','], after) => [before, after],
        _ => return None,
    };
    Some((str::from_utf8(kind).ok()?, parts))
}

/// Returns the handler for the `kind` of an action or an input, which `subject` names, and the other fields.
pub(in crate::api) fn split_kind<'a, 'b>(
    handlers: &'a Map<&'static str, ActionHandler>,
    subject: &str,
    json: &'b [u8],
) -> Result<(&'a ActionHandler, Fields<'b>)> {
    if let Some((kind, parts)) = split_text(json)
        && let Some(handler) = handlers.get(kind)
    {
        return Ok((handler, Fields::Text(parts)));
    }
    let reject = |message: String| Error::new(Error::INVALID_ACTION, message);
    let mut fields: serde_json::Map<String, Json> = serde_json::from_slice(json)
        .map_err(|error| reject(format!("an {subject} must be a JSON object: {error}")))?;
    let kind = fields.remove("kind").unwrap_or_default();
    let handler = kind.as_str().and_then(|kind| handlers.get(kind));
    let handler = handler.ok_or_else(|| reject(format!("unknown {subject} kind {kind}")))?;
    Ok((handler, Fields::Tree(fields.into())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Payment {
        amount: u8,
        note: Option<String>,
    }

    #[test]
    fn the_text_of_an_action_parses_as_its_tree_does() {
        let mut handlers = Map::<_, ActionHandler>::default();
        handlers.insert("pay", Box::new(|_, _| Ok(())));
        let parse_json = |json: &str| {
            let (_, fields) =
                split_kind(&handlers, "action", json.as_bytes()).map_err(|it| it.to_string())?;
            fields.parse_action::<Payment>().map_err(|error| error.to_string())
        };
        for (json, is_text, is_valid) in [
            (r#"{"kind":"pay","amount":1}"#, true, true),
            (r#"{"kind":"pay","note":"}","amount":1}"#, true, true),
            (r#"{"kind":"pay","amount":1,"amount":2}"#, true, true),
            (r#"{"kind":"pay","amount":256}"#, true, false),
            (r#"{"kind":"pay","amount":1,"other":1}"#, true, false),
            (r#"{"kind":"pay"}"#, true, false),
            (r#"{"kind":"buy","amount":1}"#, true, false),
            (r#"{"kind":"pay","amount":1,"kind":"buy"}"#, false, false),
            (r#"{"kind":"pay","amount":1,"\u006bind":"buy"}"#, false, false),
            (r#"{"kind":"pay" ,"amount":1}"#, false, true),
            (r#"{"amount":1,"kind":"pay"}"#, true, true),
            (r#"{"note":"{[","kind":"pay","amount":1}"#, true, true),
            (r#"{"note":{"kind":"buy"},"kind":"pay","amount":1}"#, true, false),
            (r#"{"note":{"amount":1,"kind":"pay"}}"#, false, false),
            (r#"{"note":"kind","kind":"pay","amount":1}"#, false, true),
        ] {
            assert_eq!(split_text(json.as_bytes()).is_some(), is_text, "{json}");
            assert_eq!(parse_json(json).is_ok(), is_valid, "{json}");
            assert_eq!(parse_json(json), parse_json(&format!(" {json}")), "{json}");
        }
    }
}
