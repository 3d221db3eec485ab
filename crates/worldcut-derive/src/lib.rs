//! Derive macros for the worldcut game API. Use them through the `worldcut` crate.
//!
//! Each reads one `#[worldcut(...)]` attribute:
//!
//! | Option | Derives | Meaning |
//! |---|---|---|
//! | `tag = 7` | `Stored`, `Component`, `Message` | Required. Identifies the type in saved data. |
//! | `version = 1` | the same | Default 0. Increment it when the fields change. |
//! | `upgrade = function` | the same | A `fn(u16, &[u8]) -> Result<Self>` for older versions. |
//! | `key = u64` | `Component` | Default `()`: one row for each object. |
//! | `visible` | `Component` | Nearby players and objects can read it. |
//! | `owner_only` | `Component` | Only the player of its object sees it. |
//! | `reply = Type` | `Message` | Default `()`. |
//! | `crate = path` | all | Default `::worldcut`: the module that has the traits. |

#![warn(missing_docs, unreachable_pub)]

mod options;

use heck::ToSnakeCase;
use options::Options;
use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Data, DeriveInput, Error, Result};

/// Implements `Stored`, for item data, replies and events.
#[proc_macro_derive(Stored, attributes(worldcut))]
pub fn derive_stored(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    run_expansion(input, expand_stored)
}

/// Implements `Component` and `Stored`.
#[proc_macro_derive(Component, attributes(worldcut))]
pub fn derive_component(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    run_expansion(input, expand_component)
}

/// Implements `Message` and `Stored`, for actions, requests, timers and continuations.
#[proc_macro_derive(Message, attributes(worldcut))]
pub fn derive_message(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    run_expansion(input, expand_message)
}

/// Implements `GameError` for an enum. A variant's code is its name in snake case.
#[proc_macro_derive(GameError, attributes(worldcut))]
pub fn derive_game_error(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    run_expansion(input, expand_game_error)
}

fn run_expansion(
    input: proc_macro::TokenStream,
    expand: fn(&DeriveInput) -> Result<TokenStream>,
) -> proc_macro::TokenStream {
    syn::parse(input)
        .and_then(|input| expand(&input))
        .unwrap_or_else(Error::into_compile_error)
        .into()
}

fn expand_stored(input: &DeriveInput) -> Result<TokenStream> {
    implement_stored(input, &Options::parse(input, &["tag", "version", "upgrade", "crate"])?)
}

fn expand_component(input: &DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(
        input,
        &["tag", "version", "upgrade", "key", "visible", "owner_only", "crate"],
    )?;
    reject_conditional_fields(input)?;
    let stored = implement_stored(input, &options)?;
    let (name, Options { crate_path, key, is_visible, is_owner_only, .. }) =
        (&input.ident, options);
    Ok(quote! {
        #stored
        #[automatically_derived]
        impl #crate_path::Component for #name {
            type Key = #key;
            const VISIBLE: bool = #is_visible;
            const OWNER_ONLY: bool = #is_owner_only;
        }
    })
}

/// The encoding is positional, so a row that omits a field is saved but cannot be decoded.
fn reject_conditional_fields(input: &DeriveInput) -> Result<()> {
    let fields: Vec<_> = match &input.data {
        Data::Struct(data) => data.fields.iter().collect(),
        Data::Enum(data) => data.variants.iter().flat_map(|variant| &variant.fields).collect(),
        Data::Union(_) => Vec::new(),
    };
    let attributes = fields.iter().flat_map(|field| &field.attrs);
    let lists = attributes.filter_map(|attribute| attribute.meta.require_list().ok());
    let mut tokens = lists.filter(|it| it.path.is_ident("serde")).flat_map(|it| it.tokens.clone());
    let message =
        "a component cannot use `skip_serializing_if`, because its encoding is positional";
    let option = tokens.find(|token| token.to_string() == "skip_serializing_if");
    option.map_or(Ok(()), |option| Err(Error::new_spanned(option, message)))
}

fn expand_message(input: &DeriveInput) -> Result<TokenStream> {
    let options = Options::parse(input, &["tag", "version", "upgrade", "reply", "crate"])?;
    let stored = implement_stored(input, &options)?;
    let (name, Options { crate_path, reply, .. }) = (&input.ident, options);
    Ok(quote! {
        #stored
        #[automatically_derived]
        impl #crate_path::Message for #name {
            type Reply = #reply;
        }
    })
}

fn expand_game_error(input: &DeriveInput) -> Result<TokenStream> {
    let (name, crate_path) = (&input.ident, Options::parse(input, &["crate"])?.crate_path);
    let Data::Enum(data) = &input.data else {
        let message = "`GameError` needs an enum, because each variant's name is an error code";
        return Err(Error::new_spanned(name, message));
    };
    let variants = data.variants.iter().map(|variant| &variant.ident);
    let codes = variants.clone().map(|variant| variant.unraw().to_string().to_snake_case());
    let (impl_generics, type_generics, where_clause) = input.generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #impl_generics #crate_path::GameError for #name #type_generics #where_clause {
            fn get_code(&self) -> &'static str {
                match *self {
                    #(Self::#variants { .. } => #codes,)*
                }
            }
        }
    })
}

fn implement_stored(input: &DeriveInput, options: &Options) -> Result<TokenStream> {
    let (name, Options { crate_path, version, .. }) = (&input.ident, options);
    if !input.generics.params.is_empty() {
        let message = "a stored type cannot be generic, because its tag identifies one encoding";
        return Err(Error::new_spanned(&input.generics, message));
    }
    let Some(tag) = &options.tag else {
        let message =
            "add `#[worldcut(tag = N)]`, with a number that no other type of the game has";
        return Err(Error::new_spanned(name, message));
    };
    let upgrade = options.upgrade.iter();
    Ok(quote! {
        #[automatically_derived]
        impl #crate_path::Stored for #name {
            const TAG: u32 = #tag;
            const VERSION: u16 = #version;
            #(fn upgrade_from(version: u16, bytes: &[u8]) -> #crate_path::Result<Self> {
                #upgrade(version, bytes)
            })*
        }
    })
}

#[cfg(test)]
mod tests {
    use syn::parse_quote;

    use super::*;

    #[test]
    fn a_compile_error_names_the_cause() {
        for (expansion, expected) in [
            (
                expand_stored(&parse_quote!(
                    struct A;
                )),
                "add `#[worldcut(tag = N)]`",
            ),
            (
                expand_stored(&parse_quote!(
                    #[worldcut(tag = 1)]
                    struct A<T>(T);
                )),
                "generic",
            ),
            (
                expand_stored(&parse_quote!(
                    #[worldcut(tag = 1, tag = 2)]
                    struct A;
                )),
                "twice",
            ),
            (
                expand_stored(&parse_quote!(
                    #[worldcut(tag = 1, upgrade = f)]
                    struct A;
                )),
                "version",
            ),
            (
                expand_message(&parse_quote!(
                    #[worldcut(tag = 1, key = u64)]
                    struct A;
                )),
                "reply",
            ),
            (
                expand_component(&parse_quote!(
                    #[worldcut(tag = 1)]
                    struct A(#[serde(default, skip_serializing_if = "Vec::is_empty")] Vec<u8>, u8);
                )),
                "skip_serializing_if",
            ),
            (
                expand_game_error(&parse_quote!(
                    struct A;
                )),
                "enum",
            ),
        ] {
            let message = expansion.unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn error_codes_are_variant_names_in_snake_case() {
        let input = parse_quote!(
            enum A {
                BidTooLow { price: u64 },
                Expired,
            }
        );
        let output = expand_game_error(&input).unwrap().to_string();
        assert!(output.contains("\"bid_too_low\"") && output.contains("\"expired\""), "{output}");
    }
}
