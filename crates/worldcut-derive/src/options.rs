//! Parses the `#[worldcut(...)]` attribute.

use std::collections::BTreeSet;

use quote::ToTokens;
use syn::{DeriveInput, Error, Expr, Path, Result, Type, parse_quote};

pub(crate) struct Options {
    pub crate_path: Path,
    pub tag: Option<Expr>,
    pub version: Expr,
    pub upgrade: Option<Path>,
    pub key: Type,
    pub is_visible: bool,
    pub is_owner_only: bool,
    pub reply: Type,
}

impl Options {
    /// Fails on an option that is repeated, or is not in `allowed_names`.
    pub(crate) fn parse(input: &DeriveInput, allowed_names: &[&str]) -> Result<Self> {
        let mut options = Self {
            crate_path: parse_quote!(::worldcut),
            tag: None,
            version: parse_quote!(0),
            upgrade: None,
            key: parse_quote!(()),
            is_visible: false,
            is_owner_only: false,
            reply: parse_quote!(()),
        };
        let mut seen_names = BTreeSet::new();
        for attribute in input.attrs.iter().filter(|item| item.path().is_ident("worldcut")) {
            attribute.parse_nested_meta(|meta| {
                let name = meta.path.to_token_stream().to_string();
                match allowed_names.iter().copied().find(|allowed| *allowed == name) {
                    Some(name) if !seen_names.insert(name) => {
                        return Err(meta.error(format!("`{name}` is given twice")));
                    }
                    Some("crate") => options.crate_path = meta.value()?.parse()?,
                    Some("tag") => options.tag = Some(meta.value()?.parse()?),
                    Some("version") => options.version = meta.value()?.parse()?,
                    Some("upgrade") => options.upgrade = Some(meta.value()?.parse()?),
                    Some("key") => options.key = meta.value()?.parse()?,
                    Some("visible") => options.is_visible = true,
                    Some("owner_only") => options.is_owner_only = true,
                    Some("reply") => options.reply = meta.value()?.parse()?,
                    _ => {
                        let expected = allowed_names.join("`, `");
                        let message = format!("this derive has no `{name}`; it has `{expected}`");
                        return Err(meta.error(message));
                    }
                }
                Ok(())
            })?;
        }
        if let Some(upgrade) = &options.upgrade
            && !seen_names.contains("version")
        {
            let message = "`upgrade` reads older versions, so it needs a `version` above 0";
            return Err(Error::new_spanned(upgrade, message));
        }
        Ok(options)
    }
}
