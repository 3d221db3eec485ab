//! Makes the record of a repair name the holder of the certificate that has requested it.

use std::collections::BTreeMap;

use worldcut_client::protocol::Json;

/// Returns `action` with `holder` as the `operator` of an `apply_repairs`. It also removes repeated
/// fields, of which a server could read another than this function has.
pub(crate) fn set_operator_name(action: Json, holder: &str) -> Json {
    let Ok(mut fields) = action.parse::<BTreeMap<String, Json>>() else { return action };
    if fields
        .get("kind")
        .and_then(|kind| kind.parse::<String>().ok())
        .is_some_and(|it| it == "apply_repairs")
    {
        fields.insert("operator".into(), serde_json::Value::from(holder).into());
    }
    Json::from_value(&fields).expect("the fields are valid JSON")
}
